package client

import (
	"context"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// choosy fails the calls that begin with certain EUIs.
type choosy struct {
	hesitant
	refusals map[uint64]error
}

func (c *choosy) PutMeters(_ context.Context, r *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	return &api.PutMetersResponse{Added: uint32(len(r.Meters))}, c.refusals[r.Meters[0].DevEui]
}

func TestALoadGoesOnPastAFullAddress(t *testing.T) {
	allButOne := func(code codes.Code) error {
		return must(status.New(code, "one was refused").WithDetails(&api.PutMetersResponse{Added: metersPerCall - 1})).Err()
	}
	const twin, crowdedOut, inFullShard = 1, 2, 3
	c := adminOf(t, &choosy{refusals: map[uint64]error{
		twin: allButOne(codes.AlreadyExists), crowdedOut: allButOne(codes.ResourceExhausted), inFullShard: status.Error(codes.ResourceExhausted, "full"),
	}}, DefaultPatience, "node:1", "node:2")
	meters := slices.Repeat([]*api.Meter{{}}, 6*metersPerCall)
	for _, order := range [][2]uint64{{twin, crowdedOut}, {crowdedOut, twin}} {
		meters[0], meters[5*metersPerCall] = &api.Meter{DevEui: order[0]}, &api.Meter{DevEui: order[1]}
		if r, err := c.PutMeters(deadline(t), meters...); status.Code(err) != codes.ResourceExhausted || !StoredTheRest(err) || int(r.Added) != len(meters)-2 {
			t.Errorf("%v: the totals are %v: %v", order, r, err)
		}
	}
	meters[5*metersPerCall].DevEui = inFullShard
	if _, err := c.PutMeters(deadline(t), meters...); err == nil || StoredTheRest(err) {
		t.Errorf("a call that failed as a whole gave %v", err)
	}
}

// A node of release 0.7 drops the field, and says that all went well.
func TestTagsAreNotSentToAClusterThatMayDropThem(t *testing.T) {
	c := adminOf(t, &choosy{}, DefaultPatience, "node:1")
	tagged := &api.Meter{Tags: []*api.Tag{{Name: "wave", Value: "3"}}}
	_, put := c.PutMeters(deadline(t), tagged)
	_, set := c.ConfigureMeters(deadline(t), slices.Values([]*api.Meter{tagged}))
	if status.Code(put) != codes.FailedPrecondition || status.Code(set) != codes.FailedPrecondition {
		t.Errorf("a put gave %v, and a change of settings %v", put, set)
	}
}
