package health

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestTotalsHaveEachMeterOnceOrSayThatTheyArePartial(t *testing.T) {
	replica := func(group uint32, sessions, clean, lost uint64) *api.ReplicaStatus {
		return &api.ReplicaStatus{Group: group, Ready: true, Totals: &api.ShardTotals{Sessions: sessions, ReadingsClean: clean, Losses: lost}}
	}
	whole, sealed, lower, upper := replica(0, 100, 500, 10), replica(0, 0, 500, 0), replica(2, 60, 0, 4), replica(3, 40, 0, 6)
	replayed := replica(0, 100, 200, 3)
	replayed.Applied, replayed.Totals.Behind = 99, true
	for name, c := range map[string]struct {
		replicas []*api.ReplicaStatus
		partial  bool
	}{
		"a replica has just replayed its log":   {[]*api.ReplicaStatus{whole, replayed}, false},
		"the only one has":                      {[]*api.ReplicaStatus{replayed}, true},
		"one replica has split":                 {[]*api.ReplicaStatus{whole, sealed, lower, upper}, false},
		"it split while its node answered":      {[]*api.ReplicaStatus{whole, lower, upper}, false},
		"its children have yet to answer":       {[]*api.ReplicaStatus{sealed, whole}, false},
		"all have split, and a child is unseen": {[]*api.ReplicaStatus{sealed, lower}, true},
	} {
		pending := &api.Placement{State: api.ShardState_SHARD_STATE_PENDING}
		top := &api.Topology{MetadataGroup: 1, Metadata: &api.Placement{}, Shards: []*api.Placement{{Children: []uint32{2, 3}}, {}, pending, pending}}
		got := Assess(&api.ClusterStatus{Topology: top, Nodes: []*api.NodeStatus{{Id: 1, Replicas: c.replicas}}}, time.Now()).Totals
		if got.Partial != c.partial || !c.partial && (got.Sessions != 100 || got.Clean != 500 || got.Lost != 10) {
			t.Errorf("when %s, the totals are %+v", name, got)
		}
	}
}

func TestASilenceIsMeasuredByTheMetersIntervalsAlone(t *testing.T) {
	status := &api.ClusterStatus{Topology: &api.Topology{Metadata: &api.Placement{}, Shards: []*api.Placement{{}}}, Nodes: []*api.NodeStatus{{
		Id: 1, UptimeS: 160,
		Stations: []*api.StationStatus{{Reports: 3_270_000, LastReportUnixMs: now.Add(-time.Minute).UnixMilli()}}, // mostly in a burst
		Replicas: []*api.ReplicaStatus{{Ready: true,
			Totals: &api.ShardTotals{Verdicts: 3_270_000, ReadingsClean: 3_270_000, Losses: 50, Unheard: 180_007, Belated: 7, OverduePerS: 3000}}},
	}}}
	if got := Assess(status, now).Totals; got.Overdue != 60*3000 || got.OverduePerS != 3000 || got.Missing != got.Lost+got.Overdue {
		t.Errorf("after a minute the totals are %+v", got)
	}
}
