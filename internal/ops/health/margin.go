package health

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// adviseFiveFrom is the number of nodes at which two are often down at once, and a node's share of five replicas is small.
const adviseFiveFrom = 9

// Margin says how far a cluster is from a stop.
type Margin struct {
	// Replicas is how many each group should have.
	Replicas int `json:"replicas"`
	// Failures is how many more nodes may fail, whichever they are, with every group still serving.
	Failures int `json:"failures_to_spare"`

	adviseFive bool
}

func marginOf(groups []Group, top *api.Topology) Margin {
	m := Margin{Replicas: topology.NodesNeeded(top)}
	m.adviseFive = m.Replicas < quorum.MaxSize && len(topology.Active(top)) >= adviseFiveFrom
	m.Failures = quorum.Tolerance(m.Replicas)
	for _, g := range groups {
		m.Failures = min(m.Failures, g.spare)
	}
	return m
}

// spareVoters counts, beyond a majority, the voters that could take reports together: they are current, have
// room on their disks, are not slow, and hear each other. It goes by the leader's voters and not by the placement,
// since a group that is growing, or has had a loss accepted, has fewer than it should.
func spareVoters(leader uint32, views map[uint32]*api.ReplicaStatus, nodes []*api.NodeStatus) int {
	voters := views[leader].GetVoters()
	var able []*api.NodeStatus
	for _, n := range nodes {
		cutFrom := func(other *api.NodeStatus) bool {
			return slices.Contains(n.Unheard, other.Id) || slices.Contains(other.Unheard, n.Id)
		}
		if slices.Contains(voters, n.Id) && isCurrent(views[n.Id]) && !n.DiskFull && !tooSlowToSpare(n) && !slices.ContainsFunc(able, cutFrom) {
			able = append(able, n)
		}
	}
	return max(0, len(able)-quorum.Majority(len(voters)))
}

func (m Margin) row() string {
	return fmt.Sprintf("Replicas\t%d of each shard, and %s\n", m.Replicas, m.outlook())
}

func (m Margin) outlook() string {
	if m.Failures == 0 {
		return "no failure to spare"
	}
	return fmt.Sprintf("any %s can fail", english.Plural(m.Failures, "more node", "more nodes"))
}

func (m Margin) note() string {
	if !m.adviseFive {
		return ""
	}
	return "\nNote: with this many nodes, two are more often down at once, and that can stop some shard. `reweave cluster replicas 5` lets the cluster outlive any two.\n"
}
