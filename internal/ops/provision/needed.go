package provision

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/core/topology"
)

// electionPatience outlasts the elections that follow a node's failure, or an accepted loss.
const electionPatience = 10 * time.Second

// checkSpare fails if some group cannot go on without a silent node. Barring that node
// would give up what only its disk holds, which is for accept-loss alone to do.
func (o Operator) checkSpare(ctx context.Context, status *api.ClusterStatus, id uint32) (err error) {
	for giveUp := time.Now().Add(electionPatience); ; {
		groups := groupsNeeding(status, id)
		if len(groups) == 0 {
			return nil
		} else if time.Now().After(giveUp) {
			return fmt.Errorf("nothing was changed, since the groups %v wait and may need node %d's disk. Start the nodes that `reweave status` names. "+
				"If their disks are gone for good, use `reweave cluster vouch` or `accept-loss` first", groups, id)
		}
		time.Sleep(500 * time.Millisecond)
		if status, err = o.Admin.GetStatus(ctx, &api.StatusRequest{}); err != nil {
			return err
		}
	}
}

// groupsNeeding returns the groups that cannot commit, and of which a node may hold a part.
func groupsNeeding(status *api.ClusterStatus, id uint32) (needing []uint32) {
	if n := topology.Find(status.Topology, id); n == nil || n.State == api.NodeState_NODE_STATE_REMOVED {
		return nil
	}
	placements, answering := topology.Groups(status.Topology), 0
	groups := make([]groupView, len(placements))
	for _, n := range status.Nodes {
		if n.Error == "" {
			answering++
		}
		for _, r := range n.Replicas {
			if int(r.Group) < len(groups) {
				groups[r.Group].add(status, n.Id, r)
			}
		}
	}
	// A group with no data in reach begins again only on three nodes that the metadata group has given it. To get those, some node must be replaced.
	mustReplace := answering < topology.Replicas || groups[topology.MetadataGroup(status.Topology)].alone
	for number, g := range groups {
		placement := placements[number]
		switch {
		case g.serves, placement.State == api.ShardState_SHARD_STATE_PENDING:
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
	serves  bool // it has a leader, most of whose voters answer
	alone   bool // that leader is the only voter, as after an accepted loss
}

func (g *groupView) add(status *api.ClusterStatus, node uint32, r *api.ReplicaStatus) {
	g.voters, g.hasData = append(g.voters, r.Voters...), g.hasData || r.LastIndex > 0
	silent := slices.DeleteFunc(slices.Clone(r.Voters), func(voter uint32) bool { return answers(status, voter) })
	if r.Leader == node && 2*len(silent) < len(r.Voters) {
		g.serves, g.alone = true, len(r.Voters) == 1
	}
}

// RestartOnceReplaced accepts the loss of groups that had no replica to restart from. The cluster gives such a group
// empty ones once it has marked its nodes dead. It returns those that still wait when that cannot be, or takes too long.
// That a group has been forced counts only if it has data: empty replicas decline until all of them answer.
func RestartOnceReplaced(ctx context.Context, admin *client.Client, groups, forced []uint32) (left []uint32, _ error) {
	const patience = 90 * time.Second // longer than the default of serve --dead-after
	for giveUp := time.Now().Add(patience); len(groups) > 0; time.Sleep(2 * time.Second) {
		status, err := admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil {
			return nil, err
		}
		groups = slices.DeleteFunc(groups, func(group uint32) bool {
			return slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool {
				return slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool {
					return r.Group == group && (r.Leader == n.Id || r.LastIndex > 0 && slices.Contains(forced, group))
				})
			})
		})
		answering := slices.DeleteFunc(slices.Clone(status.Nodes), func(n *api.NodeStatus) bool { return n.Error != "" })
		voters := slices.DeleteFunc(slices.Clone(status.Topology.Metadata.Nodes), func(id uint32) bool { return !answers(status, id) })
		allAnswer := func(group uint32) bool {
			placements := topology.Groups(status.Topology)
			return slices.Contains(forced, group) && int(group) < len(placements) &&
				!slices.ContainsFunc(placements[group].Nodes, func(id uint32) bool { return !answers(status, id) })
		}
		if len(groups) == 0 || !slices.ContainsFunc(groups, allAnswer) && (len(answering) < topology.Replicas || len(voters) < 2) || time.Now().After(giveUp) {
			break
		}
		if _, err := admin.AcceptLoss(ctx, groups...); err != nil {
			return nil, err
		}
	}
	return groups, nil
}
