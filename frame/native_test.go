package frame

import (
	"testing"

	"pgregory.net/rapid"
)

// Replicas on different processors must agree on both.
func TestNativeSumsAreThePortableOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := FormatOf(rapid.SampledFrom([]int{1, 12, 40, 43, MaxReadingLen}).Draw(t, "length")).Layout(rapid.SampledFrom([]Profile{Lean, Strong}).Draw(t, "profile"))
		data := rapid.SliceOfN(rapid.Byte(), l.size, l.size).Draw(t, "frame")
		if l.lo.sum(data) != l.lo.sumPortably(data) || l.hi.sum(data) != l.hi.sumPortably(data) {
			t.Error("the syndromes differ")
		}
		c, some := cargoCRC(rapid.Uint32().Draw(t, "register")), data[:rapid.IntRange(0, len(data)).Draw(t, "bytes")]
		if c.over(some) != c.after(some...) {
			t.Error("the CRCs differ")
		}
	})
}
