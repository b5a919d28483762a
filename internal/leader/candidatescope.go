package leader

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// A frame of a backlog, of a second pass, or from a meter that has been silent, may lie far from its meter's
// next counter. This file turns its scope into counters: for history, for blind repair, and for the tag.

// likeliestNext returns the counter that an intact frame most nearly follows, if a session sent it: its next one, the one
// that other meters have leapt to, or the start of some open ones. A backlog's clean frames would otherwise fail
// about one trial each, at many times the live rate, and leave repair nothing of the risk budget.
func (t *term) likeliestNext(r table.Row, m record.Session, c verify.Counter) uint32 {
	const longestRun = 16
	best := m.Next()
	if t.drift.leaping+t.drift.lagging == 0 {
		return best
	}
	if leapt := best + uint32(t.drift.usual); t.drift.leaping > 0 {
		if gain := c.Distance(best) - c.Distance(leapt); gain > 0 || gain == 0 && isSilent(m, t.shard.Clock()) {
			best = leapt
		}
	}
	if t.drift.lagging == 0 || c.Distance(best) == 0 {
		return best
	}
	for fcnt := range c.Below(m.Next(), t.drift.depth()) {
		from := fcnt + 1
		for from > 0 && fcnt+1-from <= longestRun && t.shard.Counters.State(r, from-1) == counters.Open {
			from--
		}
		if from <= fcnt && c.Distance(from) < c.Distance(best) {
			best = from
		}
	}
	return best
}

// elsewhere returns nil if a sender's frames can only lie just ahead. A copy that looks foreign gets only the likeliest counters.
func (t *term) elsewhere(s scope, m record.Session, traceSize int, foreign bool) *infer.Elsewhere {
	const around = 16
	var e infer.Elsewhere
	next := m.Next()
	stretch := func(from, to int64) infer.Stretch { // from the next counter
		from = max(from, -int64(next))
		return infer.Stretch{From: next + uint32(from), Count: int(max(to-from, 0))}
	}
	for _, trace := range t.shard.Bookmarks.Of(m.ID(), traceSize) {
		first := 1 - int64(trace.Gap(next))
		e.Bookmarks, e.Likely = append(e.Bookmarks, slices.Clone(trace)), append(e.Likely, stretch(first, first+2))
		if !foreign && s.behind > 0 {
			e.Possible = append(e.Possible, stretch(first+2, min(first+around, 0)))
		}
	}
	if leap := int64(s.leap); leap > 0 {
		e.Likely, e.Possible = append(e.Likely, stretch(leap-1, leap+2)), append(e.Possible, stretch(leap-around/2, leap+around))
	}
	if s = s.afterSilence(m, t.shard.Clock()); foreign {
		s.ahead, s.behind = 0, min(s.behind, around)
	}
	for to, from := int64(0), int64(-around); to > -int64(s.behind); to, from = from, max(4*from, -int64(s.behind)) {
		e.Possible = append(e.Possible, stretch(from, to))
	}
	if s.ahead > 0 {
		e.Possible = append(e.Possible, stretch(leastLeap, int64(s.ahead)))
	}
	if e.Likely == nil && e.Possible == nil {
		return nil
	}
	return new(e)
}

// expectElsewhere has blind repair expect a session's other counters too. It lists only where the longest runs of open
// ones begin, which is where a backlog has got to, since more would drown the next counter.
func (t *term) expectElsewhere(all *repair.Counters, s scope, r table.Row) {
	const mostListed = 2
	type run struct{ from, length uint32 }
	next, runs, length, open := t.shard.Sessions.At(r).Next(), make([]run, 0, 64), uint32(0), uint32(0)
	if s.leap > 0 && t.drift.alike {
		all.Add(next + s.leap)
	}
	for fcnt, state := range t.shard.Counters.StatesBack(r, s.behind) {
		if state == counters.Open {
			length, open = length+1, open+1
		} else if length > 0 {
			runs, length = append(runs, run{fcnt + 1, length}), 0
		}
	}
	if length > 0 && next <= s.behind {
		runs = append(runs, run{0, length})
	}
	slices.SortStableFunc(runs, func(a, b run) int { return int(b.length) - int(a.length) })
	for _, listed := range runs[:min(len(runs), mostListed)] {
		if 4*listed.length >= runs[0].length {
			all.Add(listed.from)
			open--
		}
	}
	if open > 0 {
		all.AllowEarlier()
	}
}

// scopeOfCandidates returns the widest of their reports'.
func (c *checks) scopeOfCandidates(request *peerpb.Candidates) (widest scope) {
	for r := range record.Reports(request.Reports) {
		if s := c.scopeOf(r, request.Again); s.behind >= widest.behind {
			widest = s
		}
	}
	return widest
}

// metersFor is metersAt for a candidate. If history has found the whole counter, its meter gets only that. Any other is also
// listed for each open counter in scope that ends in the frame's bits, as if that were its next, unless it gets that trial anyway.
func (t *term) metersFor(request *peerpb.Candidates, s scope, layout *frame.Layout, addr frame.DevAddr, low uint32, likely bool, wanted func(next uint32) bool) []verify.Meter {
	counter, wrap := verify.CounterIn(layout, low), uint32(1)<<layout.CounterBits()
	expected := request.ExpectedNext > 0 && (request.ExpectedNext-1)%wrap == low
	if s.isUsual() && !expected {
		return t.metersAt(layout, addr, func(next uint32) bool { return (likely || counter.IsNear(next)) && wanted(next) })
	}
	for i, m := range t.metersAt(layout, addr, wanted) {
		if expected && t.shard.Sessions.At(table.Row(m.ID)).ID() == request.ExpectedSession {
			t.meters[i].Next = request.ExpectedNext - 1
			continue
		}
		next := m.Next
		list := func(fcnt uint32) {
			if m.Next = fcnt; m.Gaps.Open(m.ID, fcnt) {
				t.meters, t.proofs = append(t.meters, m), append(t.proofs, t.proofs[i])
			}
		}
		getsWindow := likely || counter.IsNear(next)
		for fcnt := range counter.Below(next, s.behind) {
			if next-fcnt > wrap/2 || !getsWindow {
				list(fcnt)
			}
		}
		for lead := (low - next) % wrap; lead < s.ahead; lead += wrap {
			if (lead >= wrap/2 || !getsWindow) && (likely || t.drift.alike && counter.IsNear(next+s.leap) && lead+wrap/2-s.leap < wrap) {
				list(next + lead)
			}
		}
	}
	return t.meters
}
