package topology

import (
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

// Level is the newest level of formats that this release knows. A cluster takes
// it up once all its nodes do, and no node of an earlier release can follow it then.
const Level = 3

// Raise returns the topology at a level, or t itself if it has reached that.
func Raise(t *api.Topology, level uint32) *api.Topology {
	if t.Level >= level {
		return t
	}
	next := proto.CloneOf(t)
	next.Level = level
	next.Version++
	return next
}

// CanRaise reports whether a cluster is below Level although every node that
// may still come back knows it.
func CanRaise(t *api.Topology, levelOf func(node uint32) uint32) bool {
	for _, node := range t.Nodes {
		if node.State != removed && levelOf(node.Id) < Level {
			return false
		}
	}
	return t.Level < Level
}
