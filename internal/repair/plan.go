package repair

import "fernmoor.example/reweave/internal/repair/gauss"

// This file says which searches each effort runs, in what order, and how far.

// Work is counted in units of one to two nanoseconds of a server core.
const (
	quickWork = 14_000
	fullWork  = 160_000
	// tightWork is Full's limit for a frame with few equations. There the
	// equations run out long before the time does.
	tightWork = 70_000
	// burstWork is the limit for one burst in one copy. Only Deep comes near it.
	burstWork = 200_000
	// runsWork is the limit for two runs.
	runsWork = 400_000
)

// A plan sets how far an effort goes. Each bit less of worth doubles the wrong
// candidates, and with them the tag trials.
type plan struct {
	candidates int
	lone       float32 // the least worth of a candidate from one copy
	group      float32 // and from several, whose odds are rougher
	// The highest cost of a kind of damage that gets the expensive steps, and of a
	// line that is searched at all.
	rarest, rarestLine float32
}

var plans = [...]plan{
	Quick: {candidates: 12, lone: -5, group: -3, rarest: 3, rarestLine: 5},
	Full:  {candidates: 96, lone: -8.5, group: -7, rarest: 5.5, rarestLine: maxCost},
	Deep:  {candidates: MaxCandidates, lone: -11, group: -10, rarest: 5.5, rarestLine: maxCost},
}

// groupWorth is the least worth of a candidate from Full's first stage on a group.
const groupWorth = -4

// usualGain is about what the registry adds to a solution that it lets pass.
const usualGain = 3

// follow starts an effort, and returns the least odds that its steps should offer.
func (s *search) follow(effort Effort, work int) (least float32) {
	p := &plans[effort]
	s.plan, s.least, s.limit, s.sure, s.likely = p, p.lone, s.work+work, false, false
	if len(s.copies) > 1 {
		s.least = p.group
	}
	s.leastBlind = blindWorth
	if effort != Quick && !s.sparing {
		s.leastBlind = deepBlindWorth
		if s.layout.CheckBytes() > 0 && len(s.copies) == 1 {
			s.least-- // check bytes leave fewer wrong solutions, so this takes no more trials than lean does
		}
	}
	return s.least - usualGain
}

// A planner runs the steps of a search. Each kind of step has its own scratch space.
type planner struct {
	search
	splicer  splicer
	majority majority
	swaps    swapSearch
	burst    burstSearch
	bursts   twoBurstSearch
	pairs    pairSearch
	scatter  scatterSearch
}

func newPlanner() *planner {
	p := new(planner)
	s := &p.search
	p.pairs.system = new(gauss.Columns)
	p.majority.search, p.swaps.search, p.burst.search, p.bursts.search, p.pairs.search, p.scatter.search = s, s, s, s, s, s
	return p
}

// splice offers the combinations of unmarked chunks that pass the checksum.
func (s *planner) splice(limit int) {
	s.work += s.splicer.run(s.layout, s.copies, limit, func(data []byte, tried int) bool {
		draft := &s.offered[len(s.offers)]
		draft.load(data)
		if s.passes(draft) {
			s.offer(float32(s.global-len(s.unknownPrefix)) - log2(float64(tried)))
		}
		return !s.done()
	})
}

// glance is the start of quick: it only chooses among the copies' own bits.
func (s *planner) glance() (least float32) {
	least = s.follow(Quick, quickWork)
	s.splice(quickSplices)
	if len(s.copies) > 1 && !s.done() {
		s.majority.viewGroup()
		s.swaps.allSwaps(-2)
	}
	return least
}

func (s *planner) quick() {
	least := s.glance()
	if len(s.copies) > 1 && !s.done() {
		s.within(quickWork*2/3, func() { s.swaps.swapsAndBurst(0, false) })
		if !s.likely {
			s.within(quickWork/2, func() { s.swaps.swapsAndBurst(least, true) })
		}
	}
	s.alone(2, func() {
		s.burst.oneBurst()
		s.scatter.scattered(2, 3, least)
		if !s.roomy() && s.common(s.priors.either) {
			s.pairs.twoCells(least)
		}
	})
}

func (s *planner) full(effort Effort) {
	work := fullWork
	if !s.roomy() {
		work = tightWork
	}
	least := s.follow(effort, work)
	if len(s.copies) > 1 {
		// Unlikely candidates on one copy seldom fit the others, so they go last.
		s.least, least = groupWorth, groupWorth-usualGain
		if tangled := s.fullGroup(least); tangled {
			s.alone(4, s.burst.oneBurst) // some copy may be of another frame, or wrecked
			return
		}
	}
	s.alone(4, s.burst.oneBurst)
	if s.roomy() {
		s.alone(2, func() { s.bursts.twoBursts(likelyPasses, least) })
		s.alone(2, func() {
			if s.common(s.priors.costs[scatteredBits]) {
				s.within(fullWork/3, func() { s.scatter.locatedBits(least) })
			}
			s.within(fullWork/12, func() { s.scatter.scattered(3, 4, least) })
		})
		s.alone(2, func() { s.bursts.twoBursts(otherPasses, least) })
	} else {
		s.alone(2, func() {
			s.pairs.twoCells(least)
			s.scatter.scattered(3, 4, least)
		})
		s.apart(runsWork, func() { s.alone(2, s.pairs.twoRuns) })
		if len(s.copies) == 1 {
			s.apart(runsWork, func() { s.alone(1, s.pairs.threeCells) })
		}
	}
	s.deepGroup()
}

// fullGroup goes deeper by stages, so that a flood of unlikely candidates at one place
// cannot use up the work before a good solution at another is reached.
//
// It reports whether three or more copies disagree in so many places, with no
// majority, that no other view of them will help.
func (s *planner) fullGroup(least float32) (tangled bool) {
	const firstOdds = -3
	s.splice(fullSplices)
	s.majority.viewGroup()
	s.swaps.allSwaps(least / 2)
	if len(s.copies) > 2 && !s.done() && !s.swaps.findSwaps(s.bitLine, byRun, s.mostSwaps()) {
		return true
	}
	s.swaps.swapsAndBurst(firstOdds, false)
	if len(s.copies) > 2 && !s.done() {
		s.viewCopies(s.majority.vote())
		s.scatter.fewBits(3, firstOdds)
		s.swaps.allSwaps(firstOdds)
		s.burst.oneBurst()
		s.swaps.swapsAndBurst(firstOdds, false)
		s.majority.viewAgreement(1)
		s.swaps.allSwaps(firstOdds)
		s.swaps.swapsAndBurst(firstOdds, false)
	}
	return false
}

// deepGroup lists a group's least likely candidates.
func (s *planner) deepGroup() {
	if len(s.copies) > 1 && !s.done() && !s.likely {
		s.least = s.plan.group
		s.majority.viewGroup()
		s.swaps.swapsAndBurst(s.least+1, true)
		s.burst.oneBurst()
		s.swaps.swapsAndBurst(s.least+2, false)
		s.swaps.swapsAndBurst(s.least-usualGain, true)
	}
}

// alone runs a step on each of the best n copies by itself.
func (s *planner) alone(n int, step func()) {
	for i := 0; i < min(n, len(s.copies)) && !s.done(); i++ {
		s.viewCopy(i)
		step()
	}
}

// within runs a step with at most so much of the work that is left.
func (s *search) within(work int, step func()) {
	limit := s.limit
	s.limit = min(limit, s.work+work)
	step()
	s.limit = limit
}

// apart runs a step with an allowance of its own.
func (s *search) apart(work int, step func()) {
	left := s.limit - s.work
	s.limit = s.work + work
	step()
	s.limit = s.work + left
}
