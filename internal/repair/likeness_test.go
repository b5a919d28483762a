package repair

import (
	"math/big"
	"testing"
)

// exactTail is the chance of k or more of n events, each one in outOf.
func exactTail(n, k, outOf int64) float64 {
	power := func(base, exponent int64) *big.Int {
		return new(big.Int).Exp(big.NewInt(base), big.NewInt(exponent), nil)
	}
	ways := new(big.Int)
	for ; k <= n; k++ {
		ways.Add(ways, new(big.Int).Mul(new(big.Int).Binomial(n, k), power(outOf-1, n-k)))
	}
	chance, _ := new(big.Rat).SetFrac(ways, power(outOf, n)).Float64()
	return chance
}

func TestLikenessThresholdsAreTheLowestThatChanceAllows(t *testing.T) {
	for chance, l := range map[float64]*likeness{1e-6: loosely, 1e-15: newLikeness(1e-15)} {
		for _, n := range []int64{0, 1, 3, 6, 7, 11, 20, 45, 50, 59, 100, 250} {
			for _, c := range []struct{ events, least, outOf int64 }{{n, int64(l[n].bytes), 256}, {8 * n, int64(l[n].bits), 2}} {
				if at, below := exactTail(c.events, c.least, c.outOf), exactTail(c.events, c.least-1, c.outOf); at > chance/2 || below <= chance/2 {
					t.Errorf("%+v: chance %g, and %g with one fewer, for a limit of %g", c, at, below, chance/2)
				}
			}
		}
	}
}
