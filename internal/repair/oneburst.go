package repair

import (
	"cmp"
	"math/bits"
	"slices"
)

// A step is an error pattern in an anchor's coordinates, with what it does to
// the frame's counter.
type step struct {
	flips   vec
	counter uint8
	start   int // its first flip
}

func (a step) xor(b step) step { return step{a.flips.Xor(b.flips), a.counter ^ b.counter, a.start} }

// shortest rewrites steps so that no two start or end at the same position, and
// sorts them by their starts. The sums of steps that lie within any stretch
// are then just the sums of those steps that do.
func shortest(steps []step) []step {
	for again := true; again; {
		again = false
		steps = slices.DeleteFunc(steps, func(a step) bool { return a.flips.IsZero() })
		for i := range steps {
			for j := range steps {
				a, b := steps[i].flips, steps[j].flips
				if i != j && !b.IsZero() && (lowest(a) == lowest(b) && length(a) >= length(b) || length(a) == length(b) && lowest(a) < lowest(b)) {
					steps[i], again = steps[i].xor(steps[j]), true
				}
			}
		}
	}
	for i := range steps {
		steps[i].start = lowest(steps[i].flips)
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.start, b.start) })
	return steps
}

// burstSearch lists the single bursts on one line.
type burstSearch struct {
	*search
	ln       *line
	evidence float32 // less the line's prior
	counters *Counters
	within   [maxSteps]step
	// moving is for bursts that may change the address, and staying for the rest.
	moving, staying bound
}

// A bound says which bursts are worth listing.
type bound struct {
	least float32  // odds
	ends  []uint16 // see line.endsWithin
}

// oneBurst offers the single bursts that explain the view's base, lost tails
// among them.
func (s *search) oneBurst() { s.oneBurstFrom(0) }

// oneBurstFrom is oneBurst for bursts that start at or after a position.
func (s *search) oneBurstFrom(from int) {
	b := burstSearch{search: s}
	b.moving.least, b.staying.least = max(blindOdds, s.least-s.movedGain), max(blindOdds, s.least-blindGain)
	if c := s.view.counters; c != nil && c.Vacant() {
		b.staying.least = likelyOdds
	} else if c != nil && c.listed() {
		b.counters, b.staying.least = c, min(likelyOdds, s.least-s.priors.bestGain+crowdCosts[c.meters])
	}
	for _, ln := range s.view.lines {
		if s.priors.cost(ln.kinds) <= s.plan.rarestLine {
			b.run(ln, from)
		}
	}
	b.run(s.tailLine, from)
}

func (b *burstSearch) run(ln *line, from int) {
	b.ln, b.evidence = ln, b.view.evidence-b.priors.cost(ln.kinds)
	b.moving.ends, b.staying.ends = ln.endsWithin(b.evidence-b.moving.least), ln.endsWithin(b.evidence-b.staying.least)
	for i := len(ln.anchors) - 1; i >= 0 && ln.anchors[i].next > from && !b.done(); i-- {
		a := &ln.anchors[i]
		limit := max(b.limitAt(a, 0), b.limitAt(a, a.next-a.from-1))
		if a.from < ln.addressEnd && ln.addressEnd < a.next {
			limit = max(limit, b.limitAt(a, ln.addressEnd-1-a.from))
		}
		if b.work += 5; limit <= 0 || a.needs(b.view.marks) > limit {
			continue
		}
		if flips, steps, ok := b.solve(a, limit); ok {
			b.list(a, flips, steps)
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
	for _, free := range b.free {
		steps = append(steps, b.ln.step(a, free.value))
	}
	b.steps = shortest(steps)
	b.work += 20 * len(steps) * len(steps)
	for again := true; again; {
		at := slices.IndexFunc(b.steps, func(s step) bool { return length(s.flips) == length(r.value) })
		if again = at >= 0; again {
			r.value = r.value.Xor(b.steps[at].flips)
		}
	}
	return r.value, b.steps, true
}

// list offers the solutions that start in a's cell, one start after another.
// Throughout, x is the solution that ends soonest of those that start no
// earlier, and steps start no earlier either.
func (b *burstSearch) list(a *anchor, flips vec, steps []step) {
	x, cell := b.ln.step(a, flips), a.next-a.from
	x.counter ^= b.view.counter
	b.work += 30 + 5*cell
	for last := false; !last; {
		first := x
		first.start = lowest(x.flips)
		if last = len(steps) == 0 || steps[0].start > first.start; !last {
			if steps[0].start < first.start {
				first = steps[0].xor(x)
			} else {
				x = x.xor(steps[0])
			}
			steps = steps[1:]
		}
		if first.start >= cell {
			return
		}
		if limit := b.limitAt(a, first.start); length(first.flips) <= limit {
			b.listFrom(a, first, steps, limit)
		}
	}
}

// listFrom offers x, and those of its sums with steps that are within limit.
func (b *burstSearch) listFrom(a *anchor, x step, steps []step, limit int) {
	ln, least, counters := b.ln, b.staying.least, b.counters
	if a.from+x.start < ln.addressEnd {
		least, counters = b.moving.least, nil
	}
	within, n := &b.within, 0
	for _, s := range steps {
		if length(s.flips) <= limit && n < len(within) {
			within[n], n = s, n+1
		}
	}
	b.work += 20 + 3<<n
	// Without a gain of at least this, not even the cheapest would be offered.
	needed := float32(noGain)
	if best := b.evidence - ln.costAt(a, x.flips) + ln.rebate(a, limit); counters != nil && best < likelyOdds {
		needed = max(noGain+1, b.least-best+crowdCosts[counters.meters])
	}
	// In Gray code order, each solution is one step from the last.
	for i := uint(1); ; i++ {
		if counters == nil {
			b.consider(a, x.flips, least)
		} else if gain := counters.gain(&b.priors, x.counter); gain >= needed {
			b.consider(a, x.flips, min(likelyOdds, b.least-gain+crowdCosts[counters.meters]))
		}
		if i == 1<<n || b.done() {
			return
		}
		x = x.xor(within[bits.TrailingZeros(i)])
	}
}

// consider offers a burst if its odds are at least least.
func (b *burstSearch) consider(a *anchor, flips vec, least float32) {
	b.work += 10
	if odds := b.evidence - b.ln.costAt(a, flips); odds >= least {
		b.ln.flip(b.draft(), a, flips)
		b.offer(odds)
	}
}
