package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

const ms = time.Millisecond

func TestOnlyARecentGapEarnsPatience(t *testing.T) {
	for _, c := range []struct {
		name           string
		gap, ago, want time.Duration
	}{
		{"a usual gap", Usual, 0, timing.Alive},
		{"a peer that was late", 600 * ms, gapsLast, 1500 * ms},
		{"one that was very late", 1900 * ms, 0, timing.Patience},
		{"one that was late long ago", 600 * ms, 2 * gapsLast, timing.Alive},
		{"one that was down", timing.Patience, 0, timing.Alive},
	} {
		var p Pace
		p.Heard(time.Hour, c.gap)
		if now := time.Hour + c.ago; p.Lost(now, c.want-1) || !p.Lost(now, c.want) {
			t.Errorf("%s is not lost after exactly %v", c.name, c.want)
		}
	}
}

func TestAPeerThatSlowsByDegreesIsNeverLost(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var p Pace
		for now, gap := time.Duration(random.Int64N(int64(time.Minute))), 100*ms; gap < timing.Patience; gap += time.Duration(random.Int64N(int64(gap))) {
			if now += gap; p.Lost(now, gap) {
				t.Fatalf("seed %d: lost after %v", seed, gap)
			}
			p.Heard(now, gap)
		}
	}
}
