package repair_test

import (
	"bytes"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

func TestAFarMeterGetsFewerLongShotsAndTakesNoneFromANearOne(t *testing.T) {
	b := newBench(frame.Default(), frame.Lean, 8)
	var alone, beside, besideFar, far int // candidates that have the sender's counter
	for range 200 {
		sent := b.send()
		c, next := b.hear(sent, b.burst(100, 90), 7), b.layout.Counter(sent) // beyond repair
		for count, add := range map[*int]func(){
			&alone:     func() { c.Counters.Add(next) },
			&beside:    func() { c.Counters.Add(next); c.Counters.Add(next + 100); c.Counters.Add(next + 150) },
			&besideFar: func() { c.Counters.Add(next); c.Counters.AddFar(next+100, 5); c.Counters.AddFar(next+150, 5) },
			&far:       func() { c.Counters.AddFar(next, 5) },
		} {
			c.Counters = repair.NoMeters()
			add()
			for _, candidate := range b.candidates([]repair.Copy{c}, repair.Full) {
				if b.layout.Counter(candidate.Frame) == next {
					*count++
				}
			}
		}
	}
	if far > alone/10 || beside > alone/2 || besideFar < alone*8/10 {
		t.Errorf("a meter got %d candidates alone, %d beside two others, %d beside two far ones, and %d when it was far", alone, beside, besideFar, far)
	}
}

func TestEarlierCountersTakeNothingFromTheNextOne(t *testing.T) {
	b := newBench(frame.Default(), frame.Lean, 8)
	type expecting struct {
		behind  uint32
		earlier bool
	}
	found := map[expecting]int{}
	for range 300 {
		sent := b.send()
		c := b.hear(sent, b.burst(100, 24+b.IntN(16)), 7)
		for _, e := range []expecting{{0, false}, {0, true}, {100, false}, {100, true}} {
			c.Counters = repair.NoMeters()
			if c.Counters.Add(b.layout.Counter(sent) + e.behind); e.earlier {
				c.Counters.AllowEarlier()
			}
			isSent := func(candidate repair.Candidate) bool { return bytes.Equal(candidate.Frame, sent) }
			if slices.ContainsFunc(b.candidates([]repair.Copy{c}, repair.Quick), isSent) || slices.ContainsFunc(b.candidates([]repair.Copy{c}, repair.Full), isSent) {
				found[e]++
			}
		}
	}
	if found[expecting{0, true}] < found[expecting{0, false}]*95/100 || found[expecting{100, true}] < 2*found[expecting{100, false}]+10 {
		t.Errorf("of 300, these were found: %+v", found)
	}
}
