package health

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

// Node 3 leads, and every replica that answers is ready.
func TestTheMarginCountsOnlyVotersThatCouldServeTogether(t *testing.T) {
	for name, c := range map[string]struct {
		size, want int
		spoil      func(n []*api.NodeStatus)
	}{
		"three":                  {3, 1, func([]*api.NodeStatus) {}},
		"three with a full disk": {3, 0, func(n []*api.NodeStatus) { n[0].DiskFull = true }},
		"three with a cut link":  {3, 0, func(n []*api.NodeStatus) { n[0].Unheard = []uint32{2} }},
		"five":                   {5, 2, func([]*api.NodeStatus) {}},
		"five with a full disk":  {5, 1, func(n []*api.NodeStatus) { n[4].DiskFull = true }},
		"five with one down": {5, 1, func(n []*api.NodeStatus) {
			for _, each := range n[1:] {
				each.Unheard = []uint32{1}
			}
			n[0].Replicas, n[0].Error = nil, "refused"
		}},
	} {
		voters := []uint32{1, 2, 3, 4, 5}[:c.size]
		placement := &api.Placement{Nodes: voters, Size: uint32(c.size)}
		status := &api.ClusterStatus{Topology: &api.Topology{Shards: []*api.Placement{placement}, Metadata: placement}}
		for _, id := range voters {
			n := &api.NodeStatus{Id: id}
			for group := range uint32(2) {
				n.Replicas = append(n.Replicas, &api.ReplicaStatus{Group: group, Leader: 3, Term: 1, Ready: true, Voters: voters})
			}
			status.Nodes = append(status.Nodes, n)
		}
		c.spoil(status.Nodes)
		if got := marginOf(groupsOf(status), status.Topology).Failures; got != c.want {
			t.Errorf("%s: %d failures to spare, want %d", name, got, c.want)
		}
	}
}

func TestAVoterThatIsNotPlacedIsAProblem(t *testing.T) {
	for leader, says := range map[uint32]string{1: "nodes 4, 5 should no longer vote", 0: "reweave cluster vouch --yes 1 2 3"} {
		status := sound()
		for _, id := range []uint32{4, 5} {
			status.Topology.Nodes = append(status.Topology.Nodes, &api.Node{Id: id, State: api.NodeState_NODE_STATE_REMOVED})
		}
		for _, n := range status.Nodes {
			for _, r := range n.Replicas {
				r.Voters, r.Leader, r.Ready, r.Vouchable = []uint32{1, 2, 3, 4, 5}, leader, leader != 0, leader == 0
			}
		}
		r := Assess(status, now)
		if r.State == Healthy || len(r.Problems) != 1 || !strings.Contains(r.Problems[0].What+r.Problems[0].Do, says) {
			t.Errorf("under leader %d it is %v: %+v", leader, r.State, r.Problems)
		}
	}
}
