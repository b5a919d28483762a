package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shardmap"
	"fernmoor.example/reweave/internal/core/space"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/core/verify"
)

// checkSplit refuses a change that splits shards, if now is no time for that.
func (s Service) checkSplit(ctx context.Context, change *api.TopologyChange) error {
	if change.GetSplit() == nil {
		return nil
	}
	if final, err := s.reached(ctx, levels.Third); !final { // the metadata group refuses that
		return err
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

// checkCrowds refuses the split of a live shard whose children would be too small for one of its addresses.
func (s Service) checkCrowds(ctx context.Context, number uint32) error {
	shards := s.Router.Shards().Map
	if !slices.Contains(shards.Live(), int(number)) {
		return nil
	}
	_, oneIn := shards.Range(int(number))
	most := verify.MostAtOneAddress(2 * oneIn)
	if most == verify.MostAtOneAddress(oneIn) || !topology.Has(s.Layout.Get(), levels.SmallCrowds) {
		return nil
	}
	request := &api.ListMetersRequest{Shard: number, MostCrowded: true}
	for more := true; more; more = request.From != 0 {
		page, err := s.ListMeters(ctx, request)
		if err != nil {
			return err
		}
		if int(page.Count) > most {
			return status.Errorf(codes.FailedPrecondition, "%d meters share the address %s, and the children of shard %d could vouch for the plain frames of only %d: give some of them other addresses first",
				page.Count, frame.DevAddr(page.CrowdedDevAddr), number, most)
		}
		request.From = page.Next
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
