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

// expectOpen adds a session's open counters to those that the search expects, each standing for the few after it.
func (t *term) expectOpen(all *repair.Counters, r table.Row) {
	const standsFor, nearBehind = 16, 4
	next, from := t.shard.Sessions.At(r).Next(), uint32(0)
	for fcnt := next - min(next, lookBehind); fcnt+nearBehind < next; fcnt++ {
		if fcnt >= from && t.shard.Counters.State(r, fcnt) == counters.Open {
			all.Add(fcnt)
			from = fcnt + standsFor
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
