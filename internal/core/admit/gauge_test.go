package admit

import (
	"slices"
	"testing"
	"time"
)

func TestTheLimitAllowsForTheNetworkButNotForAQueue(t *testing.T) {
	const rate = 20_000
	for trip, want := range map[time.Duration]time.Duration{
		2 * time.Millisecond: queueFor, nearTrip: queueFor, 150 * time.Millisecond: 1300 * time.Millisecond, time.Minute: 2 * time.Second,
	} {
		g := Gauge{}
		g.trip.Store(int64(trip))
		g.Update(time.Second, []int{0}, rate)
		if got := time.Duration(g.limit.Load()) * time.Second / rate; got != want {
			t.Errorf("with round trips of %v, reports may wait %v, want %v", trip, got, want)
		}
	}
}

func TestARushAfterACalmIsGivenTimeToShowTheNodesRate(t *testing.T) {
	g, now := &Gauge{}, time.Minute
	g.Begin()
	limitAfter := func(d time.Duration, load int) int64 {
		for end := now + d; now < end; now += 20 * time.Millisecond {
			g.Update(now, []int{load}, 0)
		}
		return g.limit.Load()
	}
	got := []int64{limitAfter(time.Second, 0), limitAfter(graceFor/2, 9000), limitAfter(graceFor, 9000), limitAfter(fullLasts/2, 0), limitAfter(fullLasts, 0)}
	if want := []int64{rushLimit, rushLimit, lowestLimit, lowestLimit, rushLimit}; !slices.Equal(got, want) {
		t.Errorf("the limits of a node that acknowledges nothing are %v, want %v", got, want)
	}
}

func TestAHiccupIsNoStrain(t *testing.T) {
	g, now := &Gauge{}, time.Minute
	strainedAfter := func(d time.Duration, load int) bool {
		for end := now + d; now < end; now += 20 * time.Millisecond {
			g.Update(now, []int{load}, 0)
		}
		return g.strained.Load()
	}
	const ms = time.Millisecond
	got := []bool{strainedAfter(100*ms, 0), strainedAfter(100*ms, 1000), strainedAfter(200*ms, 1000), strainedAfter(500*ms, 0), strainedAfter(600*ms, 0)}
	if want := []bool{false, false, true, true, false}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAPassingPeakIsTakenAndAStandingQueueIsNot(t *testing.T) {
	const ms, rate, limit = time.Millisecond, 20_000, 10_000
	g, now := &Gauge{}, time.Duration(0)
	for i, step := range []struct {
		lasts  time.Duration
		load   int
		allows bool
	}{
		{5 * time.Second, limit / 2, true},
		{800 * ms, limit * 14 / 10, true},
		{20 * ms, limit * 16 / 10, false},
		{300 * ms, limit * 11 / 10, false},
		{2 * time.Second, limit * 9 / 10, true},
		{20 * ms, limit * 11 / 10, false}, // it is hovering at the limit
		{4 * time.Second, limit / 2, true},
		{20 * ms, limit * 14 / 10, true},
	} {
		for end := now + step.lasts; now < end; now += 20 * ms {
			g.Update(now, []int{step.load}, uint64(rate*now.Seconds()))
		}
		if g.Allows(2*limit, 1, false) != step.allows || g.Allows(0, 1, true) && step.load > limit/2 {
			t.Errorf("step %d: want a heavy stream allowed: %t, and backlog refused", i, step.allows)
		}
	}
}
