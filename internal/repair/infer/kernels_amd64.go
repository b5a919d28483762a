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

//go:noescape
func weigh256(moves *move, doubts *doubt, n int, erased *float32)

//go:noescape
func weigh512(moves *move, doubts *doubt, n int, erased *float32)

//go:noescape
func above256(set *bitset, values *float32, n int, limit float32)
