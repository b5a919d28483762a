package repair

import "fernmoor.example/reweave/frame"

// Noise reports whether a copy that is not intact is so unlike the fleet's
// frames that a search on it alone would be wasted. Given the whole prefix, it
// dismisses three foreign frames in four for lean, and seven in eight for strong.
//
// The test is the prefix bits at the frame's end, so the few real copies that
// fail it nearly all have a sound NwkAddr. Let them join a group there.
func (s *Solver) Noise(l *frame.Layout, c Copy, hints Hints) bool {
	c.Counters = (Counters{})
	if !s.begin(l, []Copy{c}, hints) {
		return true
	}
	return s.search.noise()
}

func (s *planner) noise() bool {
	// Two bursts mark at most this many of strong's chunks, as a rule.
	const burstMarks = 4
	// A burst that hit the prefix starts within this many bits of the end.
	const tailBits = 48

	s.viewCopy(0)
	unfolded := s.prefixField(1<<frame.PrefixBits - 1<<s.spec.FoldedAddrBits).And(s.known)
	switch marked := s.view.marks.Count(); {
	case unfolded.IsZero():
		return s.roomy() && marked >= s.spec.Chunks-1
	case s.view.syndrome.And(unfolded).IsZero():
		return false
	case s.roomy():
		return marked > burstMarks
	}
	s.plan, s.limit, s.least, s.leastBlind = &plans[Quick], quickWork, blindWorth, blindWorth
	s.mostOffers = 1
	s.burst.oneBurstFrom(s.bits - tailBits)
	s.scatter.fewBits(2, blindWorth-blindGain)
	return len(s.offers) == 0
}

// PassesByItsPrefix reports whether Noise is false for the usual reason, in a tenth of its time.
func PassesByItsPrefix(l *frame.Layout, data []byte, hints Hints) bool {
	return hints.AddrMask>>(prefixShift+l.Spec().FoldedAddrBits) != 0 && ShowsPrefix(l, data, hints)
}

// ShowsPrefix reports whether a damaged frame ends as the fleet's do in some layout. It needs no tables.
func ShowsPrefix(l *frame.Layout, data []byte, hints Hints) bool {
	return ((l.Addr(data)^hints.AddrBits)&hints.AddrMask)>>(prefixShift+l.Spec().FoldedAddrBits) == 0
}
