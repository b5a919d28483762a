package admin

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestASilentNodeMayHideACopyOnlyAfterALoss(t *testing.T) {
	for name, c := range map[string]struct {
		top  *api.Topology
		term uint64
		want []uint32
	}{
		"no loss":         {&api.Topology{Version: 7}, 9, nil},
		"a shard's loss":  {&api.Topology{Version: 7}, 1<<52 + 9, []uint32{2}},
		"a named history": {&api.Topology{Version: 7, Histories: []*api.History{{Name: 5}}}, 9, []uint32{2}},
	} {
		nodes := []*api.NodeStatus{{Id: 1, Replicas: []*api.ReplicaStatus{{Term: c.term}}}, {Id: 2, Error: "no answer"}}
		unreached, silent := Unerased(&api.ClusterStatus{Topology: c.top, Nodes: nodes})
		if !slices.Equal(unreached, c.want) || !slices.Equal(silent, []uint32{2}) {
			t.Errorf("after %s, nodes %v are unreached and %v silent", name, unreached, silent)
		}
	}
}
