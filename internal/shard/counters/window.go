package counters

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/record"
)

var le = binary.LittleEndian

// window is the part of a set that lies in its session's row: the next counter, and a bit for each
// of the tracked ones below it. Of the `accounted` counters below those, every closed one was delivered.
type window struct {
	record.Session
	countsRecoveries bool
}

// state reports false for a counter that lies below the window.
func (w window) state(fcnt uint32) (_ State, known bool) {
	back := w.Next() - 1 - fcnt
	switch {
	case fcnt == math.MaxUint32 && w.Is(record.LastUsed):
		return Delivered, true
	case fcnt >= w.Next():
		return Open, true
	case back >= uint32(w.Tracked()):
		return Forgotten, false
	case w.Session[record.WindowAt+back/8]>>(back%8)&1 == 1:
		return Delivered, true
	}
	return Open, true
}

func (w window) wasDelivered(fcnt uint32) bool {
	state, _ := w.state(fcnt)
	return state == Delivered
}

// bottom returns the lowest counter that it tracks.
func (w window) bottom() uint32 { return w.Next() - uint32(w.Tracked()) }

// accountedFrom returns the counter from which on none is closed without a reading.
func (w window) accountedFrom() uint32 {
	return w.bottom() - uint32(le.Uint16(w.Session[record.AccountedAt:]))
}

func (w window) account(from, bottom uint32) {
	le.PutUint16(w.Session[record.AccountedAt:], uint16(min(bottom-min(from, bottom), math.MaxUint16)))
}

func (w window) setBits(lo, hi uint64) {
	le.PutUint64(w.Session[record.WindowAt:], lo)
	le.PutUint64(w.Session[record.WindowAt+8:], hi)
}

func (w window) hear(clock time.Duration) { w.Session[record.HeardAt] = byte(clock / record.HeardUnit) }

// advance raises next, and slides the window after it. What leaves it is closed, unless keepOpen came first.
func (w window) advance(next uint32) {
	if next <= w.Next() {
		return
	}
	by := uint(min(next-w.Next(), record.WindowBits))
	if lo, hi := w.Window(); by >= 64 {
		w.setBits(0, lo<<(by-64))
	} else {
		w.setBits(lo<<by, hi<<by|lo>>(64-by))
	}
	if w.Tracked() < record.WindowBits {
		w.Session[record.TrackedAt] = byte(min(uint(w.Tracked())+by, record.WindowBits))
	}
	if w.countsRecoveries && next/record.WindowBits != w.Next()/record.WindowBits {
		*w.recoveries() /= 2
	}
	le.PutUint32(w.Session[record.NextAt:], next)
}

// deliver marks an open counter.
func (w window) deliver(f *Frame) {
	if f.FCnt == math.MaxUint32 {
		w.Set(record.LastUsed, true)
		return
	}
	if f.FCnt >= w.Next() {
		w.advance(f.FCnt + 1)
		w.Set(record.Reset|record.CounterUnknown, false)
	}
	if back := w.Next() - 1 - f.FCnt; back < record.WindowBits {
		w.Session[record.WindowAt+back/8] |= 1 << (back % 8)
	}
	if f.FCnt < 2 {
		w.micEnds()[f.FCnt] = f.micEnd()
	}
	if w.countsRecoveries && f.Rebuilt && *w.recoveries() < math.MaxUint8 {
		*w.recoveries()++
	}
}

// micEnds have a byte for each of the frames with counters 0 and 1, with which a meter that restarts begins, or 0.
// It is the frame's mark, or the end of its MIC if it was delivered below the fourth level.
func (w window) micEnds() []byte { return w.Session[record.MICEndsAt:][:2] }

func (f *Frame) micEnd() byte { return f.PHY[len(f.PHY)-1] }

// mark is the same for a retransmission, whatever its header.
func (f *Frame) mark() byte { return max(1, byte(digestOf(f.PHY))) }

// marksDiffer reports whether a frame has one of the first two counters, and another reading was delivered with that.
func (w window) marksDiffer(f *Frame) bool {
	return f.FCnt < 2 && !w.isOnlyHandedOver() && !slices.Contains([]byte{0, f.mark(), f.micEnd()}, w.micEnds()[f.FCnt])
}

// hasOpen reports whether it tracks any counter that is.
func (w window) hasOpen() bool { return w.deliveredInARow() < w.Tracked() }

// deliveredInARow counts from the highest down.
func (w window) deliveredInARow() int {
	lo, hi := w.Window()
	delivered := bits.TrailingZeros64(^lo)
	if delivered == 64 {
		delivered += bits.TrailingZeros64(^hi)
	}
	return delivered
}

// endOfOpenRun returns the first counter, from one in the window on, that is not open. It stops at limit.
func (w window) endOfOpenRun(from, limit uint32) uint32 {
	for fcnt := from; fcnt < min(limit, w.Next()); fcnt++ {
		if state, _ := w.state(fcnt); state != Open {
			return fcnt
		}
	}
	return limit
}

// openRuns visits the open counters below end that lie in the window or above it, in order.
func (w window) openRuns(end uint32, visit func(run)) {
	for from := w.bottom(); from < end; {
		to := w.endOfOpenRun(from, end)
		if to > from {
			visit(run{from, to})
		}
		from = to + 1
	}
}

// closeAs closes each counter in the window that is closed in another, which it changes.
func (w window) closeAs(other window) {
	next := max(w.Next(), other.Next())
	w.advance(next)
	other.advance(next)
	w.Session[record.TrackedAt] = byte(min(w.Tracked(), other.Tracked()))
	w.Set(record.LastUsed, w.Is(record.LastUsed) || other.Is(record.LastUsed))
	lo, hi := w.Window()
	otherLo, otherHi := other.Window()
	w.setBits(lo|otherLo, hi|otherHi)
}

// slideByOne is keepOpen for nearly every reading, which has the next counter and ends no block. It reports
// false, and does nothing, unless the counter that leaves the window has its reading or joins the prelude.
func (w window) slideByOne() bool {
	accounted, hasPrelude := le.Uint16(w.Session[record.AccountedAt:]), w.preludeBelow() > 0
	switch _, hi := w.Window(); {
	case w.Tracked() < record.WindowBits:
		return false
	case hi>>63 == 0:
		return hasPrelude && accounted == 0
	case accounted == math.MaxUint16:
		return !hasPrelude
	}
	le.PutUint16(w.Session[record.AccountedAt:], accounted+1)
	return true
}
