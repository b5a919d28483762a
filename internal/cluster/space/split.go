package space

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
)

const (
	// sessionBytes is what a session takes in a replica's memory, and more than it takes on disk.
	sessionBytes = 330
	// LeastDiskPerShard leaves room beside the segments in which its feeds end.
	LeastDiskPerShard = 20 << 20
)

// CheckSplit says why some shards should not be split now, if there is a reason.
// It passes over those that are not live, which the topology's own rules deal with.
func CheckSplit(cluster *api.ClusterStatus, numbers []uint32) error {
	shards := cluster.Topology.GetShards()
	numbers = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(numbers))), func(number uint32) bool {
		return uint64(number) >= uint64(len(shards)) || shards[number].State != api.ShardState_SHARD_STATE_LIVE
	})
	if len(numbers) == 0 {
		return nil // so a call that is repeated succeeds
	}
	var readers []string
	for _, node := range cluster.Nodes {
		readers = append(readers, node.ReadersMissingSplits...)
	}
	if slices.Sort(readers); len(readers) > 0 {
		return fmt.Errorf("these read the feeds with a program that would miss the new shards: %s. Upgrade or stop each, and try again",
			strings.Join(slices.Compact(readers), ", "))
	}
	var refusal error
	for _, node := range cluster.Nodes {
		placed := slices.DeleteFunc(slices.Clone(numbers), func(number uint32) bool { return !slices.Contains(shards[number].Nodes, node.Id) })
		err := checkSplitOn(node, shards, placed)
		if err != nil && node.Error != "" { // the others may be waiting only for its successor's election
			return err
		}
		refusal = cmp.Or(refusal, err)
	}
	return cmp.Or(refusal, checkNumbersFree(cluster))
}

// checkNumbersFree keeps a split from giving out the numbers of one that an accepted loss took from the topology.
func checkNumbersFree(cluster *api.ClusterStatus) error {
	if !topology.FollowsLoss(cluster.Topology) {
		return nil
	}
	groups, held := topology.Groups(cluster.Topology), map[uint32]bool{}
	for _, node := range cluster.Nodes {
		for _, r := range node.Replicas {
			if int(r.Group) >= len(groups) || len(r.UnknownChildren) > 0 && len(groups[r.Group].GetChildren()) == 0 {
				return fmt.Errorf("node %d has returned with shard %d, of a split that an accepted loss undid. "+
					"If that is still so once 'reweave status' finds every shard healthy, move the node's data directory aside, and let it catch up", node.Id, r.Group)
			}
			held[r.Group] = held[r.Group] || r.Ready
		}
	}
	for _, number := range shardmap.Of(cluster.Topology).Live() {
		if !held[uint32(number)] {
			return fmt.Errorf("shard %d waits, and its missing nodes may have split it: start them, or accept its loss", number)
		}
	}
	return nil
}

func checkSplitOn(node *api.NodeStatus, shards []*api.Placement, numbers []uint32) error {
	if len(numbers) == 0 {
		return nil
	} else if node.Error != "" {
		return fmt.Errorf("node %d does not answer, and a split needs every replica of shard %d: start the node, or replace it", node.Id, numbers[0])
	}
	var largest uint64
	for _, number := range numbers {
		at := slices.IndexFunc(node.Replicas, func(r *api.ReplicaStatus) bool { return r.Group == number })
		if at < 0 || !isSoundVoter(node.Replicas[at], shards[number]) {
			return fmt.Errorf("the replica of shard %d on node %d is still moving or catching up: try again when 'reweave status' finds the nodes healthy", number, node.Id)
		}
		largest = max(largest, node.Replicas[at].Totals.GetSessions())
	}
	// A node splits one shard at a time, and holds it twice until the children are stored.
	second := largest * sessionBytes
	if node.SpareMemoryBytes != nil && *node.SpareMemoryBytes < second {
		return fmt.Errorf("node %d needs %d MB of memory for a second copy of a shard, and has %d MB to spare: give it more, or add a node first",
			node.Id, second>>20+1, *node.SpareMemoryBytes>>20)
	}
	kept := keptCopies(node, numbers)
	if disk := 2*second + 2*LeastDiskPerShard*uint64(len(numbers)) + kept; node.DiskFull || node.DiskTotalBytes > 0 && node.DiskFreeBytes < disk {
		return fmt.Errorf("node %d needs %d MB of disk for the new shards, %d MB of it for copies of kept frames, and has %d MB free: make room, or split fewer",
			node.Id, disk>>20+1, kept>>20, node.DiskFreeBytes>>20)
	}
	return nil
}

// keptCopies returns what a node's kept frames can come to after some splits. Each child inherits its parent's whole feed. Their
// files are links at first, but a replica that is rebuilt gets its own, so the children of earlier splits may yet need theirs too.
func keptCopies(node *api.NodeStatus, splitting []uint32) (bytes uint64) {
	for _, r := range node.Replicas {
		if bytes += r.KeptFeedBytes; slices.Contains(splitting, r.Group) {
			bytes += r.KeptFeedBytes
		}
	}
	return bytes
}

func isSoundVoter(r *api.ReplicaStatus, placement *api.Placement) bool {
	return r.Ready && !r.Damaged && slices.Equal(slices.Sorted(slices.Values(r.Voters)), slices.Sorted(slices.Values(placement.Nodes)))
}

// SpareMemory returns how much more of a machine's memory may be kept in use, or nil if that is unknown.
func SpareMemory(memory, used uint64) *uint64 {
	if memory == 0 || used == 0 {
		return nil
	}
	return new(usable(memory) - min(usable(memory), used))
}
