package infer

import (
	"encoding/binary"
	"math/bits"
	"sort"

	"fernmoor.example/reweave/internal/repair/gauss"
)

// This file is ordered-statistics decoding. The equations settle the bits that
// are least sure, and the next few are flipped in small sets.

const (
	// A move's cost is counted in steps, and is less than costLimit.
	stepsPerBit = 8
	costLimit   = 12 * stepsPerBit

	maxSpares = gauss.MostUnknowns - 128
	// maxChoices bounds the solutions that one elimination lists.
	maxChoices = 2200
)

// A move is a bit that may have to be flipped.
type move struct {
	at   uint16
	cost uint8 // log2 of the odds against it, in steps
	// likely says that the bit is probably wrong, so that the move is to leave it as it is.
	likely bool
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

	likely          []uint16
	unsorted, moves []move
	columns         *gauss.Columns
	pivotOf         gauss.Pivots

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
	s.unsorted, s.likely = resize(s.unsorted, len(doubts)), resize(s.likely, len(doubts))
	from := sort.Search(len(doubts), func(i int) bool { return int(doubts[i].cell) >= first })
	widest.weigh(s.unsorted, doubts[from:], erased)
	widest.weigh(s.unsorted[len(doubts)-from:], doubts[:from], erased)

	unsorted, likely, n, flips := s.unsorted, s.likely, 0, 0
	for _, m := range unsorted {
		unsorted[n], likely[flips] = m, m.at
		n, flips = n+count(m.cost < costLimit), flips+count(m.likely)
	}
	target := h.target
	for _, at := range likely[:flips] {
		s.guess.flip(int(at))
		target = target.Xor(c.columns[at])
	}
	s.target = target
	s.order(unsorted[:n])
}

// order takes the moves, which must cost less than costLimit.
func (s *system) order(unsorted []move) {
	s.moves = resize(s.moves, len(unsorted))
	moves := s.moves
	var starts [costLimit + 1]uint32
	for _, m := range unsorted {
		starts[m.cost+1]++
	}
	for cost, sum := 0, uint32(0); cost <= costLimit; cost++ {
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
func (s *system) eliminate(c *code, spares int) (vec, bool) {
	if s.columns == nil {
		s.columns = new(gauss.Columns)
	}
	n := min(len(s.moves), c.equations+spares)
	lo, hi := s.columns.Lo[:n+1], s.columns.Hi[:n+1]
	for i, m := range s.moves[:n] {
		lo[i], hi[i] = c.columns[m.at].Lo, c.columns[m.at].Hi
	}
	lo[n], hi[n] = s.target.Lo, s.target.Hi
	settled := gauss.Reduce(s.columns, &s.pivotOf, n, c.equations > 64)

	s.spares, s.settled = s.spares[:0], n
	var costs [len(s.pivots)]byte
	for i, m := range s.moves[:n] {
		if p := s.pivotOf[i]; p != gauss.NoPivot {
			s.pivots[p&127], costs[p&127] = m, min((m.cost+uint8(i&3))/(stepsPerBit/2), 15)
		} else if s.settled = min(s.settled, i); len(s.spares) < maxSpares {
			s.spares = append(s.spares, spare{m, vec{Lo: lo[i], Hi: hi[i]}})
		}
	}
	for digit := range s.planes {
		s.planes[digit] = vec{Lo: planeOf(costs[:64], digit), Hi: planeOf(costs[64:max(64, (c.equations+7)&^7)], digit)}
	}
	return vec{Lo: lo[n], Hi: hi[n]}, lo[n]&^settled.Lo|hi[n]&^settled.Hi == 0
}

// planeOf gathers one binary digit of each of up to 64 bytes, 8 at a time.
func planeOf(values []byte, digit int) (plane uint64) {
	for at := 0; at < len(values); at += 8 {
		plane |= (binary.LittleEndian.Uint64(values[at:]) >> digit & 0x0101010101010101) * 0x0102040810204080 >> 56 << (at & 63)
	}
	return plane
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
	var counts [256]uint32
	for i := range choices {
		c := &choices[i]
		c.cost = min(c.cost+s.costOf(c.pivots), int32(len(counts)-1))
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

// costOf adds up the costs of a set of pivots, in half bits.
func (s *system) costOf(set vec) int32 {
	p := &s.planes
	cost := sumOfPlanes(set.Lo, p[0].Lo, p[1].Lo, p[2].Lo, p[3].Lo)
	if set.Hi != 0 {
		cost += sumOfPlanes(set.Hi, p[0].Hi, p[1].Hi, p[2].Hi, p[3].Hi)
	}
	return int32(cost)
}

func sumOfPlanes(set, ones, twos, fours, eights uint64) int {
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
