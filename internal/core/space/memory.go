package space

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/topology"
)

// WaitingRoom returns the most that copies which wait may take of a machine's
// memory: once in the shards, and once more in the search.
func WaitingRoom(memory uint64) int { return int(min(max(memory/16, 75_000_000), 1_000_000_000)) }

// HeldBytes is the most that a held copy of a repairable frame takes, at its leader.
func HeldBytes(f *frame.Format) int {
	const records = 200                                // Held, Suspect, their slots, and the report's header
	return records + f.Layout(frame.Strong).Size()*9/8 // the allocator rounds up
}

// MaxHeld returns how many copies a shard may hold, so that they fit the node
// with the most replicas even if it leads them all.
func MaxHeld(top *api.Topology, f *frame.Format, room int) int {
	if longest := topology.LongestFormat(top); longest != nil && longest.ReadingLen() > f.ReadingLen() {
		f = longest
	}
	replicas, most := map[uint32]int{}, 1
	for _, shard := range top.Shards {
		for _, node := range shard.Nodes {
			replicas[node]++
			most = max(most, replicas[node])
		}
	}
	return room / HeldBytes(f) / most
}
