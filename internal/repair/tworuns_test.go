package repair_test

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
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

// learnFrom teaches the bench's prior some damage at SF8.
func (b *bench) learnFrom(mask func() []byte) {
	for range 100 {
		sent, _, _ := b.format.Encode(nil, b.session(), frame.Uplink{FCnt: b.Uint32(), Payload: b.random(40), SF: 8})
		b.Learn(&b.hints.DamagePrior, b.layout, b.expecting(sent, b.hear(sent, mask(), 8), 0), sent)
	}
}

func TestThreeLoneSymbolsAreFoundWhereTheNetworkHasThem(t *testing.T) {
	const tries = 100
	b := newBench(frame.Default(), frame.Full, 5)
	b.layout = frame.Default().Filled(8)
	three := func() []byte {
		return b.wrongSymbols([2]int{4 + b.IntN(12), 1}, [2]int{18 + b.IntN(14), 1}, [2]int{34 + b.IntN(16), 1})
	}
	b.learnFrom(three)
	if shares := b.hints.DamagePrior.Shares(); shares.LoneSymbols < 0.8 {
		t.Errorf("it has learnt %+v", shares)
	}
	found := 0
	for range tries {
		sent, _, _ := b.format.Encode(nil, b.session(), frame.Uplink{FCnt: b.Uint32(), Payload: b.random(40), SF: 8})
		if b.finds(sent, []repair.Copy{b.expecting(sent, b.hear(sent, three(), 8), 0)}, repair.Full) {
			found++
		}
	}
	if found < tries*95/100 {
		t.Errorf("%d of %d found", found, tries)
	}
}

func TestCollisionsAreLearntAsLongDamage(t *testing.T) {
	b := newBench(frame.Default(), frame.Full, 5)
	b.layout = frame.Default().Filled(8)
	b.learnFrom(func() []byte { // the other frame's downchirps spoil nothing
		start := 4 + b.IntN(20)
		return b.wrongSymbols([2]int{start, 8}, [2]int{start + 10, 42 - start})
	})
	if shares := b.hints.DamagePrior.Shares(); shares.LongSymbols < 0.5 {
		t.Errorf("it has learnt %+v", shares)
	}
}
