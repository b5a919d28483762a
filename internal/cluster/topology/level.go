package topology

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
)

// Has reports whether a rule is in force in a cluster. Each shard takes it up a moment later, by its own log.
func Has(t *api.Topology, r levels.Rule) bool { return levels.Level(t.GetLevel()).Has(r) }

// CheckLevel says why this release cannot serve a cluster of some level, if it cannot.
func CheckLevel(level uint32) error {
	if level < levels.Oldest {
		return fmt.Errorf("the cluster has not been made final at level %d, and %w", levels.Oldest, levels.ErrTooOld)
	}
	if level > levels.Newest {
		return fmt.Errorf("this release is too old for its cluster, which has taken up formats of level %d: it reads up to level %d, so install a newer one", level, levels.Newest)
	}
	return nil
}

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

// CheckRaise says why a cluster cannot take up a level, if it cannot. Every node that
// may still come back must answer, since a silent one may run the last release.
func CheckRaise(cluster *api.ClusterStatus, level uint32) error {
	for _, node := range cluster.Nodes {
		switch {
		case node.Error != "":
			return fmt.Errorf("node %d does not answer, so its release is unknown: start it, or replace it", node.Id)
		case node.Level < level:
			return fmt.Errorf("node %d reads formats only up to level %d: upgrade it first", node.Id, node.Level)
		}
	}
	return nil
}
