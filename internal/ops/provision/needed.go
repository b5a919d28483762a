package provision

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// electionPatience outlasts the elections that follow a node's failure, or an accepted loss.
const electionPatience = 10 * time.Second

// upOrSpare reports whether a node answers, and fails if it is silent and some group cannot go on without it. Barring that node
// would give up what only its disk holds, which is for accept-loss alone to do. The cluster checks that too, but does not wait for elections.
func (o Operator) upOrSpare(ctx context.Context, status *api.ClusterStatus, id uint32) (up bool, err error) {
	for giveUp := time.Now().Add(electionPatience); ; {
		if topology.Runs(status, id) {
			return true, nil
		}
		groups := topology.GroupsNeeding(status, id)
		if len(groups) == 0 {
			return false, nil
		} else if time.Now().After(giveUp) {
			return false, fmt.Errorf("nothing was changed, since the groups %v wait and may need node %d's disk. Start the nodes that `reweave status` names. "+
				"If their disks are gone for good, use `reweave cluster vouch` or `accept-loss` first", groups, id)
		}
		time.Sleep(500 * time.Millisecond)
		if status, err = o.statusAbout(ctx, id); err != nil {
			return false, err
		}
	}
}

// Loss is what an operator has agreed to give up.
type Loss struct{ Nodes, Groups []uint32 }

// RestartOnceReplaced accepts the loss of the groups that have not been forced, since they had no replica to restart from. The cluster
// gives such a group empty ones once it has marked its nodes dead. It returns those that still wait when that cannot be, or takes too long.
func (l Loss) RestartOnceReplaced(ctx context.Context, admin *client.Client, forced []uint32) (left []uint32, _ error) {
	const patience = 90 * time.Second // longer than the default of serve --dead-after
	left = slices.Clone(l.Groups)
	for giveUp := time.Now().Add(patience); ; {
		if left = slices.DeleteFunc(left, func(group uint32) bool { return slices.Contains(forced, group) }); len(left) == 0 {
			return nil, nil
		}
		time.Sleep(2 * time.Second)
		status, err := admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil {
			return nil, err
		}
		left = slices.DeleteFunc(left, func(group uint32) bool { return hasLeader(status, group) })
		answering := len(status.Nodes) - len(topology.Silent(status))
		voters := slices.DeleteFunc(slices.Clone(status.Topology.Metadata.Nodes), func(id uint32) bool { return !topology.Answers(status, id) })
		if answering < topology.NodesNeeded(status.Topology) || len(voters) < 2 || time.Now().After(giveUp) {
			return left, nil
		}
		if forced, err = admin.GiveUp(ctx, l.Nodes, left...); err != nil {
			return nil, err
		}
	}
}

func hasLeader(cluster *api.ClusterStatus, group uint32) bool {
	return slices.ContainsFunc(cluster.Nodes, func(n *api.NodeStatus) bool {
		return slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool { return r.Group == group && r.Leader == n.Id })
	})
}

// AwaitRestart returns those of some forced groups that still have no leader, once none has got one for a while.
// It does not force them again: if a survivor has failed meanwhile, that would give up more than the operator has accepted.
func AwaitRestart(groups []uint32, status func() (*api.ClusterStatus, error)) (leaderless []uint32, _ error) {
	const patience = 2 * electionPatience
	leaderless = slices.Clone(groups)
	for giveUp := time.Now().Add(patience); ; time.Sleep(250 * time.Millisecond) {
		cluster, err := status()
		if err != nil {
			return nil, err
		}
		before := len(leaderless)
		leaderless = slices.DeleteFunc(leaderless, func(group uint32) bool { return hasLeader(cluster, group) })
		if len(leaderless) < before {
			giveUp = time.Now().Add(patience)
		}
		if len(leaderless) == 0 || time.Now().After(giveUp) {
			return leaderless, nil
		}
	}
}
