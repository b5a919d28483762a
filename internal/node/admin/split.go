package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/space"
)

// checkSplit refuses a change that splits shards, if now is no time for that.
func (s Service) checkSplit(ctx context.Context, change *api.TopologyChange) error {
	if change.GetSplit() == nil {
		return nil
	}
	if err := space.CheckSplit(s.clusterStatus(ctx, &api.StatusRequest{}), change.GetSplit().Shards); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	for _, number := range change.GetSplit().Shards {
		if err := s.checkCrowds(ctx, number); err != nil {
			return err
		}
	}
	return nil
}

func errJustSplit(code codes.Code, number uint32) error {
	return status.Errorf(code, "shard %d has just been split: try again", number)
}

// lineage lists the shards whose feeds may have the records of a live shard's meters, oldest first.
func (n *Node) lineage(number uint32) []uint32 {
	return shardmap.Numbers(n.Router.Shards().Map.Lineage(int(number)))
}
