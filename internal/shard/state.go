// Package shard is what one shard knows and decides: its meters' sessions and
// counters, the frames that wait, and its consumers' positions.
//
// State is a deterministic machine with no I/O and no clock: the same entries
// give the same state and the same feeds on every replica. A leader.Leader runs beside
// one of them, checks tags, and writes the entries. It and package derived see the State
// through package view, and hear from it through package effects. It imports neither.
//
// Each part of the state belongs to a package below this one, which states its invariants,
// checks them, and writes its own part of an image. They do not know of one another. This
// package has the clock, and makes every call between them.
//
//	sessions   keys, settings, lifetimes, tombstones and the directory
//	cold       what stays on disk of the sessions that have ended
//	counters   which frame counters may still be delivered
//	kept       intact frames that wait for keys
//	held       copies that wait for a verdict
//	passes     the second passes that unexplained reports are owed
//	repeats    the readings that a cluster which was lost may have delivered
//	consumers  their positions, and from where readings must stay
//	erased     the meters whose records are withheld
//	stats      totals, accounts and meters' last readings
//
// Packages commandpb, entry, record and table are the formats.
package shard

import (
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/consumers"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/passes"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/repeats"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/store/numbering"
)

// parts is the replicated state.
type parts struct {
	format *frame.Format
	level  levels.Level
	// clock is the last entry's. It runs at the pace of some leader's monotonic
	// clock, and never back, so deadlines survive failover and stepped clocks.
	clock time.Duration
	log   *entry.Reader
	// begun is false while a new shard has applied only forks. It is not stored.
	begun bool

	sessions   *sessions.Store
	directory  *sessions.Directory
	tombstones *sessions.Tombstones
	dormant    *sessions.Dormant
	cold       *cold.Store
	counters   *counters.Sets
	kept       *kept.Store
	held       held.Queue
	passes     passes.Queue
	consumers  *consumers.Registry
	erased     *erased.List
	cutoffs    erased.Cutoffs
	repeats    *repeats.Watch
	totals     stats.Totals
	accounts   *stats.Accounts
	traces     stats.Traces

	// A State counts in positions, and its commands and their results in offsets.
	// They differ once it has forked: see package numbering.
	readingForks, verdictForks numbering.Forks
	// regainedFor is the base of the last fork after which the directory got its listings back.
	regainedFor uint64
	firstHold   firstHold

	descent

	// These are not replicated.
	limits   view.Limits
	observer effects.Observer
	traced   effects.Traced // scratch
}

// State is a shard's replicated state. It is not safe for concurrent use.
type State struct {
	parts
	delivery  delivery
	lifecycle lifecycle
}

// New returns an empty shard that writes to two empty feeds.
func New(format *frame.Format, readings, verdicts record.Feed) *State {
	s := &State{parts: parts{
		format: format, level: levels.Oldest, log: entry.NewReader(),
		sessions: sessions.New(format), directory: sessions.NewDirectory(), tombstones: sessions.NewTombstones(), dormant: sessions.NewDormant(),
		cold: cold.New(), kept: kept.New(), erased: new(erased.List), cutoffs: erased.NewCutoffs(), repeats: repeats.New(),
	}}
	sessions.RecoveryOf(s.sessions).Consult(s.repeats.Lists)
	s.counters = counters.New(s.sessions.Table(), s.sessions.Live)
	s.consumers = consumers.New(s.totals.Readings)
	s.accounts = stats.NewAccounts(stats.Sessions{
		Rows: s.sessions.Table(), TypeOf: s.sessions.TypeOf, IsOpen: s.isOpen, OpenFrom: s.counters.OpenFrom,
		IntervalMs: s.sessions.IntervalMs, LeastIntervalMs: s.sessions.LeastIntervalMs,
	})
	s.counters.BeforeJump = stats.Rescued(s.accounts).EmptyRow
	s.SetObserver(effects.Unobserved)
	s.delivery, s.lifecycle = delivery{parts: &s.parts, readings: readings, verdicts: verdicts, events: effects.NoLeader}, lifecycle{parts: &s.parts}
	return s
}

// isOpen reports whether any frame may have a counter of a row, which may be gone.
func (p *parts) isOpen(r table.Row, fcnt uint32) bool {
	return int(r) < p.sessions.Rows() && p.counters.State(r, fcnt) == counters.Open
}

// SetLimits is for a new State. They must be the same on every replica, and for as long as its data lasts.
func (s *State) SetLimits(l view.Limits) {
	s.limits, s.kept.StretchFrames = l, l.StretchFrames
	s.counters.SetLimits(counters.Limits{
		UsualGaps: l.UsualGaps, MostGaps: l.MostGaps, GapsOfOneSession: l.GapsOfOneSession, Digests: l.Digests, LatestDigests: l.LatestDigests,
	})
}

// KeepIn gives a new State the feed for its kept frames. One that will never lead can do without.
func (s *State) KeepIn(feed record.Feed) { s.kept.Feed = feed }

// ArchiveInto gives a State its archive of tombstones, which must be as it was when the State's image was captured.
func (s *State) ArchiveInto(a sessions.Archive) { s.lifecycle.archive = a }

// ShrinkToFit gives back the memory that tables took ahead during an import, once it has
// ended. Call it every second or so. It changes nothing that is replicated.
func (s *State) ShrinkToFit() {
	s.observer.Idle()
	tables := s.tables()
	for _, t := range tables {
		t.ShrinkToFit()
	}
	tables.ShrinkAnIndex()
}
