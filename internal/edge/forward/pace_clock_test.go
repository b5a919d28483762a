package forward

import (
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
)

func TestAPaceCatchesUpWithAnyLiveTraffic(t *testing.T) {
	for _, perSecond := range []float64{100, 6000, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			pace, began := NewPace(0), time.Now()
			end := func() int { return int(perSecond * (1 + time.Since(began).Seconds())) } // a second's worth waits at the start
			go pace.keepAhead(t.Context(), func() (*api.Consumer, error) {
				return &api.Consumer{Unconfirmed: []*api.Span{{To: uint64(end() / 2)}, {Shard: 1, To: uint64(end() / 2)}}}, nil
			})
			for sent := 0; sent < end(); {
				due, err := pace.Take(t.Context(), 256)
				sent += due
				took := time.Since(began)
				if most := (catchUpRate + liveMargin*perSecond) * (took + longestBurst).Seconds(); err != nil || float64(sent) > most || took > 10*time.Second {
					t.Fatalf("at %v a second, it has sent %d of %d after %v: %v", perSecond, sent, end(), took, err)
				}
			}
		})
	}
}
