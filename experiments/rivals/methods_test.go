package main

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/score"
)

// Each rival must recover the damage that it is meant for, or the comparison is unfair.
func TestRivalsRecoverWhatTheyShould(t *testing.T) {
	fleet := sim.Fleet{Seed: 1, Format: frame.Default(), Profile: frame.Strong}
	hit := func(from, to int, flips byte) sim.Copy {
		c := sim.Copy{Flip: make([]byte, fleet.Layout().OnAirSize())}
		for i := from; i < to; i++ {
			c.Flip[i] = flips
		}
		return c
	}
	methods := []method{{"drop", drop}, {"majority", majority}, {"bit search", bitSearch}, {"chunk splice", chunkSplice}}
	for _, c := range []struct {
		name   string
		copies []sim.Copy
		want   [4]int
	}{
		{"three copies, long bursts apart", []sim.Copy{hit(0, 20, 0x5b), hit(20, 40, 0xe7), hit(40, 60, 0x3d)}, [4]int{0, 1, 1, 1}},
		{"two copies, 30 bits in one chunk", []sim.Copy{hit(9, 12, 0x1f), hit(12, 15, 0xf8)}, [4]int{0, 0, 1, 0}},
		{"two copies, long bursts apart", []sim.Copy{hit(0, 20, 0x5b), hit(40, 60, 0x3d)}, [4]int{0, 0, 0, 1}},
		{"one copy", []sim.Copy{hit(9, 10, 1)}, [4]int{}},
	} {
		log := []sim.Transmission{{Meter: 5, FCnt: 100, SF: 7, Copies: c.copies}}
		for i, m := range methods {
			r := score.With(fleet, log, rival{m.propose}.candidates)
			if r.Recovered != c.want[i] {
				t.Errorf("%s: %s recovered %d, want %d", c.name, m.name, r.Recovered, c.want[i])
			}
		}
	}
}
