package gauss

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// someColumns has many that depend on earlier ones, if few is set.
func someColumns(r *rand.Rand, equations int, few bool) *Columns {
	c := new(Columns)
	for i := range c.Lo {
		c.Lo[i], c.Hi[i] = r.Uint64()&(1<<equations-1), r.Uint64()&(1<<max(0, equations-64)-1)
		if other := r.IntN(i + 1); few && r.IntN(2) == 0 {
			c.Lo[i], c.Hi[i] = c.Lo[other], c.Hi[[]int{i, other}[r.IntN(2)]]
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
			n := round % (MostUnknowns + 1)
			equations := 1 + r.IntN(128)
			c := someColumns(r, equations, round%2 == 0)
			other := *c
			var pivots, otherPivots Pivots
			if w.reduce(c, &pivots, n, equations > 64) != portable.reduce(&other, &otherPivots, n, equations > 64) ||
				pivots != otherPivots || !slices.Equal(c.Lo[:n+1], other.Lo[:n+1]) || !slices.Equal(c.Hi[:n+1], other.Hi[:n+1]) {
				t.Fatalf("width %d reduces %d columns of %d equations differently", w, n, equations)
			}
		}
	}
}

func BenchmarkReduce(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	for w := portable; w <= widest; w++ {
		name := [...]string{"portable", "avx2", "avx512"}[w]
		for _, equations := range []int{59, 115} {
			b.Run(fmt.Sprint(equations, "/", name), func(b *testing.B) {
				var pivots Pivots
				for fresh, c, n := someColumns(r, equations, false), new(Columns), equations+16; b.Loop(); {
					copy(c.Lo[:n+1], fresh.Lo[:])
					copy(c.Hi[:n+1], fresh.Hi[:])
					w.reduce(c, &pivots, n, equations > 64)
				}
			})
		}
	}
}
