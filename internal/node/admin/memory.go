package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/cluster/topology"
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

// checkGrowth refuses a change that gives nodes more replicas than they have the memory for. They would all be killed together.
// A replacement is never refused, so a lost node can always be barred: its replicas go to the newcomer.
func (s Service) checkGrowth(ctx context.Context, change *api.TopologyChange) error {
	now := s.Layout.Get()
	var share string
	switch leaving := cmp.Or(change.GetDrain(), change.GetRemove()); {
	case leaving != 0:
		share = fmt.Sprintf("node %d's replicas: add a node first, or replace this one", leaving)
	case int(change.GetReplicas()) > topology.NodesNeeded(now):
		share = fmt.Sprintf("%d replicas: add nodes first", change.GetReplicas())
	default:
		return nil
	}
	next, err := topology.Apply(now, change)
	if valid := err == nil; !valid || len(space.Overfilled(now, next, s.mostReplicasOf)) == 0 { // the metadata group has the last word on a refusal
		return nil
	}
	// A node may keep what it has yet to pass to a newcomer. Otherwise no running node of a full cluster could be replaced.
	held := space.HeldReplicas(s.clusterStatus(ctx, &api.StatusRequest{}))
	overfilled := space.Overfilled(now, next, func(node uint32) uint32 {
		if most := s.mostReplicasOf(node); most > 0 {
			return max(most, held[node])
		}
		return 0
	})
	if len(overfilled) > 0 {
		return status.Errorf(codes.FailedPrecondition, "nodes %v lack the memory for their share of %s", overfilled, share)
	}
	return nil
}

// mostReplicasOf returns how many a node has the memory for, or 0 if that is unknown.
func (n *Node) mostReplicasOf(node uint32) uint32 {
	if node == n.ID {
		return n.MostReplicas()
	}
	return n.Router.Alive()[node].GetMostReplicas()
}

// holdBack has a zone's first node join as dead, if it may lack the memory for all of the zone's replicas.
// It is marked active once it has said how much it has, and that is enough, or once others have joined it.
func (n *Node) holdBack(change *api.TopologyChange) {
	now := n.Layout.Get()
	newcomer := topology.Newcomer(now, change)
	if newcomer.GetZone() == "" || slices.ContainsFunc(topology.Active(now), func(other *api.Node) bool { return other.Zone == newcomer.Zone }) {
		return
	}
	machineOf := func(node uint32) space.Machine { return space.Machine{MostReplicas: n.mostReplicasOf(node)} }
	if next, err := topology.Apply(now, change); err == nil && len(space.OverfilledNewcomers(now, next, []uint32{newcomer.Id}, machineOf)) > 0 {
		newcomer.State = api.NodeState_NODE_STATE_DEAD
	}
}
