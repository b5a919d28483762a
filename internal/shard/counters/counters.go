// Package counters knows which of each session's frame counters may still be delivered.
//
// A frame shows only its address and network key, so that pair has one set of counters,
// whichever meter it is registered under. Each counter is in one of four states:
//
//	Open       ──Take──▶ Delivered ──▶ Forgotten
//	OpenToKept ──Take──▶ Delivered
//	Open, OpenToKept ────────────────▶ Forgotten
//
// These must stay true, and the tests hold them against a plain map:
//
//  1. Only Take gives a counter a reading, and it does so at most once.
//  2. No counter ever goes against an arrow, but as handover.go says. Whatever is dropped to save memory closes counters.
//  3. Delivered is never said of a counter that has no reading.
//
// The last 128 counters are bits in the session's row. Below those come a ring of
// bits for each session, and then gaps, in a bounded table. Those that are open to kept frames are in a map.
// Those below a session's first reading take no room: see prelude.go.
package counters

import (
	"cmp"
	"iter"
	"math/bits"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/invariant"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// State is that of one counter.
type State uint8

const (
	// Open means that any verified frame with the counter is delivered.
	Open State = iota
	// OpenToKept means that only a frame from the store of kept frames is.
	OpenToKept
	// Delivered means that the counter has its reading.
	Delivered
	// Forgotten means that it is closed, and may have none.
	Forgotten
)

// Limits bound the memory of a shard's counters. A zero stands for the usual limit.
type Limits struct {
	// Past UsualGaps rows, only the gaps that are younger than OpenFor are kept, up to MostGaps.
	UsualGaps, MostGaps, GapsOfOneSession int
	// Digests are shared among the sessions, and LatestDigests are for the shard's last deliveries.
	Digests, LatestDigests int
}

// View reads a shard's counters.
type View struct {
	rows     *table.Table
	holes    holes
	gaps     gaps
	keptOnly map[table.Row]keptOnly
	digests  digests
	// forgotten counts the open counters that were closed for want of room.
	forgotten uint64
}

// Sets holds the counters of all of a shard's sessions.
type Sets struct {
	View
	limits Limits
	live   func() uint64
	pace   pace
	// BeforeJump, if set, is told before anything but Take may raise a session's next counter.
	BeforeJump func(table.Row)
	// endedRecoveries is set from level 7 on: see recoveries.go.
	endedRecoveries bool
}

// New returns the counters in a session table, which is empty, and of whose sessions live says how many have not ended.
func New(sessions *table.Table, live func() uint64) *Sets {
	s := &Sets{View: View{rows: sessions, holes: newHoles(), gaps: newGaps(), keptOnly: map[table.Row]keptOnly{}, digests: newDigests(record.WindowBits)}, live: live}
	s.SetLimits(Limits{})
	return s
}

// SetLimits must come before any other call, and be the same on every replica.
func (s *Sets) SetLimits(l Limits) {
	l.GapsOfOneSession, l.Digests = cmp.Or(l.GapsOfOneSession, gapsOfOneSession), cmp.Or(l.Digests, digestsInShard)
	s.limits, s.digests.mostLatest = l, cmp.Or(l.LatestDigests, latestDigests)
}

func (v *View) at(r table.Row) window { return window{Session: v.rows.At(r)} }

func (s *Sets) edit(r table.Row) window { return window{s.rows.EditVolatile(r), !s.endedRecoveries} }

// State returns the state of a session's counter.
func (v *View) State(r table.Row, fcnt uint32) State {
	return v.state(r, fcnt, func() bool { return v.gaps.isOpen(r, fcnt) })
}

// StatesBack yields the states of so many counters below a session's next, highest first. State would
// look through all of the session's gaps for each counter, and this does so once for each gap.
func (v *View) StatesBack(r table.Row, count uint32) iter.Seq2[uint32, State] {
	return func(yield func(uint32, State) bool) {
		next := v.at(r).Next()
		_, g := v.gaps.below(r, next)
		for back := range min(next, count) {
			fcnt := next - 1 - back
			if g != nil && fcnt < g.first() {
				_, g = v.gaps.below(r, fcnt)
			}
			if !yield(fcnt, v.state(r, fcnt, func() bool { return g != nil && g.isOpen(fcnt) })) {
				return
			}
		}
	}
}

func (v *View) state(r table.Row, fcnt uint32, inGap func() bool) State {
	w := v.at(r)
	if state, known := w.state(fcnt); known {
		return state
	}
	if fcnt < w.preludeBelow() || v.holes.isOpen(r, w, fcnt) || inGap() {
		return Open
	}
	if state, known := v.keptOnlyOf(r).state(fcnt); known {
		return state
	}
	if fcnt >= w.accountedFrom() {
		return Delivered
	}
	return Forgotten
}

// IsProven reports whether a reading has borne out a session's next counter.
func (v *View) IsProven(r table.Row) bool { return v.at(r).wasDelivered(v.at(r).Next() - 1) }

// HasReadingAbove reports whether a higher counter among a session's latest has been delivered. An import may raise its next counter with none.
func (v *View) HasReadingAbove(r table.Row, fcnt uint32) bool {
	w := v.at(r)
	lo, hi := w.Window()
	open := uint32(bits.TrailingZeros64(lo))
	if lo == 0 {
		open += uint32(bits.TrailingZeros64(hi))
	}
	return lo|hi != 0 && w.Next()-1-open > fcnt
}

// Forgotten returns how many open counters have been closed for want of room.
func (v *View) Forgotten() uint64 { return v.forgotten }

// Frame is a verified frame that asks for its counter.
type Frame struct {
	FCnt    uint32
	PHY     []byte // its standard form
	Rebuilt bool
	// Kept says that it waits in the store of kept frames, at Offset.
	Kept   bool
	Offset uint64
}

// Receipt shows that a frame's counter has a reading. Only Take can make one that does.
type Receipt struct {
	valid, first, kept bool
	offset             uint64
}

// First reports whether the frame itself has just got the counter, and so must become a reading.
func (r Receipt) First() bool { return r.first }

// IsFor reports whether it was given for a kept frame.
func (r Receipt) IsFor(offset uint64) bool { return r.valid && r.kept && r.offset == offset }

// Take gives a frame its counter, if it may have it. It returns the zero Receipt, which
// shows nothing, if the counter has no reading that is known of, and gets none.
func (s *Sets) Take(r table.Row, f *Frame, clock time.Duration) Receipt {
	receipt := Receipt{valid: true, first: true, kept: f.Kept, offset: f.Offset}
	switch state := s.State(r, f.FCnt); {
	case state == Open:
		s.takeOpen(r, f, clock)
	case state == OpenToKept && f.Kept:
		s.takeKeptOnly(r, f.FCnt)
	case state == Delivered:
		receipt.first = false
		return receipt
	default:
		return Receipt{}
	}
	s.digests.add(r, s.at(r), f.FCnt, digestOf(f.PHY))
	invariant.Assert(s.State(r, f.FCnt) >= Delivered, "a counter is still open after it was taken")
	return receipt
}

func (s *Sets) takeOpen(r table.Row, f *Frame, clock time.Duration) {
	settleHandover(s, r)
	s.keepOpen(r, f.FCnt+1, true, clock) // which does nothing for the highest counter
	w := s.edit(r)
	switch _, inWindow := w.state(f.FCnt); {
	case f.FCnt >= w.Next(), prelude{s, r}.cut(f.FCnt, clock), inWindow:
	case s.holes.isOpen(r, w, f.FCnt):
		s.holes.fill(r, f.FCnt)
	default:
		s.fill(r, f.FCnt, clock)
		s.trimGaps(r, clock, s.forgetBelow)
	}
	if w.deliver(f); f.FCnt < 2 {
		w.micEnds()[f.FCnt] = f.mark()
	}
	if f.FCnt+1 == w.Next() { // a backlog says nothing of where the counter is now
		w.hear(clock)
	}
}

// Close keeps a counter from being delivered again, when a consumer is known to have its reading.
func (s *Sets) Close(r table.Row, fcnt uint32, clock time.Duration) {
	if state, listed := s.keptOnlyOf(r).state(fcnt); state == OpenToKept {
		s.takeKeptOnly(r, fcnt)
	} else if !listed {
		settleHandover(s, r)
	}
	if s.State(r, fcnt) == Open {
		var unknownFrame [16]byte
		beforeJump(s, r)
		s.Take(r, &Frame{FCnt: fcnt, PHY: unknownFrame[:]}, clock)
		if s.digests.forget(r, s.at(r), fcnt); fcnt < 2 {
			s.edit(r).micEnds()[fcnt] = 0
		}
	}
}

// WhyNot returns the reason for a verified frame that did not get its counter, or none
// if it is a copy of the frame that did. It takes note if the meter has begun counting again.
//
// Only another reading under the same counter shows that. A station with a wrong clock makes a backlog look just like a restart.
func (s *Sets) WhyNot(r table.Row, f *Frame) api.Reason {
	w, state := s.at(r), s.State(r, f.FCnt)
	switch same, known := s.digests.compare(r, w, f.FCnt, digestOf(f.PHY)); {
	case same:
		return api.Reason_REASON_UNSPECIFIED
	case known || w.marksDiffer(f):
		s.edit(r).Set(record.Reset, true)
		return api.Reason_REASON_COUNTER_RESET
	case state == Delivered:
		return api.Reason_REASON_COUNTER_USED
	case state == OpenToKept:
		return api.Reason_REASON_ONLY_IF_KEPT
	}
	return api.Reason_REASON_COUNTER_TOO_OLD
}

// Begin is for a row that has just been added. It closes the counters before next.
func (s *Sets) Begin(r table.Row, next uint32) {
	w := s.edit(r)
	invariant.Assert(w.Next() == 0 && w.Tracked() == 0, "a new row has counters")
	le.PutUint32(w.Session[record.NextAt:], next)
	s.FollowRows()
}

// Register takes a put's word on whether a session's counter is known, unless a reading has shown it.
func (s *Sets) Register(r table.Row, counterUnknown, revived bool, clock time.Duration) {
	w := s.edit(r)
	w.Set(record.CounterUnknown, counterUnknown && w.DeliveredInWindow() == 0)
	if revived {
		w.hear(clock)
	}
}

func beforeJump(s *Sets, r table.Row) {
	if s.BeforeJump != nil {
		s.BeforeJump(r)
	}
}

// Raise moves a session's next counter, but only forward: see Lower. The counters that it
// passes stay open, for the frames that are on their way.
func (s *Sets) Raise(r table.Row, next uint32, clock time.Duration) {
	if next > s.at(r).Next() {
		beforeJump(s, r)
	}
	s.keepOpen(r, next, false, clock)
	s.edit(r).advance(next)
}

// Free must come before a row is freed. It drops all that is kept by the row, which a new session may get.
func (s *Sets) Free(r table.Row) {
	s.holes.Free(r)
	s.gaps.drop(r)
	clear(s.digests.Edit(r))
}

// Move follows a session that has been copied to another row.
func (s *Sets) Move(from, to table.Row) {
	copy(s.digests.Edit(to), s.digests.At(from))
	if s.holes.has(from) {
		s.holes.Move(from, to)
	}
	s.gaps.Rekey(uint32(from), uint32(to))
	table.MoveKey(s.keptOnly, from, to)
}

// FollowRows must come after the session table has grown or shrunk.
func (s *Sets) FollowRows() {
	s.holes.Truncate(s.rows.Rows())
	s.digests.follow(s.rows, s.limits.Digests)
}

// ByRow is the part of the sets that goes by a session's row.
type ByRow struct{ *Sets }

// Truncate follows a session table that has been cut short.
func (s ByRow) Truncate(int) { s.FollowRows() }

// Prefetch adds the places that Take will need.
func (v *View) Prefetch(p *table.Prefetch, r table.Row) { p.AddRow(v.digests.Table, r) }

// Sweep reads what Take writes to at a place that cannot be foreseen.
func (v *View) Sweep(p *table.Prefetch) { table.Sweep(p, v.digests.latest) }
