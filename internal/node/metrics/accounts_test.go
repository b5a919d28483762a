package metrics

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

// A counter may not fall, so what is taken back has one of its own.
func TestTakingBackLowersNoCounter(t *testing.T) {
	totals := &api.ShardTotals{Rescues: 100, Losses: 100}
	n := New(func() *api.NodeStatus {
		return &api.NodeStatus{Id: 1, Replicas: []*api.ReplicaStatus{{Leader: 1, Ready: true, Totals: totals}}}
	})
	scrape(n)
	totals = &api.ShardTotals{Rescues: 103, RescuesTakenBack: 1, Losses: 105, LossesTakenBack: 70}
	text := scrape(n)
	for _, want := range []string{"rescued_total 3", "lost_total 5", `taken_back_total{was="rescued"} 1`, `taken_back_total{was="lost"} 70`} {
		if !strings.Contains(text, "\nreweave_readings_"+want+"\n") {
			t.Errorf("no reweave_readings_%s", want)
		}
	}
}
