package node

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/search"
)

// Copies that wait take at most maxWaitingBytes of a node: the search's part,
// and the rest held in the shards.
const (
	maxWaitingBytes = 150_000_000
	maxHeldBytes    = maxWaitingBytes - search.MaxBytes
)

// heldBytes is the most that a held copy of a repairable frame takes, at its leader.
func heldBytes(f *frame.Format) int {
	const records = 200                                // Held, Suspect, their slots, and the report's header
	return records + f.Layout(frame.Strong).Size()*9/8 // the allocator rounds up
}

// maxHeld returns how many copies a shard may hold, so that they fit the node
// with the most replicas even if it leads them all.
func maxHeld(top *api.Topology, f *frame.Format) int {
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
	return maxHeldBytes / heldBytes(f) / most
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
