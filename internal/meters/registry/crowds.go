package registry

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/verify"
)

// fewOfOneMeter is how many sessions a call may have of a meter however many it has had, so one that joins again and again is never shut out.
const fewOfOneMeter = 16

// checkRolls refuses a call that has more than a few sessions of a meter, if those that are listed bring it past the limit.
func (g Registry) checkRolls(ctx context.Context, meters []*api.Meter) error {
	var many []uint64
	inCall := map[uint64]int{}
	for _, m := range mayShare(meters, euiOf) {
		if inCall[m.DevEui]++; inCall[m.DevEui] == fewOfOneMeter+1 {
			many = append(many, m.DevEui)
		}
	}
	refs, err := g.listings(ctx, many)
	if err != nil || len(refs) == 0 {
		return err
	}
	for _, m := range meters {
		refs = append(refs, record.RefOf(m))
	}
	seen, ofMeter := map[name]bool{}, map[uint64]int{}
	for _, ref := range refs {
		if seen[nameOf(ref)] { // as in the repeat of a call
			continue
		}
		seen[nameOf(ref)] = true
		if ofMeter[ref.DevEui]++; ofMeter[ref.DevEui] > mostOfOneMeter {
			return status.Errorf(codes.InvalidArgument, "meter %s: with those that it has, it would have over %d sessions, so one call may have at most %d with this EUI",
				frame.EUI64(ref.DevEui), mostOfOneMeter, fewOfOneMeter)
		}
	}
	return nil
}

// oneIn returns the part of the cluster's meters that an address's shard has, as one in so many.
func (g Registry) oneIn(addr uint32) int {
	_, of := g.Shards.Map.Range(g.shardOf(addr))
	return of
}

func (g Registry) crowdedError(refused []*commandpb.SessionRef, response *api.PutMetersResponse) error {
	message := fmt.Sprintf("meter %s was refused: at most %d meters may share its address, %s",
		frame.EUI64(refused[0].DevEui), verify.MostAtOneAddress(g.oneIn(refused[0].DevAddr)), frame.DevAddr(refused[0].DevAddr))
	if more := len(euisOf(refused)) - 1; more > 0 {
		message += fmt.Sprintf(" (and %d more)", more)
	}
	return partialRefusal(codes.ResourceExhausted, message, response)
}
