package topology

import (
	"slices"

	"fernmoor.example/reweave/api"
)

// Answers reports whether a node gave its status.
func Answers(status *api.ClusterStatus, id uint32) bool {
	return slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Id == id && n.Error == "" })
}

// Runs reports whether a node gave its status, or was only slow to.
func Runs(status *api.ClusterStatus, id uint32) bool {
	return Answers(status, id) || slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Id == id && n.Slow != nil })
}

// GroupsNeeding returns the groups that cannot commit without a node, and of which it may hold a part.
func GroupsNeeding(status *api.ClusterStatus, id uint32) (needing []uint32) {
	if n := Find(status.Topology, id); n == nil || n.State == removed {
		return nil
	}
	placements, answering := Groups(status.Topology), 0
	groups := make([]groupView, len(placements))
	for _, n := range status.Nodes {
		if n.Error == "" {
			answering++
		}
		for _, r := range n.Replicas {
			if int(r.Group) < len(groups) {
				groups[r.Group].add(status, id, n.Id, r)
			}
		}
	}
	// A group with no data in reach begins again only on all the nodes that the metadata group has given it. To get those, some node must be replaced.
	mustReplace := answering < NodesNeeded(status.Topology) || groups[MetadataGroup(status.Topology)].alone
	for number, g := range groups {
		placement := placements[number]
		switch {
		case g.serves, placement.State == pending, Unused(placement):
		case !g.hasData && !mustReplace, g.hasData && slices.Contains(slices.Concat(g.voters, placement.Nodes), id):
			needing = append(needing, uint32(number))
		}
	}
	return needing
}

// groupView is what the replicas that answer say of a group.
type groupView struct {
	voters  []uint32 // that any of them knows
	hasData bool
	serves  bool // it has a leader, most of whose voters answer and will stay
	alone   bool // that leader is the only voter, as after an accepted loss
}

func (g *groupView) add(status *api.ClusterStatus, leaving, node uint32, r *api.ReplicaStatus) {
	g.voters, g.hasData = append(g.voters, r.Voters...), g.hasData || r.LastIndex > 0
	silent := slices.DeleteFunc(slices.Clone(r.Voters), func(voter uint32) bool { return voter != leaving && Answers(status, voter) })
	if r.Leader == node && 2*len(silent) < len(r.Voters) {
		g.serves, g.alone = true, len(r.Voters) == 1
	}
}
