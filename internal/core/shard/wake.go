package shard

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// wake gives dormant sessions the grace of replaced ones, since their meters have returned with others.
// Each reference has the fingerprint of its successor's AppSKey.
func (l *lifecycle) wake(refs []*control.SessionRef) *control.Result {
	var woken []*control.SessionRef
	noneArchived := sessions.NewTombstones() // each has taken over its archived counters when it was put
	for _, ref := range refs {
		r, ok := l.sessions.LookUp(ref)
		if ok && l.dormant.Wake(l.sessions, r, func(m *api.Meter) bool {
			p := l.pastOf(m, noneArchived)
			if len(p.liveOthers) > 0 || slices.ContainsFunc(p.endedOthers, l.stillClaims) { // its frames may be a twin's
				return false
			}
			l.joinPast(r, &p)
			l.start(r, m, l.sessions.At(r).Kind(), true)
			return true
		}) {
			woken = append(woken, ref)
		}
	}
	return l.supersede(woken)
}

func (l *lifecycle) stillClaims(ended table.Row) bool {
	until, _ := sessions.ClaimOf(l.sessions.At(ended))
	return until == sessions.StillClaimed
}
