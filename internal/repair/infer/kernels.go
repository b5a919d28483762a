package infer

import "math"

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
