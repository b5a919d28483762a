package search_test

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived/arrivals"
)

// faintly garbles a frame's prefix, and so much before it that no short burst explains that.
func (r *rig) faintly(data []byte) []byte {
	last := data[len(data)-1]
	data = r.garble(data, len(data)-6, len(data))
	data[len(data)-1] = ^last
	return data
}

// withNoise plays so much of it that the pools stop taking faint copies.
func withNoise(t *testing.T, test func(t *testing.T, r *rig)) {
	run(t, func(t *testing.T, r *rig) {
		r.predicts.Store(true)
		for number, l := range r.leaders {
			l.Pace = r.pools[leaderOf(number)].Pace
		}
		for range 100 { // so that every shard knows the prefix
			r.send(frame.Lean)
		}
		r.hearNoise(9000)
		test(t, r)
	})
}

func (r *rig) hearNoise(copies int) {
	for i := range copies {
		if r.hear(1, r.random(format.Layout(frame.Lean).Size())); i%100 == 0 {
			r.wait(10 * time.Millisecond)
		}
	}
}

func TestNoiseWaitsInTheLobbyAndLeavesIt(t *testing.T) {
	withNoise(t, func(t *testing.T, r *rig) {
		const copies = 3200
		before := r.yieldOf("faint")
		r.hearNoise(copies)
		if y := r.yieldOf("faint"); y.made-before.made > copies/10 || y.made == before.made || y.skipped-before.skipped < copies/2 {
			t.Errorf("%d copies took %+v to %+v", copies, before, y)
		}
		r.wait(time.Minute)
		for _, pool := range r.pools {
			if idle, _ := newPool(r.config(0)); pool.Bytes() != idle.Bytes() {
				t.Errorf("a minute later it takes %d bytes, and an empty one %d", pool.Bytes(), idle.Bytes())
			}
		}
	})
}

func TestACopyInTheLobbyGetsTheVerdictOfALateSibling(t *testing.T) {
	for _, late := range []time.Duration{0, 300 * time.Millisecond, 3 * time.Second} {
		withNoise(t, func(t *testing.T, r *rig) {
			sent := r.send(frame.Lean)
			heard := r.misaddressed(sent, 2)
			heard[len(heard)-1] ^= 0xe0
			for layoutOf(heard).NwkAddr(heard)%32 == 0 {
				heard[0]++
			}
			h := r.hear(1, heard)
			if !h.faint {
				t.Fatal("it is not in the lobby")
			}
			r.wait(late)
			r.hear(2, sent)
			var delivered arrivals.Batch
			delivered.Add(layoutOf(sent), sent)
			r.arrivals.Take(&delivered)
			r.wait(3500*time.Millisecond - late)
			r.locked(func() {
				if h.Finding() == nil {
					t.Errorf("a sibling that came after %v did not explain it", late)
				}
			})
		})
	}
}

// Only a probe can show that faint copies have begun to be worth their price.
func TestTheLobbyOpensWhenItsCopiesWouldBeFound(t *testing.T) {
	withNoise(t, func(t *testing.T, r *rig) {
		const frames = 1000
		for range frames {
			// Neither copy is enough, and they show different addresses.
			sent := r.send(frame.Lean)
			r.hear(1, r.faintly(r.misaddressed(sent, 1)))
			r.hear(2, r.garble(sent, 20, 20+hopeless))
			r.wait(2 * time.Millisecond)
		}
		r.wait(2 * time.Second)
		if len(r.delivered) < frames*9/10 {
			t.Errorf("%d of %d were delivered: %+v", len(r.delivered), frames, r.yieldOf("faint"))
		}
	})
}

func TestANewRangeIsRepairedAmidNoise(t *testing.T) {
	withNoise(t, func(t *testing.T, r *rig) {
		const frames = 2000
		for range frames {
			r.hear(1, r.garble(r.sendFrom(frame.Lean, 0xfc000000|frame.DevAddr(r.Uint32N(1<<25))), 10, 11))
			r.hearNoise(3)
		}
		r.wait(time.Second)
		if len(r.delivered) < frames*9/10 {
			t.Errorf("%d of %d were delivered: %+v", len(r.delivered), frames, r.yieldOf("new_range/no_meter/once"))
		}
	})
}
