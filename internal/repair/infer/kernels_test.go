package infer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func someDoubts(r *rand.Rand, n int) ([]doubt, []float32) {
	chance := func() float32 {
		p := float32(math.Exp2(-30 * r.Float64() * r.Float64()))
		return []float32{p, p, 1 - p, 1 - p, 0, 0.5, 1}[r.IntN(7)]
	}
	doubts, erased := make([]doubt, n), make([]float32, 1+n)
	for k := range erased {
		erased[k] = chance()
	}
	for i := range doubts {
		doubts[i] = doubt{uint16(r.IntN(2040)), uint16(r.IntN(len(erased))), chance()}
	}
	return doubts, erased
}

func TestEveryWidthGivesThePortableBits(t *testing.T) {
	if widest == portable {
		t.Skip("this processor runs only the portable code")
	}
	r := rand.New(rand.NewPCG(1, 2))
	for w := avx2; w <= widest; w++ {
		for round := range 2000 {
			n := round % 193
			doubts, erased := someDoubts(r, n)
			moves, wanted := make([]move, n+1), make([]move, n+1)
			w.weigh(moves, doubts, erased)
			if portable.weigh(wanted, doubts, erased); !slices.Equal(moves, wanted) {
				t.Fatalf("width %d weighs %v, not %v", w, moves, wanted)
			}

			var set, wantedSet bitset
			w.above(&set, erased, 0.5)
			if portable.above(&wantedSet, erased, 0.5); set != wantedSet {
				t.Fatalf("width %d finds %x above a half, not %x", w, set, wantedSet)
			}
		}
	}
}

func BenchmarkKernels(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	doubts, erased := someDoubts(r, 200)
	for w := portable; w <= widest; w++ {
		name := [...]string{"portable", "avx2", "avx512"}[w]
		b.Run("weigh/"+name, func(b *testing.B) {
			for moves := make([]move, len(doubts)); b.Loop(); {
				w.weigh(moves, doubts, erased)
			}
		})
	}
}
