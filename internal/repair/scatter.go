package repair

import (
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// scatterSearch looks for single bits that were flipped.
type scatterSearch struct {
	*search
	guessed []int

	// These are for locatedBits.
	blind        linearHash
	blindColumns [8 * frame.MaxSize]uint32
	extras       []extra
	extraSlots   [locatedSlots]uint16
}

// scatterCosts returns, for each n, the cost of n flipped bits anywhere in a
// frame, without the prior.
func scatterCosts(frameBits int) []float32 {
	const eachMore = 0.4
	costs := []float32{0}
	for n := 1; n <= frameBits; n++ {
		costs = append(costs, costs[n-1]+eachMore+log2(float64(frameBits-n+1)/float64(n)))
	}
	return costs
}

// scattered looks for a few flipped bits, or for more if such damage is common.
func (s *scatterSearch) scattered(few, more int, least float32) {
	if s.common(s.priors.costs[scatteredBits]) {
		few = more
	}
	s.fewBits(few, least)
}

// fewBits offers the sets of up to n flipped bits, n being at most 4, that explain
// the view's base. It guesses all but two, and looks those up.
func (s *scatterSearch) fewBits(n int, least float32) {
	marked := s.view.marks.Count()
	if marked > n || s.scatterOdds(n) < least || s.done() {
		return
	}
	s.guessed = s.guessed[:0]
	h := s.hash.of(s.view.syndrome)
	s.lastTwo(h, least)
	for guesses := max(1, marked-2); guesses <= n-2; guesses++ {
		// With one-bit checks, the marks give the parity of the number of flips.
		if s.spec.ChunkCheckBits != 1 || (guesses+marked)%2 == 0 {
			s.guessBit(s.view.syndrome, h, guesses, 0, least)
		}
	}
}

// guessBit guesses n more of the bits that explain a syndrome with hash h. The
// first marked chunk must hold one, so only that is searched. Within a chunk,
// guesses go upwards from the bit from, so that no set is guessed twice.
func (s *scatterSearch) guessBit(syndrome vec, h uint32, n, from int, least float32) {
	to := s.bits
	if marks := s.marks(syndrome); marks != 0 {
		first, end := s.layout.Chunk(bits.TrailingZeros16(uint16(marks)))
		to = 8 * end
		if from < 8*first || from >= to {
			from = 8 * first
		}
	}
	s.work += 20 + 2*(to-from)
	depth := len(s.guessed)
	for i, column := range s.hashes[from:to] {
		if n == 1 && !s.pairs.mayHold(h^column) {
			continue
		}
		if s.done() {
			break
		}
		bit := from + i
		s.guessed = append(s.guessed[:depth], bit)
		if n == 1 {
			s.lastTwo(h^column, least)
		} else {
			s.guessBit(syndrome.Xor(s.columns[bit]), h^column, n-1, bit+1, least)
		}
	}
	s.guessed = s.guessed[:depth]
}

// lastTwo looks up the one or two bits that complete the guessed ones.
func (s *scatterSearch) lastTwo(h uint32, least float32) {
	if !s.pairs.mayHold(h) {
		return
	}
	s.work += 80
	for a, b := range s.pairs.find(h) {
		p := s.draft()
		p.flip(a)
		if b != a {
			p.flip(b)
		}
		for _, bit := range s.guessed {
			p.flip(bit)
		}
		if s.passes(p) {
			s.offerScattered(p, least)
		}
	}
}

func (s *scatterSearch) scatterOdds(n int) float32 {
	return s.view.evidence - s.priors.costs[scatteredBits] - s.scatterCosts[n]
}

func (s *scatterSearch) offerScattered(draft *pattern, least float32) {
	if odds := s.scatterOdds(s.distance(draft, &s.view.base)); odds >= least {
		s.offer(odds)
	}
}

// indexPairs indexes every one or two flipped bits, as the two bits, which are
// the same for a single one.
func (c *code) indexPairs() index {
	x := newIndex(c.bits * (c.bits + 1) / 2)
	for a, h := range c.hashes {
		x.add(h, a, a)
		for b, other := range c.hashes[:a] {
			x.add(h^other, a, b)
		}
	}
	return x
}
