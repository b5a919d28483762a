package shard

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/table"
)

// OutdatedTroubles returns some of the replaced sessions whose trouble has changed since their successors got it.
func OutdatedTroubles(s *State) (refs []*commandpb.SessionRef) {
	const atOnce = 4096
	rows := s.accounts.Bequests.Outdated()
	for _, r := range rows[:min(len(rows), atOnce)] {
		refs = append(refs, refTo(s.sessions.At(r)))
	}
	return refs
}

func (l *lifecycle) eachTrouble(refs *commandpb.SessionRefs, do func(table.Row, *api.MeterTrouble)) *commandpb.Result {
	for _, ref := range refs.GetRefs() {
		if r, ok := l.sessions.LookUp(ref); ok && l.sessions.At(r).Live() {
			do(r, ref.Trouble)
		}
	}
	return &commandpb.Result{}
}

// AnyTroubleOutdated reports whether OutdatedTroubles has any.
func AnyTroubleOutdated(s *State) bool { return s.accounts.Bequests.AnyOutdated() }
