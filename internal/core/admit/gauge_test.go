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

func TestRoundTripsThatAreTheNodesOwnLatenessDoNotRaiseTheLimit(t *testing.T) {
	const rate, gap = 20_000, 200 * time.Millisecond
	g := Gauge{}
	g.SetRoundTrip(gap)
	for now := gap; now < 5*time.Second; now += gap {
		g.Update(now, []int{rate / 2}, uint64(rate*now.Seconds()))
	}
	if got := time.Duration(g.Limit()) * time.Second / rate; got > queueFor*11/10 {
		t.Errorf("reports may wait %v, want %v", got, queueFor)
	}
}

func TestABusyNodeOwesTheSearchItsRationAndOneThatRefusesGivesNoMore(t *testing.T) {
	const rate, limit, pulse = 20_000, 10_000, 20 * time.Millisecond
	const ration, asked = rate / reportsPerSearch, 1000 * int(time.Second/pulse)
	g, now := &Gauge{}, time.Duration(0)
	for _, step := range []struct {
		load int
		want [3]int // in a second, by Turn
	}{
		{limit / 2, [3]int{Spare: asked}},
		{limit * 8 / 10, [3]int{Spare: asked - ration, Owed: ration}},
		{limit * 2, [3]int{Owed: ration, Withheld: asked - ration}},
		{limit / 2, [3]int{Spare: asked}},
	} {
		var got [3]int
		for range 5 {
			got = [3]int{}
			for end := now + time.Second; now < end; now += pulse {
				g.Update(now, []int{step.load}, uint64(rate*now/time.Second))
				g.Allows(step.load/100, 100, false)
				for range 1000 {
					got[g.NextSearch()]++
				}
			}
		}
		if got != step.want {
			t.Errorf("at a load of %d: got %v, want %v", step.load, got, step.want)
		}
	}
}
