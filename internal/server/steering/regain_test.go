package steering

import (
	"testing"

	"fernmoor.example/reweave/api"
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
