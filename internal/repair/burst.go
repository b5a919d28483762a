package repair

import (
	"math/bits"
	"slices"
)

const (
	// maxUnknowns is how many swaps a row can name, beside the prefix bits.
	maxUnknowns = 120
	// maxFree bounds the solutions listed for one system to 2^maxFree.
	maxFree = 11
)

// swapsOnly offers the choices of swaps that explain the view's base. This is
// splicing at any boundary, with each choice one unknown and not a doubling.
// It reports false if there are too many choices for the equations.
func (s *swapSearch) swapsOnly(cut cut, least float32) bool {
	spare := s.reach() - len(s.unknownPrefix)
	if s.done() || !s.findSwaps(s.bitLine, cut, int(float32(spare)-least)) {
		return false
	}
	s.offerSolutions(s.bitLine, nil, 0, s.swaps, float32(spare-len(s.swaps)))
	return true
}

// Costs of where a burst lies that no copy got right.
const (
	overlapCost  = 5  // where the copies disagree: their bursts overlap
	agreeingCost = 10 // anywhere else: they agree on a wrong value
)

// mostSwaps is how many swaps leave equations enough for a burst as well.
func (c *code) mostSwaps() int { return c.reach() * 2 / 3 }

// swapsAndBurst offers what swaps explain together with one burst that no copy
// has right. A swap is cut in two at the burst, because bursts in two copies
// that overlap show as one run of disagreement, with a different copy right on
// each side. With overlapsOnly, the burst starts where the copies disagree.
func (s *swapSearch) swapsAndBurst(least float32, overlapsOnly bool) {
	for _, ln := range s.view.lines {
		if s.done() {
			return
		}
		if !s.common(s.priors.cost(ln.kinds)) || !s.findSwaps(ln, byRun, s.mostSwaps()) {
			continue
		}
		for i := 0; i < len(ln.anchors) && !s.done(); i++ {
			a := &ln.anchors[i]
			swaps, inside := s.cutSwaps(a)
			spare := s.reach() - len(swaps) - len(s.unknownPrefix) - agreeingCost
			if inside {
				spare += agreeingCost - overlapCost
			}
			limit := min(a.size, spare-int(least))
			s.work += 10 + len(swaps)
			if limit > 0 && len(swaps) <= maxUnknowns && (inside || !overlapsOnly) {
				s.offerSolutions(ln, a, limit, swaps, float32(spare))
			}
		}
	}
}

// cutSwaps returns the swaps, cut at the anchor, and whether any lies there.
func (s *swapSearch) cutSwaps(a *anchor) (swaps []swap, inside bool) {
	swaps = s.cutAtAnchor[:0]
	for _, w := range s.swaps {
		if int(s.differs[w.from]) < a.next && int(s.differs[w.to-1]) >= a.from {
			inside = true
			if n, _ := slices.BinarySearch(s.differs[w.from:w.to], uint16(a.from)); n > 0 {
				swaps = append(swaps, swap{w.from, w.from + n})
				w.from += n
			}
		}
		swaps = append(swaps, w)
	}
	s.cutAtAnchor = swaps
	return swaps, inside
}

// offerSolutions offers every way to explain the view's syndrome by some of the
// swaps and a burst in the first limit positions of a. With a nil anchor there is
// no burst. Each position that the burst reaches takes a bit off the odds.
func (s *swapSearch) offerSolutions(ln *line, a *anchor, limit int, swaps []swap, odds float32) {
	s.unknowns = s.unknowns[:0]
	for _, w := range swaps {
		s.unknowns = append(s.unknowns, s.sumOf(w))
	}
	r, ok := s.eliminate(a, limit, s.unknowns)
	if !ok {
		return
	}
	for i := 0; a != nil && i < len(a.steps); i++ {
		if int(a.steps[i].end) <= limit {
			s.free = append(s.free, row{value: a.steps[i].flips})
		}
	}
	free := s.free[:min(len(s.free), maxFree)]
	// Most solutions keep the base's address, and can be dismissed by their counter
	// before they are built.
	counters, moving := s.view.counters, vec{}
	if counters != nil && (!counters.listed() || a != nil && a.from < ln.addressEnd) {
		counters = nil
	}
	var counter uint8
	var changes [maxFree]uint8
	if counters != nil {
		for i, w := range swaps {
			if int(s.differs[w.from]) < ln.addressEnd {
				moving = moving.Xor(unit(i))
			}
		}
		counter = s.view.counter ^ s.counterChange(ln, a, r, swaps)
		for i, step := range free {
			changes[i] = s.counterChange(ln, a, step, swaps)
		}
	}
	s.work += 40*len(free) + 6<<len(free)
	// In Gray code order, each solution is one step from the last.
	for n := uint(1); ; n++ {
		if odds := odds - float32(length(r.value)); counters == nil || odds >= likelyOdds || !r.of.And(moving).IsZero() ||
			odds+counters.gain(&s.priors, counter) >= s.least {
			s.offerSolution(ln, a, r, swaps, odds)
		}
		if n == 1<<len(free) || s.done() {
			return
		}
		step := bits.TrailingZeros(n)
		r, counter = r.xor(free[step]), counter^changes[step]
	}
}

// counterChange returns what a row's burst and swaps do to the frame's counter.
func (s *swapSearch) counterChange(ln *line, a *anchor, r row, swaps []swap) (change uint8) {
	if a != nil {
		change = ln.step(a, r.value).counter
	}
	for i := range ones(r.of) {
		change ^= s.counterSums[swaps[i].from] ^ s.counterSums[swaps[i].to]
	}
	return change
}

// eliminate returns one of the solutions, and leaves in s.free the steps that
// lead to the others, apart from a's own. A row's value is the burst, and it names the swaps.
func (s *search) eliminate(a *anchor, limit int, swaps []vec) (row, bool) {
	solve := func(v vec) vec {
		if a == nil {
			return v
		}
		return a.solve(v)
	}
	s.free = s.free[:0]
	r := row{value: solve(s.view.syndrome)}
	n := len(swaps) + len(s.unknownPrefix)
	s.work += (n+1)*s.solveWork() + 2*n*n
	if n > 0 {
		s.basis.reset()
		add := func(v, of vec) {
			if r, kept := s.basis.add(row{solve(v), of}, limit); !kept && r != (row{}) {
				s.free = append(s.free, r)
			}
		}
		for _, v := range s.unknownPrefix {
			add(v, vec{})
		}
		for i, sum := range swaps {
			add(sum, unit(i))
		}
		r = s.basis.reduce(r)
	}
	return r, length(r.value) <= limit
}

func (s *swapSearch) offerSolution(ln *line, a *anchor, r row, swaps []swap, odds float32) {
	p := s.draft()
	ln.flip(p, a, r.value)
	for i := range ones(r.of) {
		for _, pos := range s.differs[swaps[i].from:swaps[i].to] {
			p.flip(int(ln.bit[pos]))
		}
	}
	s.offer(odds)
}
