package admin

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/space"
	"fernmoor.example/reweave/internal/core/topology"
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

// checkGrowth refuses more replicas than the nodes have the memory for. They would all be killed together.
func (n *Node) checkGrowth(change *api.TopologyChange) error {
	if change.GetReplicas() == 0 {
		return nil
	}
	now, alive := n.Layout.Get(), n.Router.Alive()
	next, err := topology.Apply(now, change)
	if grows := err == nil && topology.NodesNeeded(next) > topology.NodesNeeded(now); !grows { // the metadata group has the last word on a refusal
		return nil
	}
	overfilled := space.Overfilled(now, next, func(node uint32) uint32 {
		if node == n.ID {
			return n.MostReplicas()
		}
		return alive[node].GetMostReplicas()
	})
	if len(overfilled) > 0 {
		return status.Errorf(codes.FailedPrecondition, "nodes %v lack the memory for their share of %d replicas: add nodes first", overfilled, change.GetReplicas())
	}
	return nil
}

// holdBack has a zone's first node join as dead, if it may lack the memory for all of the zone's replicas.
// It is marked active once it has said how much it has, and that is enough, or once others have joined it.
func (n *Node) holdBack(change *api.TopologyChange) {
	now, alive := n.Layout.Get(), n.Router.Alive()
	newcomer := topology.Newcomer(now, change)
	if newcomer.GetZone() == "" || slices.ContainsFunc(topology.Active(now), func(other *api.Node) bool { return other.Zone == newcomer.Zone }) {
		return
	}
	machineOf := func(node uint32) space.Machine {
		if node == n.ID {
			return space.Machine{MostReplicas: n.MostReplicas()}
		}
		return space.Machine{MostReplicas: alive[node].GetMostReplicas()}
	}
	if next, err := topology.Apply(now, change); err == nil && len(space.OverfilledNewcomers(now, next, []uint32{newcomer.Id}, machineOf)) > 0 {
		newcomer.State = api.NodeState_NODE_STATE_DEAD
	}
}
