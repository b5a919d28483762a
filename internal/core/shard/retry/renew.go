package retry

import (
	"time"

	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// The frames of a suspended session, or of twins, wait for an operator's decision, and the cluster has their keys all along. So
// their wait begins afresh each day. All at the address are renewed, since a meter's counter soon runs beyond what a cheap trial finds.
const (
	renewAfter = 24 * time.Hour
	// renewalsPart is the part of the room, as one in so many, within which frames are renewed. They must leave room for every other kind.
	renewalsPart = 8
)

// renewals goes round the sessions, and makes due the addresses of those that wait for a decision.
type renewals struct {
	next  table.Row
	lapAt time.Duration // when the next lap may begin
}

func (n *renewals) seek(s *jobs) {
	const rowsPerCall, lapEvery = 1 << 14, 6 * time.Hour
	// The oldest frame is past renewAfter if it would expire in the rest of its time.
	if s.now < n.lapAt || !s.mayRenew() || !s.shard.Kept.ExpiresBy(s.clock()+kept.AtMost-renewAfter) {
		return
	}
	all := s.shard.Sessions
	for end := min(int(n.next)+rowsPerCall, all.Rows()); int(n.next) < end; n.next++ {
		if awaitsDecision(all, n.next) {
			s.markDue(all.At(n.next).Addr(), 0)
		}
	}
	if int(n.next) >= all.Rows() {
		n.next, n.lapAt = 0, s.now+lapEvery
	}
}

// awaitsDecision is false for twins that have both been replaced. Both may have been on the air, and then their frames must expire before one is removed.
func awaitsDecision(all *sessions.View, r table.Row) bool {
	m := all.At(r)
	if m.Is(record.KeyConflict) {
		return !m.Is(record.Superseded)
	}
	return m.Suspended() && !all.Lapses().IsThawed(r)
}

func (s *jobs) mayRenew() bool {
	return s.leader.Level().Has(levels.RenewedFrames) && s.shard.Kept.Bytes() < s.leader.Room()/renewalsPart
}

// renew must follow an attempt's deliveries. The shard passes over the frames that those have taken.
func (k *rounds) renew(a *attempt) {
	if !k.mayRenew() {
		return
	}
	for r := range k.shard.Sessions.Find(a.addr) {
		if !awaitsDecision(k.shard.Sessions, r) {
			continue
		}
		for _, f := range a.frames {
			if k.clock()-k.shard.Kept.AddedAt(f.offset) >= renewAfter {
				k.leader.Write(entry.Step{Code: entry.RenewFrame, Number: f.offset, Report: f.report, Data: f.sources})
			}
		}
		return
	}
}
