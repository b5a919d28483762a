package health

import (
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
