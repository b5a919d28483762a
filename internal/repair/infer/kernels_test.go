package infer

import (
	"fmt"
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

// someColumns has many that depend on earlier ones, if few is set.
func someColumns(r *rand.Rand, equations int, few bool) *columns {
	c := new(columns)
	for i := range c.lo {
		c.lo[i], c.hi[i] = r.Uint64()&(1<<equations-1), r.Uint64()&(1<<max(0, equations-64)-1)
		if other := r.IntN(i + 1); few && r.IntN(2) == 0 {
			c.lo[i], c.hi[i] = c.lo[other], c.hi[[]int{i, other}[r.IntN(2)]]
		}
	}
	return c
}

func TestEveryWidthGivesThePortableBits(t *testing.T) {
	if widest == portable {
		t.Skip("this processor runs only the portable code")
	}
	r := rand.New(rand.NewPCG(1, 2))
	for w := avx2; w <= widest; w++ {
		for round := range 2000 {
			n := round % (maxMoves + 1)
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

			equations := 1 + r.IntN(128)
			c := someColumns(r, equations, round%2 == 0)
			other := *c
			var pivots, otherPivots [maxMoves]uint8
			if w.reduce(c, &pivots, n, equations > 64) != portable.reduce(&other, &otherPivots, n, equations > 64) ||
				pivots != otherPivots || !slices.Equal(c.lo[:n+1], other.lo[:n+1]) || !slices.Equal(c.hi[:n+1], other.hi[:n+1]) {
				t.Fatalf("width %d reduces %d columns of %d equations differently", w, n, equations)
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
		for _, equations := range []int{59, 115} {
			b.Run(fmt.Sprint("reduce/", equations, "/", name), func(b *testing.B) {
				var pivots [maxMoves]uint8
				for fresh, c, n := someColumns(r, equations, false), new(columns), equations+16; b.Loop(); {
					copy(c.lo[:n+1], fresh.lo[:])
					copy(c.hi[:n+1], fresh.hi[:])
					w.reduce(c, &pivots, n, equations > 64)
				}
			})
		}
	}
}
