package shard

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// gap is a row of the gap table: some counters of one session that have left
// its window unused, and so may still be delivered.
//
//	| session row (4) | first (4) | end (4) | wanted until, minutes (4) | page (16) |
//
// Bit i of the page is set if counter first+i is open. So is every counter of
// the tail, from first+128 up to end. first is a multiple of 128, end is at least
// first+128, and one session's gaps do not overlap. Dropping a gap only closes counters.
type gap []byte

const (
	gapBytes     = 32
	pageCounters = 128
)

func gapKey(row []byte) uint64 { return uint64(le.Uint32(row)) }

func (g gap) first() uint32       { return le.Uint32(g[4:]) }
func (g gap) end() uint32         { return le.Uint32(g[8:]) }
func (g gap) wantedUntil() uint32 { return le.Uint32(g[12:]) }
func (g gap) tail() uint32        { return g.end() - g.first() - pageCounters }
func (g gap) setEnd(end uint32)   { le.PutUint32(g[8:], end) }

func (g gap) want(until time.Duration) {
	le.PutUint32(g[12:], max(g.wantedUntil(), minutes(until)))
}

func minutes(clock time.Duration) uint32 { return uint32(clock / time.Minute) }

func (g gap) isOpen(fcnt uint32) bool {
	i := fcnt - g.first()
	return fcnt >= g.first() && fcnt < g.end() && (i >= pageCounters || g[16+i/8]>>(i%8)&1 == 1)
}

// openUpTo opens the counters from one in the page.
func (g gap) openUpTo(from, to uint32) {
	for i := from - g.first(); i < min(to-g.first(), pageCounters); i++ {
		g[16+i/8] |= 1 << (i % 8)
	}
	g.setEnd(max(g.end(), to))
}

func (g gap) size() int64 {
	return int64(bits.OnesCount64(le.Uint64(g[16:]))+bits.OnesCount64(le.Uint64(g[24:]))) + int64(g.tail())
}

// Every meter loses a few frames for good, and a large fleet's would fill any
// table. So past usualGaps, only the gaps that a backlog is likely to fill are kept.
const (
	// An outage leaves at least outageCounters unused, in a gap and the window together.
	outageCounters = 16
	outageWanted   = 7 * 24 * time.Hour
	// A gap that a frame has lately filled in part is wanted for fillingWanted.
	fillingWanted = 24 * time.Hour

	gapsOfOneSession = 128
)

func usualGaps(sessions uint64) int { return 1<<14 + int(sessions/8) }

// mostGaps gives each session four, which hold three days of frames that come in any order.
func mostGaps(sessions uint64) int { return usualGaps(sessions) + 4*int(sessions) }

type gaps struct {
	*table
	hand row // where trim looks next
}

func newGaps() gaps { return gaps{table: newTable(gapBytes, gapKey)} }

// below returns the gap of a session that starts last, at or before a counter.
func (gs *gaps) below(of row, fcnt uint32) (at row, g gap) {
	for r := range gs.find(uint64(of)) {
		if one := gap(gs.at(r)); one.first() <= fcnt && (g == nil || one.first() > g.first()) {
			at, g = r, one
		}
	}
	return at, g
}

func (gs *gaps) isOpen(of row, fcnt uint32) bool {
	_, g := gs.below(of, fcnt)
	return g != nil && g.isOpen(fcnt)
}

// anyBelow reports whether a session's gaps have a counter below end.
func (gs *gaps) anyBelow(of row, end uint32) bool {
	for r := range gs.find(uint64(of)) {
		g := gap(gs.at(r))
		for fcnt := g.first(); fcnt < min(g.end(), end); fcnt++ { // which ends at the tail's first
			if g.isOpen(fcnt) {
				return true
			}
		}
	}
	return false
}

// pageOf returns the gap whose page has a counter. It is new, or cut off a tail, if need be.
func (gs *gaps) pageOf(of row, fcnt uint32) row {
	first := fcnt - fcnt%pageCounters
	at, before := gs.below(of, fcnt)
	if before != nil && before.first() == first {
		return at
	}
	var space [gapBytes]byte
	g := gap(space[:])
	le.PutUint32(g, uint32(of))
	le.PutUint32(g[4:], first)
	g.setEnd(first + pageCounters)
	if before != nil && before.end() > first {
		g.openUpTo(first, before.end())
		le.PutUint32(g[12:], before.wantedUntil())
		gap(gs.edit(at)).setEnd(first)
		gs.removeIfEmpty(at)
	}
	return gs.add(g)
}

func (gs *gaps) removeIfEmpty(r row) {
	if gap(gs.at(r)).size() == 0 {
		gs.remove(r)
	}
}

// open adds counters that lie above all of a session's gaps.
func (gs *gaps) open(of row, from, to uint32, unusedInWindow int, now time.Duration) {
	at, g := gs.below(of, from)
	if g == nil || g.end() != from {
		at = gs.pageOf(of, from)
	}
	g = gs.edit(at)
	g.openUpTo(from, to)
	if g.size()+int64(unusedInWindow) >= outageCounters {
		g.want(now + outageWanted)
	}
}

// fill closes an open counter.
func (gs *gaps) fill(of row, fcnt uint32, now time.Duration) {
	at := gs.pageOf(of, fcnt)
	g, i := gap(gs.edit(at)), fcnt%pageCounters
	g[16+i/8] &^= 1 << (i % 8)
	if g.size() < outageCounters {
		le.PutUint32(g[12:], 0)
	}
	g.want(now + fillingWanted)
	gs.removeIfEmpty(at)
}

// drop closes all of a session's gaps.
func (gs *gaps) drop(of row) {
	for _, r := range slices.Collect(gs.find(uint64(of))) {
		gs.remove(r)
	}
}

// trim keeps a session that has just gained a gap, and the table, within their limits.
func (gs *gaps) trim(of row, sessions uint64, now time.Duration, dropped func(of row, end uint32)) {
	drop := func(r row) {
		g := gap(gs.at(r))
		dropped(row(gapKey(g)), g.end())
		gs.remove(r)
	}
	var space [gapsOfOneSession + 1]row
	own := space[:0]
	for r := range gs.find(uint64(of)) {
		own = append(own, r)
	}
	if len(own) > gapsOfOneSession {
		drop(slices.MinFunc(own, gs.byWorth))
	}

	const looks = 8
	wanted := space[:0]
	for i := 0; i < looks && gs.used() > usualGaps(sessions); i++ {
		gs.hand = (gs.hand + 1) % row(gs.rows)
		switch g := gap(gs.at(gs.hand)); {
		case isFree(g):
		case g.wantedUntil() <= minutes(now):
			drop(gs.hand)
		default:
			wanted = append(wanted, gs.hand)
		}
	}
	if gs.used() > mostGaps(sessions) && len(wanted) > 0 {
		drop(slices.MinFunc(wanted, gs.byWorth))
	}
}

func (gs *gaps) byWorth(a, b row) int {
	x, y := gap(gs.at(a)), gap(gs.at(b))
	return cmp.Or(cmp.Compare(x.wantedUntil(), y.wantedUntil()), cmp.Compare(x.first(), y.first()))
}

// matching returns up to limit of a session's open counters that are low modulo wrap, newest first.
func (gs *gaps) matching(of row, low, wrap uint32, limit int) (open []uint32) {
	newestFirst := func(a, b row) int { return cmp.Compare(gap(gs.at(b)).first(), gap(gs.at(a)).first()) }
	for _, r := range slices.SortedFunc(gs.find(uint64(of)), newestFirst) {
		g := gap(gs.at(r))
		last := g.end() - 1
		for fcnt := int64(last) - int64((last-low)%wrap); fcnt >= int64(g.first()) && len(open) < limit; fcnt -= int64(wrap) {
			if g.isOpen(uint32(fcnt)) {
				open = append(open, uint32(fcnt))
			}
		}
	}
	return open
}
