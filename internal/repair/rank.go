package repair

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// maxOffers bounds the solutions that one search collects before ranking them.
const maxOffers = 384

// Odds are in bits: how much likelier a solution is to be what was sent than to
// pass the checks by chance.
const (
	sureOdds   = 9 // the search stops
	likelyOdds = 2 // the candidate is Likely
	// firmOdds makes it Firm. Each bit less would have twice as many wrong ones wait for keys that never come.
	firmOdds = 6
	// certainOdds makes it Sure. A wrong one then takes thousands of trials.
	certainOdds = 21
	// strayCounterCost is that of a counter far from any that is expected.
	strayCounterCost = 5
)

// An offer is a solution of the equations.
type offer struct {
	slot int // of its frame, in search.offered
	// odds are those of its damage, and worth adds what the registry says.
	odds, worth float32
	// cost is that of the damage to all the copies, if this was sent.
	cost  float32
	given bool // by Quick, so Full leaves it out
}

// draft returns the view's base, to be flipped into the next offer.
func (s *search) draft() *pattern {
	p := &s.offered[len(s.offers)]
	copy(p[:s.words], s.view.base[:])
	return p
}

// passes reports whether a draft satisfies every known equation. A draft from
// an index may not, since its hash leaves out the prefix.
func (s *search) passes(draft *pattern) bool {
	s.work += 100
	return s.syndromeOf(draft).And(s.known).IsZero()
}

// offer adds the draft to the solutions, if it is worth a trial. One that is
// likely always is: its meter may be new, or have skipped many counters.
func (s *search) offer(odds float32) {
	slot := len(s.offers)
	s.work += 60
	worth := s.worth(s.bytesOf(&s.offered[slot]), odds)
	if odds >= likelyOdds {
		worth = max(worth, odds-strayCounterCost)
	} else if worth < s.least {
		return
	}
	var hash uint64
	for _, w := range s.offered[slot][:s.words] {
		hi, lo := bits.Mul64(hash^w, 0x9e3779b97f4a7c15)
		hash = hi ^ lo
	}
	s.work += 80 + slot/3
	if at := slices.Index(s.offerHashes, hash); at >= 0 {
		slot = at
		o := &s.offers[at]
		o.odds, o.worth = max(o.odds, odds), max(o.worth, worth)
	} else if slot < maxOffers {
		s.offerHashes = append(s.offerHashes, hash)
		s.offers = append(s.offers, offer{slot: slot, odds: odds, worth: worth})
		if len(s.copies) > 1 {
			s.work += 200 * len(s.copies) // for ranking it
		}
	} else {
		return
	}
	if !s.offers[slot].given {
		s.sure, s.likely = s.sure || worth >= sureOdds, s.likely || odds >= likelyOdds
	}
}

// best returns up to n of the offers not given yet, likeliest first, and notes
// them as given.
func (s *search) best(n int) []offer {
	s.ranked = s.ranked[:0]
	for _, o := range s.offers {
		if !o.given {
			s.ranked = append(s.ranked, o)
		}
	}
	// The more expensive ranking, by all the copies, is for when some must be left out.
	if len(s.copies) > 1 && len(s.ranked) > n {
		for i := range s.ranked {
			o := &s.ranked[i]
			o.cost = s.damageCost(&s.offered[o.slot]) - (o.worth - o.odds)
		}
	}
	slices.SortFunc(s.ranked, func(a, b offer) int {
		if a.cost != b.cost && max(a.odds, b.odds) < likelyOdds {
			return cmp.Compare(a.cost, b.cost)
		}
		return cmp.Or(cmp.Compare(b.worth, a.worth), a.slot-b.slot)
	})
	s.ranked = s.ranked[:min(n, len(s.ranked))]
	if s.plan == &plans[Quick] && s.likely { // the unlikely candidates can wait for Full
		s.ranked = slices.DeleteFunc(s.ranked, func(o offer) bool { return o.worth < 0 && o.odds < likelyOdds })
	}
	for _, o := range s.ranked {
		s.offers[o.slot].given = true
	}
	return s.ranked
}

// damageCost returns the cost of the copies' damage if sent is what was sent,
// each copy by the kind of damage that explains it best.
func (s *search) damageCost(sent *pattern) (total float32) {
	for i := range s.copies {
		total += s.copyCost(i, sent)
	}
	return total
}

func (s *search) copyCost(i int, sent *pattern) float32 {
	if s.same(sent, &s.heard[i]) {
		return 0
	}
	least := float32(math.MaxFloat32)
	s.eachCost(i, sent, s.plan.rarest, func(kinds []kind, cost float32) { least = min(least, cost+s.priors.cost(kinds)) })
	return least
}

// eachCost gives the cost of a copy's damage under each kind that is not
// too rare, without its prior.
func (s *search) eachCost(i int, sent *pattern, rarest float32, visit func([]kind, float32)) {
	visit(scattered, s.scatterCosts[s.distance(sent, &s.heard[i])])
	onLine := func(ln *line) {
		headed := ln.kinds[0] == headedSymbols
		if s.priors.cost(ln.kinds) > rarest && (!headed || min(s.priors.costs[loneSymbols], s.priors.costs[longSymbols]) > rarest) {
			return
		}
		var positions pattern
		s.project(&positions, ln, sent, &s.heard[i])
		if visit(ln.kinds, ln.cost(positions[:s.words])); headed {
			wrong := ln.wrongSymbols(positions[:s.words])
			visit(lone, ln.loneCost(wrong))
			visit(long, ln.longCost(wrong))
		}
	}
	for _, ln := range s.linesAt(s.copies[i].SF) {
		onLine(ln)
	}
	onLine(s.tailLine)
}

var scattered, lone, long = []kind{scatteredBits}, []kind{loneSymbols}, []kind{longSymbols}
