package counters

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

// ofALargeFleet has no shared gaps, which are as nothing among millions of meters.
func ofALargeFleet(meters int) Limits {
	return Limits{UsualGaps: 1 + meters/8, MostGaps: 1 + meters/8 + 4*meters}
}

// closedWithinAWeek loses a frame in 30 for three weeks, and returns the share of those whose counters had closed a week later.
func (w *world) closedWithinAWeek(meters int, interval time.Duration) float64 {
	rng, week := rand.New(rand.NewPCG(1, 2)), uint32(OpenFor/interval)
	first := func(r table.Row) uint32 { return uint32(r) * 7919 }
	for r := range table.Row(meters) {
		w.add(first(r))
	}
	var closed, all float64
	lost := make([][]table.Row, 4*week)
	for round := range 3 * week {
		w.clock += interval
		for r := range table.Row(meters) {
			if rng.IntN(30) == 0 {
				lost[round+week] = append(lost[round+week], r)
			} else {
				w.take(r, first(r)+round)
			}
		}
		for _, r := range lost[round] {
			if all++; w.State(r, first(r)+round-week) != Open {
				closed++
			}
		}
	}
	return closed / all
}

func TestALostCounterStaysOpenForAWeekHoweverOftenAFleetSends(t *testing.T) {
	t.Parallel()
	for interval, meters := range map[time.Duration]int{5 * time.Minute: 100, time.Minute: 20, 10 * time.Second: 3} {
		loaded, w := newWorld(ofALargeFleet(meters)), newWorld(ofALargeFleet(meters))
		if closed := w.closedWithinAWeek(meters, interval); closed > 0 {
			t.Errorf("at one reading in %v, %.1f%% of the lost counters close within the week", interval, 100*closed)
		}
		pagesOfAWeek := meters * int(OpenFor/interval) / pageCounters
		if err := w.Check(); err != nil || w.gaps.Rows() > pagesOfAWeek*5/4 {
			t.Errorf("at one reading in %v it took %d gaps, for %d pages a week: %v", interval, w.gaps.Rows(), pagesOfAWeek, err)
		}
		if loaded.ReadPace(&codec.Cursor{Data: w.AppendPace(nil)}); loaded.pace != w.pace {
			t.Errorf("%v was loaded as %v", w.pace, loaded.pace)
		}
	}
}

func TestCountersThatOnlyLeapEarnNoGaps(t *testing.T) {
	w := newWorld(ofALargeFleet(1))
	r := w.add(0)
	for leap := range uint32(1000) {
		w.clock += time.Minute
		w.take(r, 100*leap)
	}
	if most := w.limits.MostGaps + 1; w.gaps.Rows() > most {
		t.Errorf("it took %d gaps, and may have %d", w.gaps.Rows(), most)
	}
}
