package column

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAssemblyTransposesAsPortableCodeDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 200 {
		stride := (count + 7) &^ 7
		values, back := make([]uint64, count), make([]uint64, stride)
		for i := range values {
			values[i] = random.Uint64()
		}
		got, want := make([]byte, 8*stride), make([]byte, 8*stride)
		split(got, values, stride, true)
		if splitPortable(want, values, stride, true); !bytes.Equal(got, want) {
			t.Fatalf("%d values are split as\n%x, and not\n%x", count, got, want)
		}
		if join(back, want); !slices.Equal(back[:count], values) {
			t.Fatalf("%d values come back as\n%x, and not\n%x", count, back, values)
		}
	}
}
