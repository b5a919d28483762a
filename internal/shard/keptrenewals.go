package shard

import (
	"time"

	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// holdThroughLeap comes before kept frames expire, and takes the clock of the entry before. The frames that wait for the operator
// last only because a leader renews them, and none has run while the machines were suspended. So their addresses are owed a try first.
func holdThroughLeap(p *parts, before time.Duration) {
	const leap = 6 * time.Hour
	if p.clock-before >= leap {
		oweRenewals(p, before)
	}
}

// holdWhileShut follows a loss or a restore. The shard then tries and renews no kept frame until the operator opens it, which may take days.
func holdWhileShut(p *parts) {
	kept.OweDueTries(p.kept, p.clock)
	oweRenewals(p, p.clock)
}

// oweRenewals includes disabled devices, whose frames with guessed times wait for the operator too.
func oweRenewals(p *parts, since time.Duration) {
	if p.kept.Counts().Waiting == 0 {
		return
	}
	for r := range table.Row(p.sessions.Rows()) {
		if all := &p.sessions.View; sessions.AwaitsDecision(all, r) || sessions.BacklogAwaitsDecision(all, r) || p.dormant.Has(r) {
			p.kept.TryAgain(kept.Due(p.sessions.At(r).Addr()).OwedFrom(since))
		}
	}
}
