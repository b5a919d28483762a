package shard

import (
	"time"

	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/leader"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/retry"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// Leader writes the entries for a State, for one term.
type Leader struct {
	*leader.Leader
	state *State
}

// NewLeader takes over a State that has applied every earlier entry, the last of them at appliedAt.
// The leader is given only what it can read with, so that it changes the State by entries alone.
func NewLeader(s *State, appliedAt, now time.Duration, settings leader.Settings) *Leader {
	rescueDue := func(clock time.Duration) bool { return s.accounts.RescueDue(clock) || s.accounts.Retries.Due(clock) }
	view := leader.View{
		Format: s.format, Sessions: &s.sessions.View, Counters: &s.counters.View, Kept: &s.kept.View, Held: &s.held.View, Passes: &s.passes.View,
		Cold: &s.cold.View, Range: s.Range, AnyMark: lateErasure{&s.parts}.anyMark, Traces: &s.traces.TraceView, Bookmarks: &s.bookmarks.View, Arrivals: s.delivery.arrivals, Clock: s.Clock, RescueDue: rescueDue, Horizon: s.accounts.Horizon, Sealed: s.sealed,
		Level:       func() levels.Level { return s.level },
		Dormant:     func(r table.Row) bool { return s.dormant.Has(r) },
		ErasedSince: func(eui uint64, clock time.Duration) bool { return s.erased.HasSince(eui, clock) },
		Archived:    func() uint64 { return s.tombstones.Batches },
		EpochAt:     func(since time.Duration) record.Epoch { return s.erased.Epochs().At(since) },
		ForkBase:    func() uint64 { return s.readingForks.Last().Base },
	}
	retries := retry.Limits{MostGathered: s.limits.MostGathered, MostResolved: s.limits.MostResolved, MostFarFrames: s.limits.MostFarFrames, FarWraps: s.limits.FarWraps}
	return &Leader{leader.New(view, s.log, appliedAt, now, settings, leader.Limits{Limits: retries, EntryBytes: s.limits.EntryBytes}), s}
}

// RunAlone ticks, and commits every entry at once, as in a shard with no other replica.
func (l *Leader) RunAlone(now time.Duration) (*leader.Output, error) {
	l.Tick(now)
	for next := l.Flush(now); next != nil; next = l.Flush(now) {
		events, err := l.state.Apply(next)
		if err != nil {
			return nil, err
		}
		l.Applied(events)
		l.Recycle(next)
	}
	return l.Output(), nil
}
