package health

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/api"
)

// Vouch is what an operator's word could do for a cluster, as one node sees that.
type Vouch struct {
	// Nodes are those to vouch for. There are none if that would end no group's wait.
	Nodes []uint32
	// Serving is how many groups would then have a leader, those that have one already included.
	Serving int
}

// VouchFor reads a status. Most of a group's voters must say that they would go on.
func VouchFor(status *api.ClusterStatus) Vouch { return remedyOf(groupsOf(status)) }

func remedyOf(groups []Group) (v Vouch) {
	for _, g := range groups {
		switch {
		case g.elected:
			v.Serving++
		case len(g.vouchable) > 0 && len(g.vouchable) >= g.majority:
			v.Serving++
			v.Nodes = append(v.Nodes, g.vouchable...)
		}
	}
	slices.Sort(v.Nodes)
	v.Nodes = slices.Compact(v.Nodes)
	return v
}

// Command is the command line that vouches for exactly these nodes.
func (v Vouch) Command() string {
	command := "reweave cluster vouch --yes"
	for _, node := range v.Nodes {
		command += fmt.Sprint(" ", node)
	}
	return command
}
