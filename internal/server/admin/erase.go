package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/registry"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/loop"
)

// EraseMeters implements api.AdminServer.
func (s Service) EraseMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	response, err := underTicket(ctx, s, r.Ticket, func(g registry.Registry) (*api.RemoveMetersResponse, error) {
		g.Reached = s.reached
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
	const patience = 3 * timing.OutOfTouch
	var committed map[uint32]uint64
	// A replica's status may be a tick old, so the first that is sure to know of the erasure comes after that.
	for began, rest := s.Process.Now(), 2*timing.Tick; loop.Sleep(ctx, s.Process, rest); rest = timing.Tick {
		behind, nodes := false, s.clusterStatus(ctx, &api.StatusRequest{}).Nodes
		if committed == nil {
			committed = lastIndexes(nodes)
		}
		for _, node := range nodes {
			behind = behind || node.Error != "" || slices.ContainsFunc(node.Replicas, func(r *api.ReplicaStatus) bool { return r.Applied < committed[r.Group] })
		}
		if !behind || s.Process.Now()-began >= patience {
			return nil
		}
	}
	return status.FromContextError(ctx.Err()).Err()
}

// lastIndexes returns the end of each group's longest log.
func lastIndexes(nodes []*api.NodeStatus) map[uint32]uint64 {
	last := map[uint32]uint64{}
	for _, node := range nodes {
		for _, r := range node.Replicas {
			last[r.Group] = max(last[r.Group], r.LastIndex)
		}
	}
	return last
}
