package trend

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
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

// afterBacklog gives the trend 200 s into a window that began with 50,000 readings lost. A backlog brings them from second 100 to
// 110. Another 10 are delivered each second, and 10 are lost in each of 50 seconds.
func afterBacklog(losingFrom uint64) (last *api.Trend) {
	var s Shard
	since := func(second, from, seconds uint64) uint64 { return min(max(second, from)-from, seconds) }
	for second := range uint64(201) {
		back := 5000 * since(second, 100, 10)
		last = s.Observe(time.Duration(second)*time.Second, &api.ReplicaStatus{Ready: true, Totals: &api.ShardTotals{
			ReadingsClean: 10*second + back, Losses: 50_000 + 10*since(second, losingFrom, 50), LossesTakenBack: back}})
	}
	return last
}

func TestABacklogMakesUpForNoNewLoss(t *testing.T) {
	if got := afterBacklog(115); got.Lost != 500 || got.Delivered != 2000 {
		t.Errorf("with losses after the backlog: %v", got)
	}
	knownbug.Expect(t, "backlog-cancels-earlier-losses", func() error {
		if got := afterBacklog(40); got.Lost != 500 {
			return fmt.Errorf("with losses before the backlog: %v", got)
		}
		return nil
	})
}
