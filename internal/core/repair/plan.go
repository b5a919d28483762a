package repair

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

// glance is the start of quick: it only chooses among the copies' own bits.
func (s *search) glance() (least float32) {
	least = s.follow(Quick, quickWork)
	s.splice(quickSplices)
	if len(s.copies) > 1 && !s.done() {
		s.viewGroup()
		s.allSwaps(-2)
	}
	return least
}

func (s *search) quick() {
	least := s.glance()
	if len(s.copies) > 1 && !s.done() {
		s.within(quickWork*2/3, func() { s.swapsAndBurst(0, false) })
		if !s.likely {
			s.within(quickWork/2, func() { s.swapsAndBurst(least, true) })
		}
	}
	s.alone(2, func() {
		s.oneBurst()
		s.scattered(2, 3, least)
		if !s.roomy() && s.common(s.priors.either) {
			s.twoCells(least)
		}
	})
}

func (s *search) full(effort Effort) {
	work := fullWork
	if !s.roomy() {
		work = tightWork
	}
	least := s.follow(effort, work)
	if len(s.copies) > 1 {
		// Unlikely candidates on one copy seldom fit the others, so they go last.
		s.least, least = groupWorth, groupWorth-usualGain
		if tangled := s.fullGroup(least); tangled {
			s.alone(4, s.oneBurst) // some copy may be of another frame, or wrecked
			return
		}
	}
	s.alone(4, s.oneBurst)
	if s.roomy() {
		s.alone(2, func() { s.twoBursts(likelyPasses, least) })
		s.alone(2, func() {
			if s.common(s.priors.costs[scatteredBits]) {
				s.within(fullWork/3, func() { s.locatedBits(least) })
			}
			s.within(fullWork/12, func() { s.scattered(3, 4, least) })
		})
		s.alone(2, func() { s.twoBursts(otherPasses, least) })
	} else {
		s.alone(2, func() {
			s.twoCells(least)
			s.scattered(3, 4, least)
		})
		s.apart(runsWork, func() { s.alone(2, s.twoRuns) })
	}
	s.deepGroup()
}

// scattered looks for a few flipped bits, or for more if such damage is common.
func (s *search) scattered(few, more int, least float32) {
	if s.common(s.priors.costs[scatteredBits]) {
		few = more
	}
	s.fewBits(few, least)
}

// fullGroup goes deeper by stages, so that a flood of unlikely candidates at one place
// cannot use up the work before a good solution at another is reached.
//
// It reports whether three or more copies disagree in so many places, with no
// majority, that no other view of them will help.
func (s *search) fullGroup(least float32) (tangled bool) {
	const firstOdds = -3
	s.splice(fullSplices)
	s.viewGroup()
	s.allSwaps(least / 2)
	if len(s.copies) > 2 && !s.done() && !s.findSwaps(s.bitLine, byRun, s.mostSwaps()) {
		return true
	}
	s.swapsAndBurst(firstOdds, false)
	if len(s.copies) > 2 && !s.done() {
		s.viewCopies(s.vote())
		s.fewBits(3, firstOdds)
		s.allSwaps(firstOdds)
		s.oneBurst()
		s.swapsAndBurst(firstOdds, false)
		s.viewAgreement(1)
		s.allSwaps(firstOdds)
		s.swapsAndBurst(firstOdds, false)
	}
	return false
}

// deepGroup lists a group's least likely candidates.
func (s *search) deepGroup() {
	if len(s.copies) > 1 && !s.done() && !s.likely {
		s.least = s.plan.group
		s.viewGroup()
		s.swapsAndBurst(s.least+1, true)
		s.oneBurst()
		s.swapsAndBurst(s.least+2, false)
		s.swapsAndBurst(s.least-usualGain, true)
	}
}

// viewGroup looks at all the copies in the way most likely to work.
func (s *search) viewGroup() {
	if len(s.copies) == 2 {
		s.viewCopies(&s.heard[0])
	} else {
		s.viewAgreement(0)
	}
}

func (s *search) allSwaps(least float32) {
	for _, cut := range [...]cut{byRun, byByte, byBit} {
		if !s.swapsOnly(cut, least) {
			return // a finer cut has more swaps still
		}
	}
}

// alone runs a step on each of the best n copies by itself.
func (s *search) alone(n int, step func()) {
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
