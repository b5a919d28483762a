// Package shard is what one shard knows and decides: its meters' sessions and
// counters, the damaged copies that it holds, and its consumers' positions.
//
// State is a deterministic machine with no I/O and no clock: the same entries
// give the same state and the same feeds on every replica. Leader runs beside
// one of them, checks tags, and writes the entries. It is told the time, and
// returns its work for the caller to do.
package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/garble"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/store/numbering"
)

// Feed takes the records that a State puts out. It must copy them.
type Feed interface{ Append(record []byte) }

// State is a shard's replicated state. It is not safe for concurrent use.
type State struct {
	format             *frame.Format
	readings, verdicts Feed
	raised, finalized  bool // see modern and final

	// clock is the last entry's. It runs at the pace of some leader's monotonic
	// clock, and never back, so deadlines survive failover and stepped clocks.
	clock      time.Duration
	sessions   *table
	directory  *table
	kinds      kinds
	gaps       gaps
	digests    digests
	tombstones tombstones // since the last spill
	archive    Archive
	exhumed    tombstones // what the last command brought from the archive
	spills     uint64
	twins      map[row]bool // those with flagTwin
	expiries   []expiry     // by time; entries are never changed in place
	prefixes   repair.Prefixes
	// held[i] has the number firstHeld+i, and is nil once it has its verdict.
	// held[0] is never nil.
	held      []*Held
	firstHeld uint64
	kept      kept
	consumers []*consumer
	needed    uint64 // readings before it are confirmed by all, for good
	holders   uint64 // how many holder numbers have been given out
	totals    totals
	accounts  accounts

	vocabulary vocabulary

	traces   traces
	arrivals *Arrivals
	learner  Learner // may be nil
	lesson   Lesson  // scratch
	expected []byte  // the reading that history expected, during an opInferred

	garbled     garble.Watch      // not replicated
	fingerprint frame.Fingerprint // scratch

	readingForks, verdictForks numbering.Forks

	events Events // of the last entry

	listed               []listing // scratch
	listedRows           []row     // scratch
	record, phy, payload []byte    // scratch
	warmed               byte      // keeps the compiler from dropping the reads that only warm the cache
}

// Held is a damaged copy, or an intact one that no session has verified, that is stored and has no verdict yet.
type Held struct {
	Number uint64
	Report Report
	Since  time.Duration // on the shard's clock
	reason api.Reason    // its verdict, if nothing explains it in time
}

// reasonCount leaves room for new reasons. Images of the first level count only firstReasons.
const (
	reasonCount  = 16
	firstReasons = int(api.Reason_REASON_COUNTER_RESET) + 1
)

type totals struct {
	sessions, held, clean, recovered, verdicts uint64
	airtime, airtimeRecovered, airtimePlain    uint64 // microseconds
	appKeyChanges                              uint64
	unrecoverable                              [reasonCount]uint64
}

// New returns an empty shard that writes to two empty feeds.
func New(format *frame.Format, readings, verdicts Feed) *State {
	s := &State{
		format: format, readings: readings, verdicts: verdicts,
		sessions: newTable(sessionBytes, sessionKey), directory: newTable(listingBytes, listingKey), kinds: newKinds(),
		gaps: newGaps(), digests: newDigests(windowBits), tombstones: newTombstones(), exhumed: newTombstones(), twins: map[row]bool{},
		accounts:   newAccounts(),
		vocabulary: newVocabulary(),
	}
	s.sessions.stored = firstSessionShape
	return s
}

// tables returns the tables that an image holds.
func (s *State) tables() []*table {
	if !s.modern() {
		return []*table{s.sessions, s.directory}
	}
	return slices.Concat([]*table{s.sessions, s.directory, s.gaps.table, s.digests.table, s.tombstones.table}, s.accounts.tables(), s.traces.tables)
}

// Settle gives back the memory that tables took ahead during an import, once it has
// ended. Call it every second or so. It changes nothing that is replicated.
func (s *State) Settle() {
	for _, t := range s.tables() {
		t.settle()
	}
}

func (s *State) readingsEnd() uint64 { return s.totals.clean + s.totals.recovered }

// Totals returns the shard's counts.
func (s *State) Totals() *api.ShardTotals {
	t, reasons := s.totals, reasonCount
	for reasons > firstReasons && t.unrecoverable[reasons-1] == 0 {
		reasons--
	}
	return &api.ShardTotals{
		KeptWaiting: s.kept.Waiting, KeptDelivered: s.kept.Delivered, KeptExpired: s.kept.Expired, KeptDropped: s.kept.Dropped,
		Sessions: t.sessions, Held: t.held, ReadingsClean: t.clean, ReadingsRecovered: t.recovered,
		Verdicts: t.verdicts, Unrecoverable: t.unrecoverable[:reasons],
		KeyConflicts: uint64(len(s.twins)), KeyConflict: s.exampleOfTwins(),
		AirtimeUs: t.airtime, AirtimeRecoveredUs: t.airtimeRecovered, AirtimeAsPlainUs: t.airtimePlain, AirtimeRetriesUs: s.accounts.retryAirtime,
		Rescues: s.accounts.rescued.counted, RescuesTakenBack: s.accounts.rescued.back,
		Losses: s.accounts.lost.counted, LossesTakenBack: s.accounts.lost.back,
	}
}
