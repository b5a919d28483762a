package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

// checkCrowds refuses the split of a live shard whose children would be too small for one of its addresses.
func (s Service) checkCrowds(ctx context.Context, number uint32) error {
	shards := s.Router.Shards().Map
	if !slices.Contains(shards.Live(), int(number)) {
		return nil
	}
	_, oneIn := shards.Range(int(number))
	most := verify.MostAtOneAddress(2 * oneIn)
	if most == verify.MostAtOneAddress(oneIn) {
		return nil
	}
	return s.refuseCrowd(ctx, number, most, "the children of shard")
}

func (s Service) refuseCrowd(ctx context.Context, number uint32, most int, who string) error {
	request := &api.ListMetersRequest{Shard: number, MostCrowded: true}
	for more := true; more; more = request.From != 0 {
		page, err := s.ListMeters(ctx, request)
		if err != nil {
			return err
		}
		if int(page.Count) > most {
			return status.Errorf(codes.FailedPrecondition, "%d meters share the address %s, and %s %d could vouch for the plain frames of only %d: give some of them other addresses first",
				page.Count, frame.DevAddr(page.CrowdedDevAddr), who, number, most)
		}
		request.From = page.Next
	}
	return nil
}
