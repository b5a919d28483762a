package admin

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/core/space"
)

// MemoryFull reports whether this node has no room for more sessions.
func (n *Node) MemoryFull() bool {
	spare := n.SpareMemory()
	return spare != nil && *spare == 0
}

// checkMemory refuses sessions while any node has no room for more. Replicas grow alike, so the nodes would be killed together.
// The code is one after which sync tries again.
func (n *Node) checkMemory() error {
	alive := n.Router.Alive()
	full := space.Outgrown(n.Layout.Get(), func(node uint32) uint32 { return alive[node].GetMostReplicas() })
	if n.MemoryFull() {
		full = append(full, n.ID)
	}
	for id, beacon := range alive {
		if beacon.MemoryFull {
			full = append(full, id)
		}
	}
	if len(full) > 0 {
		return status.Errorf(codes.Unavailable, "the memory of node %d is nearly full: give it more, or add a node", slices.Min(full))
	}
	return nil
}
