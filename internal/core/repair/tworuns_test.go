package repair_test

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/repair"
)

// wrongSymbols returns a mask with runs of wrong symbols at SF8, each given as its first symbol and length.
func (b *bench) wrongSymbols(runs ...[2]int) []byte {
	mask := make([]byte, b.layout.Size())
	for _, run := range runs {
		for symbol := run[0]; symbol < run[0]+run[1]; symbol++ {
			for row, wrong := 0, 1+b.IntN(255); row < 8; row++ {
				nibble := 1 + symbol/4*8 + row
				mask[nibble/2] |= byte(wrong>>row&1) << (nibble%2*4 + symbol%4)
			}
		}
	}
	return mask
}

func TestTwoRunsOfSymbolsAreFoundWithTheExpectedCounter(t *testing.T) {
	const tries = 200
	for _, c := range []struct {
		layout  *frame.Layout
		lengths [2]int
	}{{frame.Default().Layout(frame.Lean), [2]int{2, 1}}, {frame.Default().Filled(8), [2]int{2, 2}}, {frame.Default().Filled(8), [2]int{1, 3}}} {
		b := newBench(frame.Default(), c.layout.Profile(), 5)
		b.layout = c.layout
		var found, spared int
		for range tries {
			sent, _, _ := b.format.Encode(nil, b.session(), frame.Uplink{FCnt: b.Uint32(), Payload: b.random(40), SF: 8})
			mask := b.wrongSymbols([2]int{4 + b.IntN(18), c.lengths[0]}, [2]int{27 + b.IntN(20), c.lengths[1]})
			heard := b.expecting(sent, b.hear(sent, mask, 8), 0)
			for count, sparing := range map[*int]bool{&found: false, &spared: true} {
				if b.hints.Sparing = sparing; b.finds(sent, []repair.Copy{heard}, repair.Full) {
					*count++
				}
			}
		}
		if found < tries*9/10 || spared > tries/10 {
			t.Errorf("%v, runs of %v: %d of %d found, and %d without that search", c.layout.Profile(), c.lengths, found, tries, spared)
		}
	}
}
