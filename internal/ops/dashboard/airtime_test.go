package dashboard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/health"
)

func TestTheAirtimeSavedStaysAShareThroughASplit(t *testing.T) {
	var r rates
	poll := func(second int64, totals *api.ShardTotals) point {
		replica := &api.ReplicaStatus{Totals: totals}
		p, _, _ := r.update(&api.ClusterStatus{}, health.Report{Groups: []health.Group{{Furthest: replica, Ready: []uint32{1}}}}, time.Unix(second, 0))
		return p
	}
	poll(1, &api.ShardTotals{AirtimeUs: 9000, AirtimeAsPlainUs: 9000, AirtimeRetriesUs: 3000})
	if p := poll(2, &api.ShardTotals{AirtimeUs: 9500, AirtimeAsPlainUs: 9500}); p.AirtimeSaved != 0 { // its children have the retries
		t.Errorf("the share is %v", p.AirtimeSaved)
	}
}
