package counters

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/table"
)

// gap is a row of the gap table: some counters of one session that have left
// its ring unused, and so may still be delivered.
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

func (g gap) session() table.Row  { return table.Row(le.Uint32(g)) }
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

// open opens counters that begin in the page.
func (g gap) open(r run) {
	for i := r.from - g.first(); i < min(r.to-g.first(), pageCounters); i++ {
		g[16+i/8] |= 1 << (i % 8)
	}
	g.setEnd(max(g.end(), r.to))
}

func (g gap) size() int64 {
	return int64(bits.OnesCount64(le.Uint64(g[16:]))+bits.OnesCount64(le.Uint64(g[24:]))) + int64(g.tail())
}

// Every meter loses a few frames for good, and a large fleet's would fill any table.
// So past the usual size, a gap is kept only until its counters have been open for OpenFor. Outages get twice that size.
const (
	// A gap that a frame has lately filled in part is wanted for fillingWanted, since the rest of the backlog may follow.
	fillingWanted = 24 * time.Hour

	gapsOfOneSession = 128
	// sharedGaps serve the meters that send far more often than every 15 minutes, even in a small fleet.
	sharedGaps = 1 << 18
)

// gapLimits gives each session four beyond the usual, and the fleet those that its pace has earned.
func (s *Sets) gapLimits(now time.Duration) (usual, most int) {
	sessions := int(s.live())
	usual = cmp.Or(s.limits.UsualGaps, 1<<14+sessions/8)
	most = usual + 4*sessions + sharedGaps
	return usual, cmp.Or(s.limits.MostGaps, most) + s.pace.gaps(now)
}

// pacedGaps is how many more a session may have that lie among its readings. They cover FurthestBacklog.
func (l Limits) pacedGaps() int { return 4 * l.GapsOfOneSession }

type gaps struct {
	*table.Table
	hand table.Row // where trimGaps looks next
	// ordered has the rows of the sessions that have manyGaps, lowest first.
	ordered map[table.Row][]table.Row
}

func newGaps() gaps {
	return gaps{Table: table.New(gapBytes, table.First4Bytes), ordered: map[table.Row][]table.Row{}}
}

// below returns the gap of a session that starts last, at or before a counter.
func (gs *gaps) below(of table.Row, fcnt uint32) (at table.Row, g gap) {
	if rows := gs.ordered[of]; rows != nil {
		if i := gs.startingBy(rows, fcnt); i > 0 {
			return rows[i-1], gs.At(rows[i-1])
		}
		return 0, nil
	}
	for r := range gs.Find(uint64(of)) {
		if one := gap(gs.At(r)); one.first() <= fcnt && (g == nil || one.first() > g.first()) {
			at, g = r, one
		}
	}
	return at, g
}

func (gs *gaps) isOpen(of table.Row, fcnt uint32) bool {
	_, g := gs.below(of, fcnt)
	return g != nil && g.isOpen(fcnt)
}

// inOrder returns a session's gaps, lowest first.
func (gs *gaps) inOrder(of table.Row) (all []gap) {
	for _, r := range gs.rowsInOrder(of) {
		all = append(all, gs.At(r))
	}
	return all
}

// runs returns the counters in a session's gaps.
func (gs *gaps) runs(of table.Row) (open runs) {
	for _, g := range gs.inOrder(of) {
		for i := range uint32(pageCounters) {
			if g.isOpen(g.first() + i) {
				open = open.with(run{g.first() + i, g.first() + i + 1})
			}
		}
		if g.tail() > 0 {
			open = open.with(run{g.end() - g.tail(), g.end()})
		}
	}
	return open
}

// pageOf returns the gap whose page has a counter. It is new, or cut off a tail, if need be.
func (gs *gaps) pageOf(of table.Row, fcnt uint32) table.Row {
	gs.keepOrder(of)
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
		g.open(run{first, before.end()})
		le.PutUint32(g[12:], before.wantedUntil())
		gap(gs.Edit(at)).setEnd(first)
		gs.removeIfEmpty(at)
	}
	return gs.Add(g)
}

func (gs *gaps) removeIfEmpty(r table.Row) {
	if gap(gs.At(r)).size() == 0 {
		gs.Remove(r)
	}
}

// open adds counters that lie above all of a session's gaps, and returns their gap.
func (gs *gaps) open(of table.Row, counters run) gap {
	at, g := gs.below(of, counters.from)
	if g == nil || g.end() != counters.from {
		at = gs.pageOf(of, counters.from)
	}
	g = gs.Edit(at)
	g.open(counters)
	return g
}

// add is open for counters that may instead lie below them all. They are wanted until some time.
func (gs *gaps) add(of table.Row, counters run, until time.Duration) {
	if at, g := gs.below(of, counters.to-1); g != nil && g.first() > counters.from {
		g = gs.Edit(at)
		g.open(run{g.first(), counters.to})
		g.want(until)
		counters.to = g.first()
	}
	gs.open(of, counters).want(until)
}

// fill closes an open counter.
func (s *Sets) fill(of table.Row, fcnt uint32, now time.Duration) {
	gs := &s.gaps
	at := gs.pageOf(of, fcnt)
	g, i := gap(gs.Edit(at)), fcnt%pageCounters
	g[16+i/8] &^= 1 << (i % 8)
	g.want(now + fillingWanted)
	gs.removeIfEmpty(at)
}

// drop closes all of a session's gaps.
func (gs *gaps) drop(of table.Row) {
	for _, r := range slices.Collect(gs.Find(uint64(of))) {
		gs.Remove(r)
	}
}

func (gs *gaps) byWorth(a, b table.Row) int {
	x, y := gap(gs.At(a)), gap(gs.At(b))
	return cmp.Or(cmp.Compare(x.wantedUntil(), y.wantedUntil()), cmp.Compare(x.first(), y.first()))
}

// hasOutage reports whether a gap has any part of a run of counters that is too long for chance. A page may have cut that run.
func (gs *gaps) hasOutage(g gap) bool {
	const long = 8
	for at := 16; at+8 <= gapBytes; at += 4 { // words that overlap
		word := le.Uint64(g[at:])
		for range long - 1 {
			word &= word >> 1
		}
		if word != 0 || g.tail() >= long {
			return true
		}
	}
	stretch := func(from, step int64) (n int) {
		for ; n < long && from >= 0 && (g.isOpen(uint32(from)) || gs.isOpen(g.session(), uint32(from))); from += step {
			n++
		}
		return n
	}
	for _, edge := range [...]uint32{g.first(), g.end() - 1} {
		if g.isOpen(edge) && stretch(int64(edge), -1)+stretch(int64(edge)+1, 1) >= long {
			return true
		}
	}
	return false
}

// leastWorth returns which of some gaps gives way. A station's backlog may yet fill an outage's
// counters, so those outlast single ones, which the air has most likely lost.
func (gs *gaps) leastWorth(among []table.Row) table.Row {
	slices.SortStableFunc(among, gs.byWorth)
	return among[max(0, slices.IndexFunc(among, func(r table.Row) bool { return !gs.hasOutage(gs.At(r)) }))]
}

// matching returns up to limit of a session's open counters that are low modulo wrap, newest first.
func (gs *gaps) matching(of table.Row, low, wrap uint32, limit int) (open []uint32) {
	for rows := gs.rowsInOrder(of); len(rows) > 0 && len(open) < limit; rows = rows[:len(rows)-1] {
		g := gap(gs.At(rows[len(rows)-1]))
		for fcnt := highestMatching(g.end(), low, wrap); fcnt >= int64(g.first()) && len(open) < limit; fcnt -= int64(wrap) {
			if g.isOpen(uint32(fcnt)) {
				open = append(open, uint32(fcnt))
			}
		}
	}
	return open
}

// forgetBelow notes that a session's counters before end may have been closed unused.
func (s *Sets) forgetBelow(r table.Row, end uint32) {
	w := s.edit(r)
	w.account(max(w.accountedFrom(), end), w.bottom())
}

// trimGaps keeps a session that has just gained a gap, and the table, within their limits.
func (s *Sets) trimGaps(of table.Row, now time.Duration, dropped func(of table.Row, end uint32)) {
	gs := &s.gaps
	drop := func(r table.Row) {
		g := gap(gs.At(r))
		s.forgotten += uint64(g.size())
		session, end, until := g.session(), g.end(), time.Duration(g.wantedUntil())*time.Minute
		gs.Remove(r)
		prelude{s, session}.spellOut(until)
		dropped(session, end)
	}
	var space [gapsOfOneSession + 1]table.Row
	own, paced := space[:0], make([]table.Row, 0, gapsOfOneSession)
	for r := range gs.Find(uint64(of)) {
		if gap(gs.At(r)).size() <= pageCounters-readingsToEarn {
			paced = append(paced, r)
		} else {
			own = append(own, r)
		}
	}
	if len(own) > s.limits.GapsOfOneSession {
		drop(gs.leastWorth(own))
	}
	if len(paced) > s.limits.pacedGaps() {
		drop(gs.leastWorth(paced))
	}

	const looks = 8
	usual, most := s.gapLimits(now)
	wanted := space[:0]
	for i := 0; i < looks && gs.Used() > usual; i++ {
		gs.hand = (gs.hand + 1) % table.Row(gs.Rows())
		switch g := gap(gs.At(gs.hand)); {
		case table.IsFree(g):
		case g.wantedUntil() <= minutes(now) && (gs.Used() > 2*usual || !gs.hasOutage(g)):
			drop(gs.hand)
		default:
			wanted = append(wanted, gs.hand)
		}
	}
	if gs.Used() > most && len(wanted) > 0 {
		drop(gs.leastWorth(wanted))
	}
}
