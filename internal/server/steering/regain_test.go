package steering

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shardmap"
)

func TestNoSplitIsRegainedWhileItsShardMayHaveGoneOnElsewhere(t *testing.T) {
	in := func(lineage uint64) *api.NodeStatus {
		return &api.NodeStatus{Replicas: []*api.ReplicaStatus{{Group: 7, Term: lineage<<32 + 5}}}
	}
	for name, cluster := range map[string]map[uint32]*api.NodeStatus{
		"sound":               {1: in(0), 2: in(0), 3: {}, 4: {}},
		"a silent member":     {1: in(0), 2: in(0), 4: {}},
		"a forced member":     {1: in(0), 2: in(0), 3: in(1)},
		"a forced non-member": {1: in(0), 2: in(0), 3: in(0), 4: in(1)},
	} {
		if err := checkNotOverruled(cluster, []uint32{1, 2, 3}, 7, 0); (err == nil) != (name == "sound") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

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
