package client

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// interrupted stores its first call's meter, and then fails as a node that is killed would.
type interrupted struct{ hesitant }

func (i *interrupted) PutMeters(context.Context, *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if i.calls.Add(1) == 1 {
		return nil, status.Error(codes.Unavailable, "the connection was closed")
	}
	return &api.PutMetersResponse{Known: 1}, nil
}

func TestAMeterWhoseFirstAnswerWasLostCountsAsPerhapsNew(t *testing.T) {
	admin := adminOf(t, new(interrupted), DefaultPatience, "node:1", "node:2")
	if r := must(admin.PutMeters(deadline(t), &api.Meter{})); r.Known > 0 || r.Added > 0 || r.PerhapsNew != 1 {
		t.Errorf("the totals are %v", r)
	}
	if r := must(admin.PutMeters(deadline(t), &api.Meter{})); r.Known != 1 || r.PerhapsNew > 0 {
		t.Errorf("with no answer lost, the totals are %v", r)
	}
}
