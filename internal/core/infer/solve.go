package infer

import (
	"math"
	"math/bits"
	"sort"
)

// This file is ordered-statistics decoding. The equations settle the bits that
// are least sure, and the next few are flipped in small sets.

const (
	// A move's cost is counted in steps, and is less than costLimit.
	stepsPerBit = 8
	costLimit   = 12 * stepsPerBit

	maxSpares = 64
	maxMoves  = 128 + maxSpares
	// maxChoices bounds the solutions that one elimination lists.
	maxChoices = 2200
)

// A move is a bit that may have to be flipped.
type move struct {
	at   uint16
	cost uint8 // log2 of the odds against it, in steps
}

// halves returns the cost in half bits, which is fine enough to compare solutions.
func (m move) halves() int32 { return int32(m.cost / (stepsPerBit / 2)) }

// A choice is a solution: which moves to make, beyond the likely ones.
type choice struct {
	pivots vec
	spares uint64
	cost   int32 // of the spares, and then of all its moves
}

// A system is the equations, with the doubtful bits of one copy as unknowns.
type system struct {
	guess  bitset // the flips that are likelier than not
	target vec    // what the other flips must add up to

	posed           []doubt
	unsorted, moves []move
	lo, hi          [maxMoves + 1]uint64 // the moves' columns, and then the target

	pivots  [128]move // by the equation that each settles
	planes  [4]vec    // their costs, by binary digit
	settled int       // how many moves come before the first spare
	spares  []spare   // the moves that the equations leave free, cheapest first

	choices, open []choice
}

type spare struct {
	move
	pivots vec // that undo its effect on the equations
}

// stepsAgainst returns the cost of what has chance p, which is at most a half.
func stepsAgainst(p float32) uint32 { // a float's bits are nearly its logarithm
	return (math.Float32bits((1-p)/p) - 127<<23) / (1 << 23 / stepsPerBit)
}

// A doubt is a bit with the chance that it is wrong.
type doubt struct {
	at, cell uint16
	chance   float32
}

// leastChance is that of the most expensive move.
const leastChance = 1.0 / (1<<(costLimit/stepsPerBit) - 1)

// doubtsOf lists, cell by cell, the bits that a burst would make into moves.
// wrong has the chance that each bit is wrong if it is in one.
func doubtsOf(doubts []doubt, g *grid, wrong []float32) []doubt {
	doubts, n := resize(doubts, len(g.bit)), 0
	for _, at := range g.bit {
		doubts[n] = doubt{at, g.cellOf[at], wrong[at]}
		n += count(wrong[at] > leastChance)
	}
	return doubts[:n]
}

// pose lists the moves, cheapest first. erased has the chance that each cell is in
// a burst. Ties go to the cells from first on.
func (s *system) pose(c *code, h *heard, doubts []doubt, erased []float32, first int) {
	copy(s.guess[:c.words], h.addrFlips[:])
	s.target, s.posed = h.target, resize(s.posed, len(doubts))
	posed, n := s.posed, 0
	from := sort.Search(len(doubts), func(i int) bool { return int(doubts[i].cell) >= first })
	for _, part := range [...][]doubt{doubts[from:], doubts[:from]} {
		for _, b := range part {
			p := erased[b.cell] * b.chance
			if p > 0.5 {
				s.guess.flip(int(b.at))
				p, s.target = 1-p, s.target.Xor(c.columns[b.at])
			}
			posed[n].at, posed[n].chance = b.at, p
			n += count(p > leastChance)
		}
	}
	s.unsorted, s.moves = resize(s.unsorted, n), resize(s.moves, n)
	unsorted, moves := s.unsorted, s.moves
	var starts [costLimit + 1]uint16
	for i := range unsorted {
		cost := stepsAgainst(posed[i].chance)
		unsorted[i] = move{posed[i].at, uint8(cost)}
		starts[cost+1]++
	}
	for cost, sum := 0, uint16(0); cost <= costLimit; cost++ {
		sum += starts[cost]
		starts[cost] = sum
	}
	for _, m := range unsorted {
		moves[starts[m.cost]] = m
		starts[m.cost]++
	}
}

// eliminate lets the cheapest moves settle the equations, with at most so many
// more as spares. It returns the solution that uses no spare, if there is one.
//
// It works in place. Once a move settles an equation, that equation's bit in the
// later columns says whether they need the move.
func (s *system) eliminate(c *code, spares int) (vec, bool) {
	n, wide := min(len(s.moves), c.equations+spares), c.equations > 64
	lo, hi := s.lo[:n+1], s.hi[:n+1]
	for i, m := range s.moves[:n] {
		lo[i], hi[i] = c.columns[m.at].Lo, c.columns[m.at].Hi
	}
	lo[n], hi[n] = s.target.Lo, s.target.Hi
	s.spares, s.planes = s.spares[:0], [len(s.planes)]vec{}
	s.settled = n
	var settled vec
	for i, m := range s.moves[:n] {
		var pivot vec
		switch l, h := lo[i]&^settled.Lo, hi[i]&^settled.Hi; {
		case l != 0:
			pivot.Lo, s.pivots[bits.TrailingZeros64(l)] = l&-l, m
		case h != 0:
			pivot.Hi, s.pivots[64+bits.TrailingZeros64(h)] = h&-h, m
		default:
			if len(s.spares) == 0 {
				s.settled = i
			}
			if len(s.spares) < maxSpares {
				s.spares = append(s.spares, spare{m, vec{Lo: lo[i], Hi: hi[i]}})
			}
			continue
		}
		settled = settled.Xor(pivot)
		for digits := min((m.cost+uint8(i&3))/(stepsPerBit/2), 15); digits != 0; digits &= digits - 1 {
			plane := &s.planes[bits.TrailingZeros8(digits)]
			*plane = plane.Xor(pivot)
		}
		if wide {
			substituteWide(lo[i+1:], hi[i+1:], pivot, vec{Lo: lo[i], Hi: hi[i]}.Xor(pivot))
		} else {
			substitute(lo[i+1:], pivot.Lo, lo[i]^pivot.Lo)
		}
	}
	return vec{Lo: lo[n], Hi: hi[n]}, lo[n]&^settled.Lo|hi[n]&^settled.Hi == 0
}

// substitute adds rest to the columns that have the pivot's bit.
//
//go:noinline
func substitute(columns []uint64, pivot, rest uint64) {
	with := func(v uint64) uint64 {
		sum := v ^ rest
		if v&pivot == 0 {
			sum = v
		}
		return sum
	}
	for ; len(columns) >= 4; columns = columns[4:] {
		columns[0], columns[1], columns[2], columns[3] = with(columns[0]), with(columns[1]), with(columns[2]), with(columns[3])
	}
	for i, v := range columns {
		columns[i] = with(v)
	}
}

func substituteWide(lo, hi []uint64, pivot, rest vec) {
	hi = hi[:len(lo)]
	for i := range lo {
		has := lo[i]&pivot.Lo | hi[i]&pivot.Hi
		mask := uint64(int64(has|-has) >> 63)
		lo[i], hi[i] = lo[i]^rest.Lo&mask, hi[i]^rest.Hi&mask
	}
}

// list returns about keep solutions: the cheapest, among the about n whose
// spares are the cheapest.
func (s *system) list(first vec, n, keep int) []choice {
	bound := s.spareBound(n)
	choices := append(s.choices[:0], choice{pivots: first})
	open := append(s.open[:0], choices[0]) // those that can afford another spare
	for i, sp := range s.spares {
		cost, stay := sp.halves(), 0
		for _, c := range open {
			if c.cost+cost <= bound && len(choices) < maxChoices {
				open[stay], stay = c, stay+1
				choices = append(choices, choice{c.pivots.Xor(sp.pivots), c.spares | 1<<i, c.cost + cost})
			}
		}
		open = open[:stay]
		for _, c := range choices[len(choices)-stay:] {
			if c.cost+cost <= bound {
				open = append(open, c)
			}
		}
	}
	s.choices, s.open = choices, open
	if len(choices) <= keep {
		return choices
	}
	var counts [256]uint16
	p := &s.planes
	for i := range choices {
		c := &choices[i]
		cost := int(c.cost) + weigh(c.pivots.Lo, p[0].Lo, p[1].Lo, p[2].Lo, p[3].Lo)
		if c.pivots.Hi != 0 {
			cost += weigh(c.pivots.Hi, p[0].Hi, p[1].Hi, p[2].Hi, p[3].Hi)
		}
		c.cost = int32(min(cost, len(counts)-1))
		counts[c.cost]++
	}
	most := int32(0)
	for kept := int(counts[0]); kept < keep; kept += int(counts[most]) {
		most++
	}
	best := choices[:0]
	for _, c := range choices {
		if c.cost <= most && len(best) < 2*keep {
			best = append(best, c)
		}
	}
	return best
}

// weigh adds up the costs of a set of pivots, given their binary digits.
func weigh(set, ones, twos, fours, eights uint64) int {
	return bits.OnesCount64(set&ones) + 2*bits.OnesCount64(set&twos) + 4*bits.OnesCount64(set&fours) + 8*bits.OnesCount64(set&eights)
}

// spareBound returns the highest cost, in half bits, that at most n sets of spares stay within.
func (s *system) spareBound(n int) int32 {
	var sets [4 * costLimit / stepsPerBit]int64 // by their cost
	sets[0] = 1
	bound, total := len(sets)-1, int64(1)
	for _, sp := range s.spares {
		cost := int(sp.halves())
		if cost > bound {
			break
		}
		for c := bound; c >= cost; c-- {
			more := sets[c-cost]
			sets[c], total = sets[c]+more, total+more
		}
		for ; total > int64(n) && bound > 0; bound-- {
			total -= sets[bound]
		}
	}
	return int32(bound)
}

// apply sets flips to all of a choice's.
func (s *system) apply(flips *bitset, words int, c choice) {
	copy(flips[:words], s.guess[:])
	for v := c.pivots.Lo; v != 0; v &= v - 1 {
		flips.flip(int(s.pivots[bits.TrailingZeros64(v)].at))
	}
	for v := c.pivots.Hi; v != 0; v &= v - 1 {
		flips.flip(int(s.pivots[64+bits.TrailingZeros64(v)].at))
	}
	for v := c.spares; v != 0; v &= v - 1 {
		flips.flip(int(s.spares[bits.TrailingZeros64(v)].at))
	}
}

// excess returns about how many bits the equations leave unknown.
func (s *system) excess() (n float32) {
	for _, sp := range s.spares {
		if sp.cost > 2*stepsPerBit {
			break
		}
		n += log2(1 + exp2(-float32(sp.cost)/stepsPerBit))
	}
	return n
}

// unsettled returns the moves from the first spare on. Solutions that need
// them are not sure to be kept.
func (s *system) unsettled() []move { return s.moves[s.settled:] }
