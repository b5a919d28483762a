package space

import (
	"testing"

	"fernmoor.example/reweave/api"
)

func TestAfterALossNoSplitTakesNumbersThatMayBeInUse(t *testing.T) {
	for name, others := range map[string][]*api.ReplicaStatus{
		"sound":              {{Group: 1, Ready: true}},
		"a shard that waits": {{Group: 1}},
		"an unknown split":   {{Group: 1, Ready: true, UnknownChildren: []uint32{3, 4}}},
		"an unknown child":   {{Group: 1, Ready: true}, {Group: 3}},
	} {
		for version, followsLoss := range map[uint64]bool{9: false, 1 << 40: true} {
			cluster := &api.ClusterStatus{
				Topology: &api.Topology{Version: version, Shards: []*api.Placement{{}, {}}},
				Nodes:    []*api.NodeStatus{{Id: 1, Replicas: []*api.ReplicaStatus{{Ready: true}}}, {Id: 2, Replicas: others}},
			}
			if err := CheckSplit(cluster, []uint32{0}); (err != nil) != (followsLoss && name != "sound") {
				t.Errorf("%s, at version %d: got %v", name, version, err)
			}
		}
	}
}
