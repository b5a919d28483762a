//go:build !purego

package infer

import "golang.org/x/sys/cpu"

var widest = func() width {
	switch x := cpu.X86; {
	case !x.HasAVX2 || !x.HasBMI1:
		return portable
	case x.HasAVX512F && x.HasAVX512BW && x.HasAVX512VL:
		return avx512
	}
	return avx2
}()

func (w width) weigh(moves []move, doubts []doubt, erased []float32) {
	done := 0
	if w == avx512 && len(doubts) >= 16 {
		done = len(doubts)
		weigh512(&moves[:done][0], &doubts[0], done, &erased[0])
	} else if w >= avx2 && len(doubts) >= 8 {
		done = len(doubts)
		weigh256(&moves[:done][0], &doubts[0], done, &erased[0])
	}
	weighPortably(moves[done:], doubts[done:], erased)
}

// above takes an empty set.
func (w width) above(set *bitset, values []float32, limit float32) {
	done := 0
	if w >= avx2 && len(values) >= 8 {
		done = len(values) &^ 7
		above256(set, &values[0], done, limit)
	}
	abovePortably(set, values, done, limit)
}

func (w width) reduce(c *columns, pivots *[maxMoves]uint8, n int, wide bool) (settled vec) {
	switch w {
	case avx512:
		settled.Lo, settled.Hi = reduce512(c, pivots, n, wide)
	case avx2:
		settled.Lo, settled.Hi = reduce256(c, pivots, n, wide)
	default:
		settled = reducePortably(c, pivots, n, wide)
	}
	return settled
}

//go:noescape
func weigh256(moves *move, doubts *doubt, n int, erased *float32)

//go:noescape
func weigh512(moves *move, doubts *doubt, n int, erased *float32)

//go:noescape
func above256(set *bitset, values *float32, n int, limit float32)

//go:noescape
func reduce256(c *columns, pivots *[maxMoves]uint8, n int, wide bool) (lo, hi uint64)

//go:noescape
func reduce512(c *columns, pivots *[maxMoves]uint8, n int, wide bool) (lo, hi uint64)
