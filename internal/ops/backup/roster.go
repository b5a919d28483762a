package backup

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/server/roster"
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
