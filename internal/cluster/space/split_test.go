package space

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestASplitSaysWhyItMustWait(t *testing.T) {
	for want, change := range map[string]func(*api.NodeStatus){
		"":                       func(*api.NodeStatus) {},
		"consumer:a, consumer:b": func(n *api.NodeStatus) { n.ReadersMissingSplits = []string{"consumer:b", "consumer:a"} },
		"node 2 does not answer": func(n *api.NodeStatus) { n.Error = "refused" },
		"catching up":            func(n *api.NodeStatus) { n.Replicas[0].Ready = false },
		"still moving":           func(n *api.NodeStatus) { n.Replicas[0].Voters = []uint32{1, 2, 4} },
		"shard 0 on node 2":      func(n *api.NodeStatus) { n.Replicas = nil },
		"needs 709 MB of memory": func(n *api.NodeStatus) { n.SpareMemoryBytes = SpareMemory(4<<30, 3<<30) },
		"has 512 MB free":        func(n *api.NodeStatus) { n.DiskFreeBytes = 512 << 20 },
	} {
		nodes := []uint32{3, 1, 2}
		cluster := &api.ClusterStatus{Topology: &api.Topology{Shards: []*api.Placement{{Nodes: nodes}, {Nodes: nodes, State: api.ShardState_SHARD_STATE_SPLITTING}}}}
		for id := range uint32(3) {
			cluster.Nodes = append(cluster.Nodes, &api.NodeStatus{Id: id + 1, DiskFreeBytes: 2 << 30, DiskTotalBytes: 1 << 34, Replicas: []*api.ReplicaStatus{
				{Ready: true, Voters: []uint32{1, 2, 3}, Totals: &api.ShardTotals{Sessions: 2_250_000}},
			}})
		}
		cluster.Nodes = append(cluster.Nodes, &api.NodeStatus{Id: 4, Error: "down, and holds neither shard"})
		change(cluster.Nodes[1])
		if err := CheckSplit(cluster, []uint32{0, 1}); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if err := CheckSplit(cluster, []uint32{1}); err != nil {
			t.Errorf("a split that is under way was refused: %v", err)
		}
	}
}

func TestASplitsRefusalNamesTheNodeThatIsDown(t *testing.T) {
	cluster := &api.ClusterStatus{
		Topology: &api.Topology{Shards: []*api.Placement{{Nodes: []uint32{1, 2}}}},
		Nodes:    []*api.NodeStatus{{Id: 1, Replicas: []*api.ReplicaStatus{{}}}, {Id: 2, Error: "refused"}},
	}
	if err := CheckSplit(cluster, []uint32{0}); err == nil || !strings.Contains(err.Error(), "node 2 does not answer") {
		t.Errorf("it gave %v", err)
	}
}
