package trend

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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

// afterBacklog gives the trend 200 s into a window that began with 50,000 readings lost. A backlog brings them from second 100 to
// 110. Another 10 are delivered each second, and 10 are lost in each of 50 seconds.
func afterBacklog(losingFrom uint64) (last *api.Trend) {
	var s Shard
	const older = 50_000
	s.Setbacks.Lost(0, 1, 0, older)
	totals := &api.ShardTotals{Losses: older}
	for second := range uint64(201) {
		last, totals = s.Observe(time.Duration(second)*time.Second, &api.ReplicaStatus{Ready: true, Totals: totals}), proto.CloneOf(totals)
		totals.ReadingsClean += 10
		if second >= losingFrom && second < losingFrom+50 {
			s.Setbacks.Lost(totals.Losses, 1+second%2, uint32(older+20*second), uint32(older+20*second+10))
			totals.Losses += 10
		}
		for ; second >= 100 && totals.LossesTakenBack < min(older, 5000*(second-99)); totals.LossesTakenBack++ {
			s.Setbacks.Found(1, uint32(totals.LossesTakenBack), uint32(totals.LossesTakenBack+1))
			totals.ReadingsClean++
		}
	}
	return last
}

func TestABacklogMakesUpForNoNewLoss(t *testing.T) {
	for _, losingFrom := range []uint64{40, 80, 115} {
		if got := afterBacklog(losingFrom); got.Lost != 500 || got.Delivered != 2000 {
			t.Errorf("with losses from second %d: %v", losingFrom, got)
		}
	}
}

// After an outage every meter of a large shard shows a gap, and its backlog then fills it.
func TestMoreGapsThanAreRememberedAreStillTakenBack(t *testing.T) {
	const meters, each = 500_000, 4
	for _, staying := range []uint64{0, 100_000, meters} {
		var s Shard
		s.Observe(0, &api.ReplicaStatus{Ready: true, Totals: &api.ShardTotals{}})
		for session := range uint64(meters) {
			s.Setbacks.Lost(each*session, session, 7, 7+each)
		}
		for session := staying; session < meters; session++ {
			s.Setbacks.Found(session, 7, 7+each)
		}
		got := s.Observe(time.Minute, &api.ReplicaStatus{Ready: true, Totals: &api.ShardTotals{Losses: each * meters}}).Lost
		if want := each * staying; got < want*85/100 || got > want*115/100 || len(s.Setbacks.losses.all) > mostSetbacks {
			t.Errorf("%d are lost, of which it tells %d from %d gaps", want, got, len(s.Setbacks.losses.all))
		}
	}
}
