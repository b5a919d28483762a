package intake

import (
	"testing"
	"time"
)

func TestTheLimitAllowsForTheNetworkButNotForAQueue(t *testing.T) {
	const rate = 20_000
	for trip, want := range map[time.Duration]time.Duration{
		2 * time.Millisecond: queueFor, nearTrip: queueFor, 150 * time.Millisecond: 1300 * time.Millisecond, time.Minute: 2 * time.Second,
	} {
		g := gauge{depths: make([]int, 1)}
		g.trip.Store(int64(trip))
		g.update(time.Second, rate)
		if got := time.Duration(g.limit.Load()) * time.Second / rate; got != want {
			t.Errorf("with round trips of %v, reports may wait %v, want %v", trip, got, want)
		}
	}
}
