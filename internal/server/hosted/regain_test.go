package hosted

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/loop"
)

func TestFetchingOldHistoryRestsForMostOfTheTimeAndNeverForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var rests []time.Duration
		rounds, ended := []time.Duration{time.Second, time.Millisecond, time.Minute, 0, 0}, time.Now()
		workAndRest(ctx, loop.System, func() (time.Duration, bool) {
			work := rounds[len(rests)]
			if rests = append(rests, time.Since(ended)); len(rests) == len(rounds) {
				stop()
			}
			time.Sleep(work)
			ended = time.Now()
			return work, work > 0
		})
		if want := []time.Duration{mendEvery, 3 * time.Second, 3 * time.Millisecond, timing.Deadline, mendEvery}; !slices.Equal(rests, want) {
			t.Errorf("it rested for %v, want %v", rests, want)
		}
	})
}
