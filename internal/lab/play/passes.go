package play

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// awaitSecondPasses returns once none can give a reading from an earlier run's reports. The
// auditor was never told of those, and would call it wrong. A new cluster has none, and is not waited for.
func (r *run) awaitSecondPasses(ctx context.Context) error {
	const poll, tellEvery, patience = 250 * time.Millisecond, 30 * time.Second, 15 * time.Minute
	owes := func(node *api.NodeStatus) bool { return node.GetSecondPass().GetOwed() > 0 }
	hasUnexplained := func(node *api.NodeStatus) bool {
		return slices.ContainsFunc(node.Replicas, func(replica *api.ReplicaStatus) bool {
			return slices.ContainsFunc(replica.GetTotals().GetUnrecoverable(), func(reports uint64) bool { return reports > 0 })
		})
	}
	for waited := time.Duration(0); ; waited += poll {
		status, err := r.admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil || !slices.ContainsFunc(status.Nodes, owes) || !slices.ContainsFunc(status.Nodes, hasUnexplained) {
			return err
		}
		if waited >= patience {
			return errors.New("the cluster still owes second passes; run again once `reweave status` shows none")
		}
		if waited%tellEvery == 0 {
			r.Logf("The cluster is still searching an earlier run's reports again.")
		}
		if err := sleepUntil(ctx, time.Now().Add(poll)); err != nil {
			return err
		}
	}
}
