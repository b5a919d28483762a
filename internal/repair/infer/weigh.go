package infer

import (
	"math"
	"math/bits"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/gauss"
)

// This file is a glimpse's second try. It is the decoder's first solve with all that is dear left out: it goes by
// history's cheap guess, supposes bursts of bits, and reckons in logs of odds, as integers of perBit to a bit.

const perBit = 16

func inUnits(odds float64) int16 { return int16(math.Round(perBit * math.Log2(odds))) }

// An oddsTable is a function of the odds of a burst.
type oddsTable [2048]int16

// evenOdds is the place of 0 in an oddsTable. It leaves room for two address bits that differ.
const evenOdds = 512

func tabulate(f func(odds float64) float64) *oddsTable {
	var t oddsTable
	for i := range t {
		t[i] = inUnits(f(math.Exp2(float64(i-evenOdds) / perBit)))
	}
	return &t
}

func (t *oddsTable) of(odds int) int { return int(t[uint(odds+evenOdds)%uint(len(t))]) }

// The chain of bitBursts is followed two bits at a step, as in a frame of the usual size.
var (
	enterPair, stayPair = bitBursts.bursts / (4 * 57), 1 - 2/bitBursts.length
	firstOdds           = int(inUnits(bitBursts.before))
	// forward gives the odds of the next pair, backward what a pair says of the one before, and trust the odds that its bits were heard right.
	forward  = tabulate(func(x float64) float64 { return (enterPair + x*stayPair) / (1 - enterPair + x*(1-stayPair)) })
	backward = tabulate(func(x float64) float64 { return (1 - stayPair + x*stayPair) / (1 - enterPair + x*enterPair) })
	trust    = tabulate(func(x float64) float64 { return 1 + 2/x })
)

const (
	// A wrong solution's score is likelyScore at most once in 1,000 glimpses. Those below leastScore are seldom right.
	likelyScore, leastScore = 8, -4
	glimpseSpares           = 32
	// dearestFlip caps a move's part in a score, since a burst that nothing shows takes several that each seem unlikely.
	dearestFlip = 3 * stepsPerBit
)

// mendWeighed mends the copies that mendShown has compared.
func (g *Glimpser) mendWeighed(m *Match) repair.Candidate {
	for i := range g.used {
		g.locate(&g.copies[i])
	}
	g.weigh()
	g.rebuilt = g.best.appendBytes(g.rebuilt[:0], m.Layout.Size())
	g.system.target = g.syndrome(g.rebuilt, m.Addr, m.FCnt)
	found, score := g.solve()
	if score < leastScore {
		return repair.Candidate{}
	}
	var flips bitset
	g.system.apply(&flips, g.words, found)
	for w := range g.words {
		g.best[w] ^= flips[w]
	}
	g.rebuilt = g.best.appendBytes(g.rebuilt[:0], m.Layout.Size())
	return repair.Candidate{Frame: g.rebuilt, Likely: score >= likelyScore}
}

// locate runs the forward-backward algorithm on a copy. The two passes go side by side, since each step waits for its last.
func (g *Glimpser) locate(c *located) {
	var space [4 * frame.MaxSize]int16
	says := space[:copy(space[:], g.quiet)]
	for w := range g.words {
		for shown := c.differs[w] & g.told[w]; shown != 0; shown &= shown - 1 {
			at := 64*w + bits.TrailingZeros64(shown)
			says[at/2] += g.shows[at]
		}
	}
	c.odds = resize(c.odds, len(says))
	odds := c.odds[:len(says)]
	clear(odds)
	before, after := firstOdds, 0
	for k := range says {
		j := len(says) - 1 - k
		before += int(says[k])
		odds[k] += int16(before)
		odds[j] += int16(after)
		before, after = forward.of(before), backward.of(after+int(says[j]))
	}
}

// weigh settles on the likelier value of each bit, and lists the doubtful ones as moves.
func (g *Glimpser) weigh() {
	// Several copies make the odds wider than a move's cost can hold.
	s, narrowed := &g.system, bits.Len(uint(g.used-1))&3
	s.unsorted = resize(s.unsorted, g.bits)
	n := 0
	for w := range g.words {
		doubtful := ^g.fixed[w]
		for i := range g.used {
			doubtful |= g.copies[i].differs[w] & g.firm[w]
		}
		if rest := g.bits - 64*w; rest < 64 {
			doubtful &= 1<<rest - 1
		}
		var right [64]int32 // the odds that the guess is, for each doubtful bit in turn
		for i := range g.used {
			g.hear(&right, &g.copies[i], w, doubtful)
		}
		best, unsorted, weights := g.guess[w], s.unsorted[n:], g.weights[64*w:]
		n += bits.OnesCount64(doubtful)
		for k := 0; doubtful != 0; k, doubtful = k+1, doubtful&(doubtful-1) {
			bit := bits.TrailingZeros64(doubtful)
			odds := int(right[k&63]) + int(weights[bit])
			best ^= doubtful & -doubtful & uint64(odds>>63)
			unsorted[k] = move{at: uint16(64*w + bit), cost: uint8(min(uint(odds^odds>>63)/(perBit/stepsPerBit)>>narrowed, costLimit-1))}
		}
		g.best[w] = best
	}
	s.order(s.unsorted[:n])
	s.moves = s.moves[:min(len(s.moves), g.equations+glimpseSpares)]
	for i, m := range s.moves {
		s.moves[i].cost = uint8(min(int(m.cost)<<narrowed, dearestFlip))
	}
}

// hear adds what a copy says of some bits of a word.
func (g *Glimpser) hear(right *[64]int32, c *located, w int, some uint64) {
	differing, odds, shows, trust := c.differs[w], c.odds[32*w:], g.shows[64*w:], trust
	for k := 0; some != 0; k, some = k+1, some&(some-1) {
		bit := uint(bits.TrailingZeros64(some))
		differs := -int(differing >> (bit & 63) & 1)
		heard := trust.of(int(odds[bit/2]) - int(shows[bit])&differs) // what the bit says itself must not count twice
		right[k&63] += int32(heard ^ differs - differs)
	}
}

// gains has, for a move's cost in half bits, how much likelier than by chance it is that the move is not needed.
var gains = func() (gains [16]int) {
	for cost := range gains {
		gains[cost] = int(perBit * log2(2/(1+exp2(-float32(cost)/2))))
	}
	return gains
}()

// solve returns the best solution that uses one spare at most. Its score is how much likelier its moves are than a
// wrong solution's, which are random, in half bits.
func (g *Glimpser) solve() (best choice, score int) {
	s := &g.system
	first, ok := s.eliminate(g.code, glimpseSpares)
	if !ok {
		return best, math.MinInt
	}
	gain := 0
	for i, m := range s.moves {
		gain += gains[m.halves()&15] & -count(s.pivotOf[i] != gauss.NoPivot)
	}
	best = choice{pivots: first, cost: s.costOf(first)}
	for i, sp := range s.spares {
		if pivots := first.Xor(sp.pivots); s.costOf(pivots)+sp.halves() < best.cost {
			best = choice{pivots, 1 << i, s.costOf(pivots) + sp.halves()}
		}
	}
	return best, 2*gain/perBit - int(best.cost)
}
