package provision

import (
	"testing"

	"fernmoor.example/reweave/api"
)

// `cluster remove` would otherwise bar the node that has the last good copy.
func TestAMoveIsNotDoneWhileAFormerMemberMayHaveWhatTheOthersLack(t *testing.T) {
	members := []uint32{1, 2, 3}
	top := &api.Topology{Shards: []*api.Placement{{Nodes: members}}, Metadata: &api.Placement{Nodes: members}}
	for _, c := range []struct{ damaged, kept, done bool }{{false, true, true}, {true, false, true}, {true, true, false}} {
		nodes := []*api.NodeStatus{{Id: 4}}
		if c.kept {
			nodes[0].Replicas = []*api.ReplicaStatus{{Group: 0}}
		}
		for _, id := range members {
			nodes = append(nodes, &api.NodeStatus{Id: id, Replicas: []*api.ReplicaStatus{
				{Group: 0, Ready: true, Voters: members, Damaged: c.damaged}, {Group: 1, Ready: true, Voters: members},
			}})
		}
		if m := movesOf(top, nodes, 0); (m.Settled == m.Groups) != c.done || (m.Lender == 0) != c.done {
			t.Errorf("%+v: %v", c, m)
		}
	}
}
