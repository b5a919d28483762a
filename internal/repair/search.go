package repair

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/frame"
)

// search is what all the steps of one call to Candidates share: the copies, the view, the offers and the work that is left.
type search struct {
	*code
	copies []Copy // best first
	heard  [MaxCopies]pattern
	shown  [MaxCopies]frame.NwkAddr

	priors    priors
	sparing   bool    // see Hints
	movedGain float32 // for a solution at an address of which nothing is known

	prefix        vec   // the hinted prefix, as equations' values
	known         vec   // the equations whose values are known
	unknownPrefix []vec // the others

	plan        *plan
	least       float32 // the least worth of an offer
	leastBlind  float32 // and of one whose counter cannot be judged here
	work, limit int
	worked      int  // in all earlier searches
	likely      bool // a new offer is Likely
	sure        bool // an offer is so likely that looking further is wasted
	mostOffers  int

	view    view
	basis   basis
	free    []row // see eliminate
	scratch [8 * len(pattern{})]byte

	offers, ranked []offer
	offerHashes    []uint64
	offered        [maxOffers + 1]pattern
}

func (s *search) done() bool { return s.sure || s.work >= s.limit || len(s.offers) >= s.mostOffers }

// common reports whether a kind of damage with this prior gets the expensive steps.
func (s *search) common(prior float32) bool { return prior <= s.plan.rarest }

// start takes the usable copies, and reports whether there are any.
func (s *search) start(c *code, copies []Copy, hints Hints) bool {
	s.code, s.copies, s.offers, s.offerHashes = c, s.copies[:0], s.offers[:0], s.offerHashes[:0]
	s.worked, s.work, s.sure, s.movedGain = s.worked+s.work, 0, false, blindGain
	s.priors.set(hints.DamagePrior)
	s.sparing, s.mostOffers = hints.Sparing, maxOffers
	for _, one := range copies {
		if len(one.Frame) == c.layout.Size() && len(s.copies) < MaxCopies {
			s.copies = append(s.copies, one)
		}
	}
	slices.SortStableFunc(s.copies, func(a, b Copy) int {
		return cmp.Or(a.Marks.Count()-b.Marks.Count(), cmp.Compare(b.SNR, a.SNR), cmp.Compare(b.RSSI, a.RSSI))
	})
	// The same bytes twice are most often one reception reported twice, which
	// must not outvote another.
	distinct := s.copies[:0]
	for _, one := range s.copies {
		if !slices.ContainsFunc(distinct, func(o Copy) bool { return slices.Equal(o.Frame, one.Frame) }) {
			s.heard[len(distinct)].load(one.Frame)
			s.shown[len(distinct)] = c.layout.NwkAddr(one.Frame)
			if one.Counters.meters > 0 {
				// The address is in doubt as far as its meters are.
				s.movedGain = min(s.movedGain, movedGain+one.Counters.least())
			}
			distinct = append(distinct, one)
		}
	}
	s.copies = distinct

	s.assume(hints.AddrMask, hints.AddrBits)
	return len(s.copies) > 0
}
