package health

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/topology"
)

func TestStatusAdvisesAndFollowsASplit(t *testing.T) {
	s := proto.CloneOf(sound())
	s.Topology.Level = levels.Newest
	want := func(says ...string) {
		t.Helper()
		r := Assess(s, now)
		for _, text := range says {
			if r.State != Healthy || !strings.Contains(r.String(), text) {
				t.Fatalf("want a healthy cluster, and %q:\n%s", text, r)
			}
		}
	}
	if text := Assess(s, now).String(); strings.Contains(text, "split") {
		t.Errorf("a small cluster is told:\n%s", text)
	}
	s.Nodes[0].Replicas[1].Totals.Sessions, s.Nodes[2].ReadersMissingSplits = 3_100_000, []string{"consumer:old"}
	want("over 3,000,000 sessions in shard 1", "reweave cluster split", "consumer:old")

	var err error
	if s.Topology, err = topology.Apply(s.Topology, &api.TopologyChange{Change: &api.TopologyChange_Split{Split: &api.Split{Shards: []uint32{1}}}}); err != nil {
		t.Fatal(err)
	}
	want("4 of 4 shards", "under way in shard 1")

	s.Topology.Shards[1].State, s.Nodes[0].Replicas[1].Totals.Sessions = api.ShardState_SHARD_STATE_SEALED, 0
	for _, child := range s.Topology.Shards[1].Children {
		s.Topology.Shards[child].State = api.ShardState_SHARD_STATE_LIVE
		for _, n := range s.Nodes {
			n.Replicas = append(n.Replicas, &api.ReplicaStatus{Group: child, Leader: 1, Ready: true, Totals: &api.ShardTotals{ReadingsClean: 10}})
		}
	}
	want("5 of 5 shards", "5 live, and 1 that", "4,020 clean", "400 readings behind")
}

func TestStatusTellsOfASplitThatTheTopologyLacks(t *testing.T) {
	s := proto.CloneOf(sound())
	s.Topology.Level = levels.Newest
	split, err := topology.Apply(s.Topology, &api.TopologyChange{Change: &api.TopologyChange_Split{Split: &api.Split{Shards: []uint32{1}}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range s.Nodes {
		n.Replicas[1].UnknownChildren = split.Shards[1].Children
	}
	if r := Assess(s, now); r.State != Unavailable || r.Problems[0].Kind != "split_lost" || !strings.Contains(r.String(), "3 of 4 shards") {
		t.Errorf("a lost split shows as:\n%s", r)
	}
	s.Topology = split
	if r := Assess(s, now); r.State != Healthy {
		t.Errorf("a leader whose topology lags shows as:\n%s", r)
	}
}
