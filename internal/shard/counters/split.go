package counters

import (
	"slices"

	"fernmoor.example/reweave/internal/shard/table"
)

// Split moves what lies outside the sessions' rows into two new Sets, so that every counter stays in its state.
// The count of forgotten counters stays here.
func (s *Sets) Split(sessions table.Division, lower, upper *Sets) {
	for _, half := range []*Sets{lower, upper} {
		half.digests.Table, half.digests.latest = newDigests(int(s.digests.depth())).Table, slices.Clone(s.digests.latest)
		half.pace = s.pace // either may get all the gaps
	}
	sessions.Split(s.digests.Table, lower.digests.Table, upper.digests.Table)
	sessions.SplitSparse(s.holes.Sparse, lower.holes.Sparse, upper.holes.Sparse)
	sessions.SplitOwned(s.gaps.Table, 0, lower.gaps.Table, upper.gaps.Table)
	table.SplitMap(s.keptOnly, sessions, lower.keptOnly, upper.keptOnly)
	clear(s.gaps.ordered)
	s.keptOnly, s.digests.latest, s.gaps.hand = map[table.Row]keptOnly{}, nil, 0
}
