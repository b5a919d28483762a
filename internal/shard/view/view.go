// Package view is how a shard looks from outside. Its leader and its derived state read it through a View, and so cannot change it.
package view

import (
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/passes"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

// View is a shard as of the last entry that was applied. It is for that shard's goroutine.
type View struct {
	Format   *frame.Format
	Sessions *sessions.View
	Counters *counters.View
	Cold     *cold.View
	Kept     *kept.View
	Held     *held.View
	Passes   *passes.View
	Traces   *stats.TraceView
	// Log has read every entry so far, and gives the writer of the next.
	Log    *entry.Reader
	Limits *Limits

	Level func() levels.Level
	Clock func() time.Duration
	Range func() codec.Range
	// Sealed reports whether the shard has been split. The rest is then empty.
	Sealed func() bool
	// Horizon returns the counter from which on a session's readings were expected.
	Horizon func(table.Row) uint32
	// Dormant reports whether a session's device is disabled.
	Dormant func(table.Row) bool
	// IsOpen reports whether any frame may have a counter of a row, which may be gone.
	IsOpen func(r table.Row, fcnt uint32) bool
	// RescueDue reports whether the accounts wait for an entry.
	RescueDue func(clock time.Duration) bool
	// ErasedSince reports whether a meter has been erased at or after some time.
	ErasedSince func(eui uint64, clock time.Duration) bool
	// EpochAt returns that of a copy which has been held since some time.
	EpochAt func(since time.Duration) record.Epoch
	// AnyCutoff reports whether an erasure's cutoff at an address passes a test.
	AnyCutoff func(frame.NwkAddr, func(erased.Cutoff) bool) bool
	// Archived returns how many batches of tombstones are, and ForkBase the base of the last fork.
	Archived, ForkBase func() uint64
}

// Limits are the sizes at which a shard begins to drop, split or put off something. A zero
// stands for the usual one. A simulation shrinks them, so that rare paths become common.
type Limits struct {
	UsualGaps, MostGaps, GapsOfOneSession, Digests, LatestDigests   int // see counters.Limits
	StretchFrames                                                   int // kept frames that expire together
	MostGathered, MostResolved, MostFarFrames, FarWraps, EntryBytes int // see leader.Limits
}
