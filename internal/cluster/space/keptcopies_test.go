package space

import (
	"testing"

	"fernmoor.example/reweave/api"
)

// The children's files are links, so no split takes any of the free space until the node is rebuilt.
func TestShardsAreSplitOnlyWhileARebuiltNodeHasRoomForTheirKeptFrames(t *testing.T) {
	const disk, feed = 64 << 30, 5 << 30
	for _, allAtOnce := range []bool{false, true} {
		node := &api.NodeStatus{Id: 1, DiskTotalBytes: disk, DiskFreeBytes: disk - feed}
		cluster := &api.ClusterStatus{Topology: &api.Topology{}, Nodes: []*api.NodeStatus{node}}
		for asked := []uint32{0}; CheckSplit(cluster, asked) == nil && len(node.Replicas) < 100; {
			for range asked {
				number := uint32(len(node.Replicas))
				cluster.Topology.Shards = append(cluster.Topology.Shards, &api.Placement{Nodes: []uint32{1}})
				node.Replicas = append(node.Replicas, &api.ReplicaStatus{Group: number, Ready: true, Voters: []uint32{1}, KeptFeedBytes: feed})
				if allAtOnce && number > 0 {
					asked = append(asked, number)
				}
			}
		}
		if shards := uint64(len(node.Replicas)); shards*feed > disk || shards < 8 {
			t.Errorf("it came to %d shards, each with a copy of %d GB, on a disk of %d GB", shards, feed>>30, disk>>30)
		}
	}
}
