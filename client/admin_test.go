package client

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// hesitant aborts two calls in three, each after it has changed a part of the meters.
type hesitant struct {
	api.UnimplementedAdminServer
	calls atomic.Int32
}

func (h *hesitant) GetTicket(context.Context, *api.GetTicketRequest) (*api.Ticket, error) {
	return &api.Ticket{}, nil
}

func (h *hesitant) PutMeters(context.Context, *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if h.calls.Add(1)%3 != 0 {
		return nil, must(status.New(codes.Aborted, "late").WithDetails(&api.PutMetersResponse{Added: 2, Rekeyed: 1})).Err()
	}
	return &api.PutMetersResponse{Added: 1, Known: 8}, nil
}

func (h *hesitant) RemoveMeters(context.Context, *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	if h.calls.Add(1)%3 != 0 {
		return nil, must(status.New(codes.Aborted, "late").WithDetails(&api.RemoveMetersResponse{Removed: 1})).Err()
	}
	return &api.RemoveMetersResponse{Removed: 1}, nil
}

func TestWhatAbortedTriesDidIsCounted(t *testing.T) {
	node := newFakeNode(t)
	node.serveGRPC(func(s *grpc.Server) { api.RegisterAdminServer(s, new(hesitant)) })
	c := must(New(credentialFor("admin:a", node), Options{}))
	defer c.Close()
	if r := must(c.PutMeters(deadline(t), &api.Meter{})); r.Added != 5 || r.Rekeyed != 2 || r.Known != 2 {
		t.Errorf("the totals are %v", r)
	}
	if removed := must(c.RemoveMeters(deadline(t), 1, 2, 3)); removed != 3 {
		t.Errorf("%d were removed", removed)
	}
}
