package health

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
)

// Source gives the cluster's status as one node sees it, and asks the nodes in turn.
type Source interface {
	GetStatus(context.Context, *api.StatusRequest) (*api.ClusterStatus, error)
}

// Ask returns the cluster's status. A node that is cut off from the rest, or has only just started, would
// call a working cluster dead. So a view that lacks most nodes, or a node and a leader, gets a second
// opinion, and the view with more nodes in it stands.
func Ask(ctx context.Context, source Source, request *api.StatusRequest) (*api.ClusterStatus, error) {
	first, err := source.GetStatus(ctx, request)
	if err != nil || !doubtful(first) {
		return first, err
	}
	if second, err := source.GetStatus(ctx, request); err == nil && answering(second) > answering(first) {
		return second, nil
	}
	return first, nil
}

func doubtful(status *api.ClusterStatus) bool {
	nodes := answering(status)
	return 2*nodes <= len(status.Nodes) || nodes < len(status.Nodes) && slices.ContainsFunc(groupsOf(status), func(g Group) bool { return g.Leader == 0 })
}

func answering(status *api.ClusterStatus) (nodes int) {
	for _, n := range status.Nodes {
		if n.Error == "" {
			nodes++
		}
	}
	return nodes
}
