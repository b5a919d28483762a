package pulse

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestPulsesFallInStepWhateverTheClocksSay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const period, ms = 20 * time.Millisecond, time.Millisecond
		span := func(name string, least, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(least), int64(most)).Draw(t, name))
		}
		oneWay, began := span("one way", 0, 200*ms), time.Unix(1.8e9, 0)
		var first, other step
		var now time.Duration
		for range 2 { // the second error is a clock that was stepped
			wrong := span("error", -30*time.Hour, 30*time.Hour)
			for pulse := range 3 * stepEvery / period {
				now += period
				queued := span("queued", 0, 15*ms) * min(pulse%10, 1)
				other.follow(1, first.stamp(began.Add(now)), 2*oneWay+queued, began.Add(now+oneWay+queued+wrong), now+oneWay+queued)
			}
			wall := began.Add(now)
			for _, p := range []time.Duration{period, strainedPeriod} {
				if apart := other.next(wall.Add(wrong), p, p/2).Add(-wrong).Sub(first.next(wall, p, p/2)); apart != 0 {
					t.Fatalf("pulses of %v begin %v apart", p, apart)
				}
			}
		}
	})
}

func TestOnlyTheFirstLivingNodeSetsTheTime(t *testing.T) {
	for from, follows := range map[uint32]bool{2: true, 4: false, 1: false} {
		p := New(Config{Self: 3, Living: func() []uint32 { return []uint32{4, 3, 2} }})
		if got := p.setsTheTime(from, p.cfg.Living()); got != follows {
			t.Errorf("following node %d is %v", from, got)
		}
	}
}
