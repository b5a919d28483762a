package space

import (
	"math"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// WaitingRoom returns the most that copies which wait may take of a machine's
// memory: once in the shards, and once more in the search.
func WaitingRoom(memory uint64) int {
	if memory == 0 { // it is unknown
		return 75_000_000
	}
	return int(min(memory/16, 1_000_000_000))
}

// HeldBytes is the most that a held copy of a repairable frame takes, at its leader.
func HeldBytes(f *frame.Format) int {
	const records = 200                                // Held, SearchRequest, their slots, and the report's header
	return records + f.Layout(frame.Strong).Size()*9/8 // the allocator rounds up
}

// MaxHeld returns how many copies a shard may hold, so that they fit the node
// with the most replicas even if it leads them all.
func MaxHeld(top *api.Topology, f *frame.Format, room int) int {
	if longest := topology.LongestFormat(top); longest != nil && longest.ReadingLen() > f.ReadingLen() {
		f = longest
	}
	most := 1
	for _, replicas := range replicasByNode(top) {
		most = max(most, replicas)
	}
	return room / HeldBytes(f) / most
}

func replicasByNode(top *api.Topology) map[uint32]int {
	replicas := map[uint32]int{}
	for _, shard := range topology.LiveShards(top) {
		for _, node := range shard.Nodes {
			replicas[node]++
		}
	}
	return replicas
}

// HeldReplicas counts the replicas of live shards that each node has, whether or not they are still placed on it.
func HeldReplicas(cluster *api.ClusterStatus) map[uint32]uint32 {
	held, groups, live := map[uint32]uint32{}, topology.Groups(cluster.Topology), topology.LiveShards(cluster.Topology)
	for _, node := range cluster.Nodes {
		for _, r := range node.Replicas {
			if int(r.Group) < len(groups) && slices.Contains(live, groups[r.Group]) {
				held[node.Id]++
			}
		}
	}
	return held
}

// MostReplicas returns how many replicas fit a machine's memory, given what the
// present ones keep in use, or 0 if that is unknown. Shards are of a size.
func MostReplicas(memory, used uint64, replicas int) uint32 {
	if memory == 0 || used == 0 || replicas == 0 {
		return 0
	}
	return uint32(min(max(usable(memory)*uint64(replicas)/used, 1), math.MaxUint32))
}

// Overfilled returns the nodes to which next would add more replicas than they have
// memory for. They would be killed, and their own replicas would then fall on the rest.
func Overfilled(now, next *api.Topology, mostReplicas func(node uint32) uint32) (nodes []uint32) {
	before := replicasByNode(now)
	for node, replicas := range replicasByNode(next) {
		if most := int(mostReplicas(node)); most > 0 && replicas > max(most, before[node]) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// Outgrown returns the nodes whose memory has no room for the replicas that they hold already.
func Outgrown(top *api.Topology, mostReplicas func(node uint32) uint32) []uint32 {
	return Overfilled(&api.Topology{}, top, mostReplicas)
}

// GarbageRoom returns the most garbage that fits a machine's memory, beside what is in use.
func GarbageRoom(memory, used uint64) uint64 {
	if memory == 0 { // it is unknown
		return math.MaxUint64
	}
	return max(forHeap(memory), used) - used
}

// forHeap leaves out the kernel's share, and the runtime's.
func forHeap(memory uint64) uint64 { return memory - memory/16 }

// usable leaves out garbage too.
func usable(memory uint64) uint64 { return forHeap(memory) - min(memory/8, 512<<20) }
