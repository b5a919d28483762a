package counters

import (
	"time"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A session's prelude is its run of open counters from 0 up. Every imported meter has a long one, which a backlog
// seldom uses, so it takes no ring and no gap. Once it leaves the window, a mark in the row says that all counters below
// accountedFrom are open. If accountedFrom must move, the prelude is written out as a gap, and gives way as those do.

// preludeBelow returns the end of the part that lies below the window, or 0.
func (w window) preludeBelow() uint32 {
	if w.Session[record.TrackedAt] != record.TrackedFromZero {
		return 0
	}
	return w.accountedFrom()
}

// takePrelude takes that part out of the row, and returns its end. The caller must keep those counters open.
func (w window) takePrelude() (end uint32) {
	if end = w.preludeBelow(); end > 0 {
		w.Session[record.TrackedAt] = byte(w.Tracked())
		w.account(0, w.bottom())
	}
	return end
}

type prelude struct {
	*Sets
	r table.Row
}

// end takes the end of the part below the window, and returns that of the whole, or false if the session has none.
func (p prelude) end(below uint32) (end uint32, has bool) {
	w := p.at(p.r)
	if below != w.bottom() {
		return below, below > 0
	}
	lowest, _ := w.LowestDelivered()
	return lowest, true
}

// mayNeedRing reports whether a session has open counters in its window, or is about to pass some, beside its prelude.
func (p prelude) mayNeedRing(below uint32, passesAny bool) bool {
	w := p.at(p.r)
	end, has := p.end(below)
	if has && end == w.Next() {
		return false
	}
	return passesAny || uint32(w.deliveredInARow()) < w.Next()-max(end, w.bottom())
}

// cut must come before an open counter is taken. If that lies in the prelude, those above it become ordinary
// open counters, whose time begins now. It reports whether the counter lay below the window, and so is closed already.
func (p prelude) cut(fcnt uint32, clock time.Duration) (closed bool) {
	w := p.at(p.r)
	end, _ := p.end(w.preludeBelow())
	if fcnt+1 < end {
		blockEnd := min(w.Next()-1, (end-1)|(blockCounters-1)) + 1
		p.holes.edit(p.r).pass(max(fcnt, ringFloor(w.Next()))/blockCounters, blockEnd, clock)
	}
	if fcnt >= w.preludeBelow() {
		return false
	}
	slide := newSliding(p.Sets, p.r, w.Next(), clock)
	if fcnt+1 < slide.prelude {
		slide.open(run{fcnt + 1, slide.prelude})
	}
	slide.prelude = fcnt
	slide.finish(w.bottom())
	return true
}

// spellOut is for a session that has lost a gap, which was wanted until some time.
func (p prelude) spellOut(until time.Duration) {
	if p.at(p.r).preludeBelow() > 0 {
		p.gaps.add(p.r, run{0, p.edit(p.r).takePrelude()}, until)
	}
}
