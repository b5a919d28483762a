package trend

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestOnlyWhatIsRecentCounts(t *testing.T) {
	var s Shard
	var last *api.Trend
	for second := range uint64(3600) {
		trouble := min(second, 1800) // it ends halfway
		last = s.Observe(time.Duration(second)*time.Second, &api.ReplicaStatus{Ready: true, Totals: &api.ShardTotals{
			Verdicts: 5000 + 3*second, ReadingsClean: second, Losses: trouble, Unrecoverable: []uint64{0, 900 + trouble}}})
		if seen := min(second, 600); second <= 1800 && (last.Lost < seen || last.Lost > seen+30 || last.Unrecoverable[1] != last.Lost) {
			t.Fatalf("after %d s: %v", second, last)
		}
	}
	if last.Lost != 0 || last.Unrecoverable[1] != 0 || last.Verdicts != 3*last.Delivered || last.Seconds != float64(last.Delivered) {
		t.Errorf("long after the trouble: %v", last)
	}
}

func TestAConsumerStallsOnlyWhileReadingsWait(t *testing.T) {
	var s Shard
	var last *api.Trend
	for second := range uint64(200) {
		end := max(second, 100) // nothing comes at first
		last = s.Observe(time.Duration(second)*time.Second, &api.ReplicaStatus{Ready: true, Totals: &api.ShardTotals{ReadingsClean: end},
			Consumers: []*api.ConsumerLag{{Name: "dead", Confirmed: 100}, {Name: "slow", Confirmed: second / 2}, {Name: "in doubt", Confirmed: end}}})
	}
	if got := last.StalledS; got["dead"] != 99 || got["slow"] > 1 || got["in doubt"] != 0 {
		t.Errorf("stalled for %v", got)
	}
}
