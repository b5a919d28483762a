package topology

import (
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

// FullShare is that of a node which holds as many replicas as any other.
const FullShare = 4

// Share returns a node's claim to replicas. It is never 0, since a node with no work would show nothing of its pace.
func Share(n *api.Node) int { return FullShare - int(min(n.GetSparedQuarters(), FullShare-1)) }

// Spare gives an active node another share, and places the groups again. In any other case it returns t itself.
func Spare(t *api.Topology, node, quarters uint32) *api.Topology {
	if n := Find(t, node); n.GetState() != active || n.SparedQuarters == quarters || quarters >= FullShare {
		return t
	}
	next := proto.CloneOf(t)
	Find(next, node).SparedQuarters = quarters
	place(next)
	next.Version++
	return next
}

// evens reports whether moving one piece of work between two nodes lowers the sum of load² / weight. Between equals, that takes a difference of two.
func evens(fromLoad, fromWeight, toLoad, toWeight int) bool {
	return (2*toLoad+1)*fromWeight < (2*fromLoad-1)*toWeight
}
