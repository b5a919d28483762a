package node

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// waitingRoom returns the most that copies which wait may take of a machine's
// memory: once in the shards, and once more in the search.
func waitingRoom(memory uint64) int { return int(min(max(memory/16, 75_000_000), 1_000_000_000)) }

// heldBytes is the most that a held copy of a repairable frame takes, at its leader.
func heldBytes(f *frame.Format) int {
	const records = 200                                // Held, Suspect, their slots, and the report's header
	return records + f.Layout(frame.Strong).Size()*9/8 // the allocator rounds up
}

// maxHeld returns how many copies a shard may hold, so that they fit the node
// with the most replicas even if it leads them all.
func maxHeld(top *api.Topology, f *frame.Format, room int) int {
	if longest := longestFormat(top); longest != nil && longest.ReadingLen() > f.ReadingLen() {
		f = longest
	}
	replicas, most := map[uint32]int{}, 1
	for _, shard := range top.Shards {
		for _, node := range shard.Nodes {
			replicas[node]++
			most = max(most, replicas[node])
		}
	}
	return room / heldBytes(f) / most
}

// waitingBytes returns a bound on the memory of the copies that wait here now.
func (n *Node) waitingBytes() int {
	bytes := n.pool.Bytes()
	for group := range n.shards {
		if h := n.hosted[group].Load(); h != nil {
			bytes += int(h.shard.summary.Load().totals.GetHeld()) * heldBytes(longestFormat(n.layout.get()))
		}
	}
	return bytes
}
