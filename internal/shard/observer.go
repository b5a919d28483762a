package shard

import (
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/shard/view"
)

// View returns what a leader and derived state may read, so that only entries change the State.
func (s *State) View() view.View {
	return view.View{
		Format: s.format, Sessions: &s.sessions.View, Counters: &s.counters.View, Cold: &s.cold.View, Kept: &s.kept.View,
		Held: &s.held.View, Passes: &s.passes.View, Traces: &s.traces.TraceView, Log: s.log, Limits: &s.limits,
		Range: s.Range, Clock: s.Clock, Sealed: s.sealed, IsOpen: s.isOpen,
		Level:       func() levels.Level { return s.level },
		Horizon:     func(r table.Row) uint32 { return s.accounts.Horizon(r) },
		Dormant:     func(r table.Row) bool { return s.dormant.Has(r) },
		RescueDue:   func(clock time.Duration) bool { return s.accounts.RescueDue(clock) || s.accounts.Retries.Due(clock) },
		ErasedSince: func(eui uint64, clock time.Duration) bool { return s.erased.HasSince(eui, clock) },
		EpochAt:     func(since time.Duration) record.Epoch { return s.erased.Epochs().At(since) },
		AnyCutoff:   func(addr frame.NwkAddr, test func(erased.Cutoff) bool) bool { return s.cutoffs.Any(addr, test) },
		Archived:    func() uint64 { return s.tombstones.Batches },
		ForkBase:    func() uint64 { return s.readingForks.Last().Base },
	}
}

// Observer returns the one that makes the State's derived state.
func (s *State) Observer() effects.Observer { return s.observer }

// SetObserver replaces it.
func (s *State) SetObserver(o effects.Observer) { s.observer, s.accounts.Setbacks = o, o }
