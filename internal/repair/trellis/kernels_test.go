package trellis

import (
	"math/rand/v2"
	"testing"
)

func TestTheVectorUnitsWeighAsThePortableCodeDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	random := func() (chances *row) {
		chances = new(row)
		for v := range chances {
			chances[v] = r.Float32() * float32(r.IntN(3)) / float32(uint64(2)<<r.IntN(40))
		}
		return chances
	}
	for range 10_000 {
		var sights [mostCopies]sight
		for i := range sights {
			sights[i] = sight{chance: random(), heard: uint8(r.IntN(16))}
		}
		var got, want row
		chances, needed := random(), random()[0]*random()[0]*random()[0]
		if a, b := weighValues(&got, chances, &sights, needed), weighPortably(&want, chances, &sights, needed); a != b || got != want {
			t.Fatalf("got %016b and %v, want %016b and %v", a, got, b, want)
		}
	}
}
