package steering

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

func TestAParentThatBeganAgainEmptyBeginsNoChildThatHasServed(t *testing.T) {
	shards := shardmap.Of(&api.Topology{Shards: []*api.Placement{{Children: []uint32{2, 3}}}})
	for _, c := range []struct {
		served   bool
		sessions uint64
		spared   int
	}{{true, 0, 2}, {true, 1, 0}, {false, 0, 0}} {
		cluster := map[uint32]*api.NodeStatus{1: {Replicas: []*api.ReplicaStatus{{LastIndex: 2, Totals: &api.ShardTotals{Sessions: c.sessions}}}}}
		if begun := splitOf(shards, 0, cluster, c.served).Begun; len(begun) != c.spared {
			t.Errorf("%+v: the split leaves out %v", c, begun)
		}
	}
}

func TestAParentWithSessionsBeginsNoChildThatHasALog(t *testing.T) {
	shards := shardmap.Of(&api.Topology{Shards: []*api.Placement{{Children: []uint32{2, 3}}}})
	cluster := map[uint32]*api.NodeStatus{1: {Replicas: []*api.ReplicaStatus{{LastIndex: 2, Totals: &api.ShardTotals{Sessions: 1}}, {Group: 3, LastIndex: 1}}}}
	if begun := splitOf(shards, 0, cluster, true).Begun; len(begun) != 1 || begun[0] != 3 {
		t.Errorf("the split leaves out %v", begun)
	}
}
