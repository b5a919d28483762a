package infer

import (
	"math"
	"math/bits"
)

// This file has the loops that a processor's vector units may run instead. Each gives the same bits either way.

// width says which of those units are used.
type width int

const (
	portable width = iota
	avx2
	avx512
)

// weighPortably turns each doubt into a move. erased has the chance that each cell is in a burst.
func weighPortably(moves []move, doubts []doubt, erased []float32) {
	for i, b := range doubts {
		p := float32(erased[b.cell] * b.chance) // the conversion keeps it from being fused with the subtraction
		odds := math.Float32bits(larger(p, 1-p) / smaller(p, 1-p))
		moves[i] = move{b.at, uint8(min((odds-oneBits)>>stepShift, costLimit)), p > 1-p}
	}
}

// A float's bits are nearly its logarithm. These turn them into steps.
const oneBits, stepShift = 127 << 23, 23 - 3

// abovePortably sets a bit for each value that is over a limit, from some place on.
func abovePortably(set *bitset, values []float32, from int, limit float32) {
	for k := from; k < len(values); k++ {
		set[k>>6] |= uint64(count(values[k] > limit)) << (k & 63)
	}
}

// columns has the words of each unknown's column, and then of the target. The vector
// units work on whole blocks of 8. An allocation of this size is aligned to them.
type columns struct{ lo, hi [256]uint64 }

// noPivot marks an unknown that settles no equation.
const noPivot = 255

// reducePortably lets each of n unknowns in turn settle an equation, and notes which in pivots. It returns those that are settled.
//
// It works in place. Once an unknown settles an equation, that equation's bit in the later columns says whether they need it.
func reducePortably(c *columns, pivots *[maxMoves]uint8, n int, wide bool) (settled vec) {
	lo, hi := c.lo[:n+1], c.hi[:n+1]
	for i := range n {
		var pivot vec
		switch l, h := lo[i]&^settled.Lo, hi[i]&^settled.Hi; {
		case l != 0:
			pivot.Lo, pivots[i] = l&-l, uint8(bits.TrailingZeros64(l))
		case h != 0 && wide:
			pivot.Hi, pivots[i] = h&-h, uint8(64+bits.TrailingZeros64(h))
		default:
			pivots[i] = noPivot
			continue
		}
		if settled = settled.Xor(pivot); wide {
			substituteWide(lo[i:], hi[i:], pivot, vec{Lo: lo[i], Hi: hi[i]}.Xor(pivot))
		} else {
			substitute(lo[i:], pivot.Lo, lo[i]^pivot.Lo)
		}
	}
	return settled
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
