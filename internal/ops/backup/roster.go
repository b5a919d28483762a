package backup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/node/roster"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/provision"
)

// statusesOf returns those of the nodes that answer, with their rosters.
func statusesOf(ctx context.Context, nodes map[uint32]node) ([]*api.NodeStatus, error) {
	all, silence := askAll(ctx, nodes, 10*time.Second, func(ctx context.Context, n node) (*api.NodeStatus, error) {
		return n.GetStatus(ctx, &api.StatusRequest{Detail: true, WholeRoster: true}, grpc.MaxCallRecvMsgSize(maxMessage))
	})
	if len(all) == 0 {
		return nil, fmt.Errorf("no node gives its roster: %w", silence)
	}
	return all, nil
}

// rosterOf merges the nodes' rosters. Each has learned the others'.
func rosterOf(nodes []*api.NodeStatus) *api.NodeStatus {
	now := time.Now()
	return roster.Merged(nodes, health.ClusterReports(&api.ClusterStatus{Nodes: nodes}, now), now)
}

// rosterToRestore forgets the origins of the credentials that a restore issues afresh. The new ones then replace
// them by name, or else a rotation would wait for files that were lost with their site.
func rosterToRestore(backedUp *api.NodeStatus) *api.NodeStatus {
	for _, h := range backedUp.GetCredentials().GetHolders() {
		if h.Identity == provision.FirstAdmin.String() || h.Identity == schedulerIdentity.String() {
			h.Origin = ""
		}
	}
	return cmp.Or(backedUp, &api.NodeStatus{})
}
