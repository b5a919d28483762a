package leader

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard/counters"
	"fernmoor.example/reweave/internal/core/shard/table"
	"fernmoor.example/reweave/internal/core/verify"
)

// By the time of a second pass, a meter may have been heard or imported far beyond a frame's
// counter. So such a frame is also expected at the counters that its meter has left open.

// lookBehind counters are three days of readings at one in ten minutes.
const lookBehind = 432

// expectOpen has the search expect a session's open counters too. It lists only where the last few runs of them begin,
// since more would drown the next counter. A new meter has all of its earlier counters open.
func (t *term) expectOpen(all *repair.Counters, r table.Row) {
	const mostListed = 2
	isOpen := func(fcnt uint32) bool { return t.shard.Counters.State(r, fcnt) == counters.Open }
	next, listed := t.shard.Sessions.At(r).Next(), 0
	for back := range min(next, lookBehind) {
		switch fcnt := next - 1 - back; {
		case !isOpen(fcnt):
		case listed < mostListed && (fcnt == 0 || !isOpen(fcnt-1)):
			all.Add(fcnt)
			listed++
		default:
			all.AllowEarlier()
		}
	}
}

// metersBehind is metersAt for a candidate of a second pass. A meter is also listed for each open counter
// that ends in the frame's bits, as if that were its next, unless it gets that trial anyway.
func (t *term) metersBehind(layout *frame.Layout, addr frame.DevAddr, low uint32, likely bool) []verify.Meter {
	counter, wrap := verify.CounterIn(layout, low), uint32(1)<<layout.CounterBits()
	for i, m := range t.metersAt(layout, addr, anyMeter) {
		next := m.Next
		for back := (next-1-low)%wrap + 1; back <= min(next, lookBehind); back += wrap {
			tried := back <= verify.Behind && (likely || counter.IsNear(next))
			if m.Next = next - back; !tried && m.Gaps.Open(m.ID, m.Next) {
				t.meters, t.proofs = append(t.meters, m), append(t.proofs, t.proofs[i])
			}
		}
	}
	return t.meters
}
