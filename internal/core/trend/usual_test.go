package trend

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestNeitherABurstNorASilenceChangesTheUsualRate(t *testing.T) {
	var s Shard
	var now time.Duration
	var verdicts uint64
	var last *api.Trend
	for _, phase := range []struct{ seconds, rate uint64 }{{20, 100_000}, {120, 3000}, {20, 100_000}, {3600, 0}} {
		for range phase.seconds {
			now, verdicts = now+time.Second, verdicts+phase.rate
			last = s.Observe(now, &api.ReplicaStatus{Ready: true, Totals: &api.ShardTotals{Verdicts: verdicts}})
		}
	}
	if got := last.GetUsualVerdictsPerS(); got != 3000 {
		t.Errorf("the usual rate is %v", got)
	}
}
