package damage

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestEveryMixDamagesEveryCopyOfAnyFrame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := MixByName(rapid.SampledFrom(MixNames()).Draw(t, "mix") + rapid.SampledFrom([]string{"", FittingSuffix}).Draw(t, "part"))
		size, copies := rapid.IntRange(12, 257).Draw(t, "size"), rapid.IntRange(0, 8).Draw(t, "copies")
		masks := m.Masks(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 1)), rapid.IntRange(7, 12).Draw(t, "sf"), size, copies)
		if len(masks) != copies || slices.ContainsFunc(masks, func(mask []byte) bool { return len(mask) != size || !Flips(mask) }) {
			t.Fatalf("masks %x", masks)
		}
	})
}

func TestTheTwoPartsHaveHalfOfTheMasksEach(t *testing.T) {
	masks := map[bool]int{}
	for s, recordings := range shelves() {
		masks[s.fitting] += len(recordings[0])
	}
	if masks[true]+masks[false] != 45_652 || masks[true] < 22_000 || masks[false] < 22_000 {
		t.Fatal(masks)
	}
}

func TestRefitKeepsSymbolsWhole(t *testing.T) {
	from, to := explicitHeader(9), explicitHeader(11)
	mask := make([]byte, 55)
	from.flip(mask, 3*blockSymbols+2, 0x155)
	if got := refit(mask, from, from, 55, true, 0.7); !bytes.Equal(got, mask) {
		t.Fatalf("the same frame gets %x", got)
	}
	for _, c := range []struct {
		name   string
		size   int
		lasts  bool
		blocks []int
	}{
		{"shorter", 30, true, []int{3}},
		{"brief, in twice the blocks", 110, false, []int{9}},
		{"lasting, in twice the blocks", 110, true, []int{6, 7}},
	} {
		want := make([]byte, c.size)
		for _, block := range c.blocks {
			to.flip(want, block*blockSymbols+2, 0x155)
		}
		if got := refit(mask, from, to, c.size, c.lasts, 0.49); !bytes.Equal(got, want) {
			t.Errorf("%s: got %x, want %x", c.name, got, want)
		}
	}
}

// A collision spoils the end of a frame, and the same symbols at every station. Both must survive the draw, at any length.
func TestCollisionsKeepTheirShape(t *testing.T) {
	const draws = 2000
	r, m := rand.New(rand.NewPCG(1, 1)), MixByName("radio-collision")
	for _, size := range []int{26, 56, 120} {
		atEnd, alike := 0, 0
		for i := range draws {
			masks := m.Masks(r, 7+i%SpreadingFactors, size, 2)
			first := func(mask []byte) int { return slices.IndexFunc(mask, func(b byte) bool { return b != 0 }) }
			if Flips(masks[0][size-5:]) {
				atEnd++
			}
			if apart := first(masks[0]) - first(masks[1]); max(apart, -apart) <= size/8 {
				alike++
			}
		}
		if atEnd < draws*6/10 || alike < draws*6/10 {
			t.Errorf("%d bytes: of %d, %d reach the end and %d begin alike", size, draws, atEnd, alike)
		}
	}
}

// The estimate is fitted on one half of the masks, and checked on the other, whose channels are known.
func TestCollisionShareFindsTheKnownShare(t *testing.T) {
	for name, want := range map[string]float64{
		"day": 0.45, "storm": 0.09, "radio-collision": 1, "radio-other-sf": 0, "radio-fsk": 0, "radio-slow-fading": 0, "radio-drift": 0, "radio-town": 0.34,
	} {
		r, seen := rand.New(rand.NewPCG(1, 1)), []Seen{}
		for i := range 4000 {
			sf := 7 + i%SpreadingFactors
			seen = append(seen, Seen{MixByName(name).Masks(r, sf, 53, 1)[0], sf})
		}
		got, standardError := CollisionShare(r, seen)
		if t.Logf("%s: %.3f ± %.3f, want %.2f", name, got, standardError, want); math.Abs(got-want) > 0.06 {
			t.Fail()
		}
	}
}
