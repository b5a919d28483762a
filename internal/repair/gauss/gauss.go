// Package gauss solves small systems of equations over GF(2), by elimination.
package gauss

import (
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// Columns has the words of each unknown's column, and then of the target. The vector
// units work on whole blocks of 8. An allocation of this size is aligned to them.
type Columns struct{ Lo, Hi [256]uint64 }

// NoPivot marks an unknown that settles no equation.
const NoPivot = 255

// MostUnknowns leaves a block of room after the target.
const MostUnknowns = 192

// Pivots has the equation that each unknown settles.
type Pivots [MostUnknowns]uint8

// Reduce lets each of n unknowns in turn settle an equation, and notes which in pivots. It returns those that are settled.
//
// It works in place. Once an unknown settles an equation, that equation's bit in the later columns says whether they need it.
// Unless it is wide, there are at most 64 equations, and it reads only the low words.
func Reduce(c *Columns, pivots *Pivots, n int, wide bool) (settled frame.Syndrome) {
	return widest.reduce(c, pivots, n, wide)
}

// width says which of a processor's vector units are used. Each gives the same bits.
type width int

const (
	portable width = iota
	avx2
	avx512
)

func reducePortably(c *Columns, pivots *Pivots, n int, wide bool) (settled frame.Syndrome) {
	lo, hi := c.Lo[:n+1], c.Hi[:n+1]
	for i := range n {
		var pivot frame.Syndrome
		switch l, h := lo[i]&^settled.Lo, hi[i]&^settled.Hi; {
		case l != 0:
			pivot.Lo, pivots[i] = l&-l, uint8(bits.TrailingZeros64(l))
		case h != 0 && wide:
			pivot.Hi, pivots[i] = h&-h, uint8(64+bits.TrailingZeros64(h))
		default:
			pivots[i] = NoPivot
			continue
		}
		if settled = settled.Xor(pivot); wide {
			substituteWide(lo[i:], hi[i:], pivot, frame.Syndrome{Lo: lo[i], Hi: hi[i]}.Xor(pivot))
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

func substituteWide(lo, hi []uint64, pivot, rest frame.Syndrome) {
	hi = hi[:len(lo)]
	for i := range lo {
		has := lo[i]&pivot.Lo | hi[i]&pivot.Hi
		mask := uint64(int64(has|-has) >> 63)
		lo[i], hi[i] = lo[i]^rest.Lo&mask, hi[i]^rest.Hi&mask
	}
}
