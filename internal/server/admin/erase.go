package admin

import (
	"context"
	"time"

	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/registry"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/loop"
)

// EraseMeters implements api.AdminServer.
func (s Service) EraseMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	response, err := underTicket(ctx, s, r.Ticket, func(g registry.Registry) (*api.RemoveMetersResponse, error) {
		g.Final = s.final
		return g.EraseMeters(ctx, r)
	})
	if err != nil {
		return nil, err
	}
	return response, s.awaitReplicas(ctx)
}

// awaitReplicas returns once no replica serves readers without having applied what is committed now.
// One that does not catch up, or cannot be asked, has ended its streams by the time that this stops waiting for it.
func (s Service) awaitReplicas(ctx context.Context) error {
	const patience, askEvery = 3 * timing.OutOfTouch, 50 * time.Millisecond
	committed := map[uint32]uint64{}
	for began, first := s.Process.Now(), true; ; first = false {
		behind, cluster := false, s.clusterStatus(ctx, &api.StatusRequest{})
		for _, node := range cluster.Nodes {
			behind = behind || node.Error != ""
			for _, r := range node.Replicas {
				if first {
					committed[r.Group] = max(committed[r.Group], r.LastIndex)
				}
				behind = behind || r.Applied < committed[r.Group]
			}
		}
		if !first && !behind || s.Process.Now()-began >= patience {
			return nil
		}
		if !loop.Sleep(ctx, s.Process, askEvery) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}
