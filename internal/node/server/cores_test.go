package server

import (
	"testing"
	"time"
)

func TestThreadsAreAddedAtOnceAndTakenAwaySlowly(t *testing.T) {
	g := newGovernor(4)
	var now time.Duration
	for _, step := range []struct {
		after       time.Duration
		used        float64
		least, want int
	}{
		{governEvery, 0.05, 1, 1},
		{governEvery, 0.9, 1, 2},
		{governEvery, 1.8, 1, 3},
		{governEvery, 2.5, 2, 4},
		{governEvery, 3.5, 2, 8},
		{crowdedLasts / 2, 0.8, 2, 8},
		{crowdedLasts / 2, 0.8, 2, 2},
		{governEvery, 0.1, 8, 8},
		{governEvery, 3.5, 2, 8},
		{wantedLasts / 2, 0.1, 2, 8},
		{wantedLasts / 2, 0.1, 2, 2},
		{wantedLasts, 0.1, 1, 1},
	} {
		now += step.after
		if got := g.threads(now, step.used, step.least, 8); got != step.want {
			t.Fatalf("at %v with %v cores in use, there are %d threads, want %d", now, step.used, got, step.want)
		}
	}
	if got := newGovernor(1).threads(now, 1, 1, 1); got != 1 {
		t.Errorf("one core has %d threads", got)
	}
}
