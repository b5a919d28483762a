package counters

import (
	"math"
	"math/bits"
	"time"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// OpenFor is how long an unused counter stays open after its session has passed it, at least.
const OpenFor = 7 * 24 * time.Hour

// Nearly every meter loses a frame in a day, and nothing tells such a hole from one that a station's backlog
// will fill. A row of the gap table for each would take 200 bytes a session for OpenFor. So the counters
// just below the window have a bit each, in a ring beside the session's row, which needs no key and no index.
//
//	| 10 words (8 each) | 11 times (1 each) |
//
// Counters go in blocks of 64. The window begins two blocks below that of the next counter. The ring has that
// block and the nine below it, each in the word of its number modulo 10, where a set bit is an open counter. So
// the last 704 counters need no gap, which is OpenFor at one every 15 minutes. The times say when the
// next counter left each of the last 11 blocks, in record.HeardUnit. They wrap, which only makes a block seem younger.
type ring []byte

const (
	blockCounters = 64
	ringBlocks    = 10
	timedBlocks   = ringBlocks + record.WindowBits/blockCounters - 1
	ringBytes     = 8*ringBlocks + timedBlocks
)

func (g ring) word(block uint32) []byte { return g[block%ringBlocks*8:][:8] }

func (g ring) passedAt(block uint32) *byte { return &g[8*ringBlocks+block%timedBlocks] }

// wantedUntil returns when a block's counters have all been open for OpenFor.
func (g ring) wantedUntil(block uint32, clock time.Duration) time.Duration {
	age := time.Duration(byte(clock/record.HeardUnit)-*g.passedAt(block)) * record.HeardUnit
	return max(0, clock.Truncate(record.HeardUnit)+record.HeardUnit-age+OpenFor)
}

// eachRun visits a block's open counters.
func (g ring) eachRun(block uint32, visit func(run)) {
	for word := le.Uint64(g.word(block)); word != 0; {
		from := bits.TrailingZeros64(word)
		to := from + bits.TrailingZeros64(^(word >> from))
		visit(run{block*blockCounters + uint32(from), block*blockCounters + uint32(to)})
		word &= ^uint64(0) << to
	}
}

// ringFloor returns the lowest counter in the ring of a session with some next one.
func ringFloor(next uint32) uint32 {
	return (max(next/blockCounters, timedBlocks) - timedBlocks) * blockCounters
}

// holes has the rings. It ends after the last session that has needed one.
type holes struct{ table.Sparse }

func newHoles() holes { return holes{table.NewSparse(ringBytes, ringCode{})} }

func (hs holes) has(r table.Row) bool { return int(r) < hs.Rows() }

func (hs holes) edit(r table.Row) ring { return hs.Edit(r) }

// isOpen is for a counter below a session's window.
func (hs holes) isOpen(r table.Row, w window, fcnt uint32) bool {
	return hs.has(r) && fcnt >= ringFloor(w.Next()) && fcnt < max(w.Next(), record.WindowBits)-record.WindowBits &&
		ring(hs.At(r)).word(fcnt / blockCounters)[fcnt%blockCounters/8]>>(fcnt%8)&1 == 1
}

func (hs holes) open(r table.Row, counters run) {
	g := hs.edit(r)
	for fcnt := counters.from; fcnt < counters.to; fcnt++ {
		g.word(fcnt / blockCounters)[fcnt%blockCounters/8] |= 1 << (fcnt % 8)
	}
}

func (hs holes) fill(r table.Row, fcnt uint32) {
	hs.edit(r).word(fcnt / blockCounters)[fcnt%blockCounters/8] &^= 1 << (fcnt % 8)
}

// runs returns a session's open counters.
func (hs holes) runs(r table.Row, w window) (open runs) {
	first := ringFloor(w.Next()) / blockCounters
	for block := first; hs.has(r) && block < first+ringBlocks; block++ {
		ring(hs.At(r)).eachRun(block, func(one run) { open = open.with(one) })
	}
	return open
}

// matching is gaps.matching.
func (hs holes) matching(r table.Row, w window, low, wrap uint32, limit int) (open []uint32) {
	for fcnt := highestMatching(w.bottom(), low, wrap); fcnt >= int64(ringFloor(w.Next())) && len(open) < limit; fcnt -= int64(wrap) {
		if hs.isOpen(r, w, uint32(fcnt)) {
			open = append(open, uint32(fcnt))
		}
	}
	return open
}

// keepOpen must come before a session's next counter is raised. It keeps open the unused
// counters that this pushes out of the ring or the window, or passes over. taken says that the last of them is used.
func (s *Sets) keepOpen(r table.Row, next uint32, taken bool, clock time.Duration) {
	w := s.at(r)
	if next <= w.Next() || taken && next == w.Next()+1 && next%blockCounters != 0 && s.edit(r).slideByOne() {
		return
	}
	slide := newSliding(s, r, next, clock)
	passesAny := next > w.Next()+1 || !taken
	if next/blockCounters > w.Next()/blockCounters && (s.holes.has(r) || prelude{s, r}.mayNeedRing(slide.prelude, passesAny)) {
		slide.turnRing()
	}
	if next > record.WindowBits {
		bottom := next - record.WindowBits
		w.openRuns(bottom, slide.open)
		slide.finish(max(bottom, w.bottom()))
	}
}

// sliding takes a session's open counters to where they belong once it has some next counter.
type sliding struct {
	*Sets
	r     table.Row
	next  uint32
	clock time.Duration
	// accountedFrom stands for the session's, whose window may have yet to move.
	accountedFrom uint32
	// prelude is the end of the session's below the window. Until finish, nothing else has those counters.
	prelude uint32
}

func newSliding(s *Sets, r table.Row, next uint32, clock time.Duration) sliding {
	w := s.at(r)
	if w.preludeBelow() > 0 {
		w = s.edit(r)
	}
	prelude := w.takePrelude()
	return sliding{Sets: s, r: r, next: next, clock: clock, accountedFrom: w.accountedFrom(), prelude: prelude}
}

// finish writes the row for a window that begins at some counter.
func (s *sliding) finish(bottom uint32) {
	if s.prelude > 0 && s.accountedFrom <= s.prelude && bottom-s.prelude <= math.MaxUint16 && s.next-bottom == record.WindowBits {
		w := s.edit(s.r)
		w.Session[record.TrackedAt] = record.TrackedFromZero
		w.account(s.prelude, bottom)
		return
	}
	if s.prelude > 0 {
		s.store(run{0, s.prelude})
	}
	s.edit(s.r).account(s.accountedFrom, bottom)
}

// dropped is Sets.forgetBelow.
func (s *sliding) dropped(of table.Row, end uint32) {
	if of == s.r {
		s.accountedFrom = max(s.accountedFrom, end)
	} else {
		s.forgetBelow(of, end)
	}
}

// turnRing gives a gap to each block that leaves the ring, and notes the time of those that are passed.
func (s *sliding) turnRing() {
	was, g := s.at(s.r).Next(), s.holes.edit(s.r)
	first, floor := ringFloor(was)/blockCounters, ringFloor(s.next)/blockCounters
	for block := first; block < min(floor, first+ringBlocks); block++ {
		if le.Uint64(g.word(block)) != 0 {
			until := g.wantedUntil(block, s.clock)
			if until > s.clock {
				s.pace.note(le.Uint64(g.word(block)), s.clock)
			}
			g.eachRun(block, func(leaving run) { s.gaps.open(s.r, leaving).want(until) })
			clear(g.word(block))
			s.trimGaps(s.r, s.clock, s.dropped)
		}
	}
	g.pass(max(was/blockCounters, floor), s.next, s.clock)
}

// pass notes the time of the blocks from one on that lie below a next counter.
func (g ring) pass(block, next uint32, clock time.Duration) {
	for ; block < next/blockCounters; block++ {
		*g.passedAt(block) = byte(clock / record.HeardUnit)
	}
}

// open adds counters below the window, for OpenFor from now. They lie above all those in the ring and the gaps, or below them all.
func (s *sliding) open(counters run) {
	if counters.from == s.prelude {
		s.prelude = counters.to
	} else {
		s.store(counters)
	}
}

func (s *sliding) store(counters run) {
	floor := ringFloor(s.next)
	if counters.from < floor {
		s.gaps.add(s.r, run{counters.from, min(counters.to, floor)}, s.clock+OpenFor)
		s.trimGaps(s.r, s.clock, s.dropped)
	}
	if counters.to > floor {
		s.holes.open(s.r, run{max(counters.from, floor), counters.to})
	}
}

// reopen makes some counters the only open ones below a session's window. Their time begins afresh.
func (s *Sets) reopen(r table.Row, open runs, clock time.Duration) {
	w := s.at(r)
	s.gaps.drop(r)
	s.holes.Free(r)
	if len(open) > 0 || w.hasOpen() {
		s.holes.edit(r).pass(ringFloor(w.Next())/blockCounters, w.Next(), clock)
	}
	slide := newSliding(s, r, w.Next(), clock)
	for _, counters := range open {
		slide.open(counters)
	}
	slide.finish(w.bottom())
}

// belowWindow returns a session's open counters there.
func (v *View) belowWindow(r table.Row) runs {
	open := v.gaps.runs(r)
	if end := v.at(r).preludeBelow(); end > 0 {
		open = open.with(run{0, end})
	}
	for _, counters := range v.holes.runs(r, v.at(r)) {
		open = open.with(counters)
	}
	return open
}

// HasPassedUnused reports whether any counter below a session's next one is open.
func (v *View) HasPassedUnused(r table.Row) bool {
	for range v.gaps.Find(uint64(r)) {
		return true
	}
	return v.at(r).hasOpen() || v.at(r).preludeBelow() > 0 || v.holes.has(r) && !table.IsFree(v.holes.At(r)[:8*ringBlocks])
}
