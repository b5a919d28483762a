package repair

import (
	"math/bits"
	"slices"
	"sort"
)

// A step is an error pattern in an anchor's coordinates, with what it does to
// the frame's counter.
type step struct {
	flips   vec
	counter uint8
	// start and end bound the flips, in a list of steps.
	start, end uint8
}

func (a step) xor(b step) step {
	return step{flips: a.flips.Xor(b.flips), counter: a.counter ^ b.counter}
}

// withStep adds to steps, which are sorted by their starts, and rewrites them so
// that no two start or end at the same position. The sums of steps that lie
// within any stretch are then just the sums of those steps that do.
func withStep(steps []step, s step) []step {
	for !s.flips.IsZero() {
		s.start, s.end = uint8(lowest(s.flips)), uint8(length(s.flips))
		at := slices.IndexFunc(steps, func(o step) bool { return o.start == s.start || o.end == s.end })
		if at < 0 {
			at, _ = slices.BinarySearchFunc(steps, s.start, func(o step, start uint8) int { return int(o.start) - int(start) })
			return slices.Insert(steps, at, s)
		}
		// The shorter stays, and the sum is shorter than the other.
		other := steps[at]
		if s.end-s.start < other.end-other.start {
			steps = withStep(slices.Delete(steps, at, at+1), s)
		}
		s = s.xor(other)
	}
	return steps
}

// stepEnds finds the steps of a list in the order in which they end.
type stepEnds struct {
	lasts  vec        // the set of their last positions
	stepAt [128]uint8 // which one ends at each of those
}

func (e *stepEnds) index(steps []step) {
	e.lasts = vec{}
	for i, s := range steps {
		e.lasts, e.stepAt[s.end-1] = e.lasts.Xor(unit(int(s.end-1))), uint8(i)
	}
}

// burstSearch lists the single bursts on one line.
type burstSearch struct {
	*search
	ln       *line
	evidence float32       // less the line's prior
	gains    *[256]float32 // by counter, if the meters at the address are listed
	// moving is for bursts that may change the address, and staying for the rest.
	moving, staying bound

	steps     []step
	nearSteps [maxSteps]step
	ends      stepEnds // of steps
	gainTable [256]float32
}

// groupedOdds is the least for one burst in one copy of several.
const groupedOdds = -2

// A bound says which bursts are worth listing.
type bound struct {
	least float32  // odds
	ends  []uint16 // see line.endsWithin
}

// oneBurst offers the single bursts that explain the view's base, lost tails
// among them.
//
// It has an allowance of its own. The least worth bounds its work anyway, and to
// stop early would lose the best bursts at the places that it has not reached.
func (b *burstSearch) oneBurst() { b.apart(burstWork, func() { b.oneBurstFrom(0) }) }

// oneBurstFrom is oneBurst for bursts that start at or after a position.
func (b *burstSearch) oneBurstFrom(from int) {
	s := b.search
	b.gains = nil
	blind := max(s.leastBlind, s.least)
	b.moving.least, b.staying.least = blind-s.movedGain, blind-blindGain
	if c := s.view.counters; c != nil && c.Vacant() {
		b.staying.least = likelyOdds
	} else if c != nil && c.listed() {
		c.tabulate(&b.gainTable, &s.priors)
		b.gains, b.staying.least = &b.gainTable, min(likelyOdds, s.least-s.priors.bestGain+c.crowdCost+c.least())
	}
	b.run(s.tailLine, from)
	// Other copies say where a burst is, and swapsAndBurst goes deep there. They
	// say little of a tail that all have lost.
	if len(s.copies) > 1 && len(s.view.others) == 0 {
		b.moving.least, b.staying.least = max(b.moving.least, groupedOdds), max(b.staying.least, groupedOdds)
	}
	for _, ln := range s.view.lines {
		if s.priors.cost(ln.kinds) <= s.plan.rarestLine {
			b.run(ln, from)
		}
	}
}

func (b *burstSearch) run(ln *line, from int) {
	b.ln, b.evidence = ln, b.view.evidence-b.priors.cost(ln.kinds)
	b.moving.ends, b.staying.ends = ln.endsWithin(b.evidence-b.moving.least), ln.endsWithin(b.evidence-b.staying.least)
	// What listing leaves at one anchor is the solution at the next, which spares
	// reading that one's table.
	x, carried := step{}, false
	first := sort.Search(len(ln.anchors), func(i int) bool { return ln.anchors[i].next > from })
	for i := first; i < len(ln.anchors) && !b.done(); i++ {
		a := &ln.anchors[i]
		if carried && len(b.unknownPrefix) == 0 {
			x, carried = b.list(a, x, a.steps)
			continue
		}
		limit := max(b.limitAt(a, 0), b.limitAt(a, a.next-a.from-1))
		if a.from < ln.addressEnd && ln.addressEnd < a.next {
			limit = max(limit, b.limitAt(a, ln.addressEnd-1-a.from))
		}
		b.work += 5
		if limit <= 0 || a.needs(b.view.marks) > limit {
			continue
		}
		if flips, steps, ok := b.solve(a, limit); ok {
			x = ln.step(a, flips)
			x.counter ^= b.view.counter
			x, carried = b.list(a, x, steps)
		}
	}
}

// limitAt returns how far into a's window a burst with this start may reach.
func (b *burstSearch) limitAt(a *anchor, start int) int {
	if a.from+start < b.ln.addressEnd {
		return int(b.moving.ends[a.from+start]) - a.from
	}
	return int(b.staying.ends[a.from+start]) - a.from
}

// solve returns the solution that ends soonest, if that is within limit, and the
// steps from it to the others.
func (b *burstSearch) solve(a *anchor, limit int) (flips vec, steps []step, ok bool) {
	if len(b.unknownPrefix) == 0 {
		b.work += b.solveWork()
		flips = a.solve(b.view.syndrome)
		return flips, a.steps, length(flips) <= limit
	}
	r, ok := b.eliminate(a, limit, nil)
	if !ok {
		return vec{}, nil, false
	}
	steps = b.steps[:0]
	for _, s := range a.steps {
		if int(s.end) <= limit {
			steps = append(steps, s)
		}
	}
	for _, free := range b.free {
		steps = withStep(steps, b.ln.step(a, free.value))
	}
	b.steps = steps
	b.work += 10 * len(steps) * len(b.free)
	for again := true; again; {
		at := slices.IndexFunc(b.steps, func(s step) bool { return int(s.end) == length(r.value) })
		again = at >= 0
		if again {
			r.value = r.value.Xor(b.steps[at].flips)
		}
	}
	return r.value, b.steps, true
}

// list offers the solutions that start in a's cell, one start after another.
// Throughout, x is the solution that ends soonest of those that start no
// earlier, and steps start no earlier either.
// It returns x for the next anchor, if there is one.
func (b *burstSearch) list(a *anchor, x step, steps []step) (step, bool) {
	cell := a.next - a.from
	b.work += 10 + 5*cell
	all, ends := steps, &a.ends
	if len(b.unknownPrefix) > 0 {
		ends = &b.ends
		ends.index(steps)
	}
	lasts := ends.lasts
	for last := false; !last; {
		first, start := x, lowest(x.flips)
		last = len(steps) == 0 || int(steps[0].start) > start
		if !last && int(steps[0].start) >= cell {
			start = cell
		} else if !last {
			if int(steps[0].start) < start {
				first, start = x.xor(steps[0]), int(steps[0].start)
			} else {
				x = x.xor(steps[0])
			}
			lasts, steps = lasts.Xor(unit(int(steps[0].end-1))), steps[1:]
		}
		if start >= cell {
			x.flips = vec{Lo: x.flips.Lo>>cell | x.flips.Hi<<(64-cell), Hi: x.flips.Hi >> cell}
			return x, true
		}
		if limit := b.limitAt(a, start); length(first.flips) <= limit {
			b.listFrom(a, start, first, all, ends, lasts, limit)
		}
	}
	return x, false
}

// listFrom offers x, and those of its sums with the steps that end at one of lasts, within limit. It
// takes them by their last step to end, which fixes their length and so their odds.
func (b *burstSearch) listFrom(a *anchor, start int, x step, steps []step, ends *stepEnds, lasts vec, limit int) {
	b.work += 10
	end, within := length(x.flips), b.nearSteps[:0]
	b.listSums(a, start, end, x, nil)
	for len(within) < maxSteps && !b.done() {
		last := lowest(lasts)
		if last >= min(limit, len(ends.stepAt)) {
			return
		}
		s := steps[ends.stepAt[last]]
		b.listSums(a, start, max(end, last+1), x.xor(s), within)
		lasts, within = lasts.Xor(unit(last)), append(within, s)
	}
}

// listSums offers x and its sums with steps, which all have one start and end.
func (b *burstSearch) listSums(a *anchor, start, end int, x step, steps []step) {
	odds, least, gains := b.evidence-b.ln.burstCost(a.from+start, a.from+end-1), b.staying.least, b.gains
	if a.from+start < b.ln.addressEnd {
		least, gains = b.moving.least, nil
	}
	b.work += 8
	if odds < least {
		return
	}
	needed := b.least - odds
	if gains == nil || odds >= likelyOdds {
		gains, needed = &b.priors.gains, noGain // any counter will do
	}
	b.work += 2 << len(steps)
	// In Gray code order, each sum is one step from the last.
	for i, counter := uint(0), x.counter; ; counter ^= steps[bits.TrailingZeros(i)].counter {
		if gains[counter] >= needed {
			flips := x.flips
			for j := range onesOf([]uint64{uint64(i ^ i>>1)}) {
				flips = flips.Xor(steps[j].flips)
			}
			b.ln.flip(b.draft(), a, flips)
			b.offer(odds)
			if b.done() {
				return
			}
		}
		i++
		if i == 1<<len(steps) {
			return
		}
	}
}
