package client

import (
	"context"
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// interrupted stores its first call's meter, and then fails as a node that is killed would.
type interrupted struct{ hesitant }

func (i *interrupted) PutMeters(context.Context, *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if i.calls.Add(1) == 1 {
		return nil, status.Error(codes.Unavailable, "the connection was closed")
	}
	return &api.PutMetersResponse{Known: 1}, nil
}

func TestAMeterWhoseFirstAnswerWasLostCountsAsAdded(t *testing.T) {
	r := must(adminOf(t, new(interrupted), DefaultPatience, "node:1", "node:2").PutMeters(deadline(t), &api.Meter{}))
	knownbug.Expect(t, "U13-new-meters-called-known", func() error {
		if r.Known > 0 {
			return fmt.Errorf("the totals are %v", r)
		}
		return nil
	})
}
