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

// ticketer is a node of a cluster whose shards take only node 0's tickets.
type ticketer struct {
	api.UnimplementedFeedServer
	node byte
}

func (f ticketer) GetConsumerTicket(context.Context, *api.GetConsumerTicketRequest) (*api.ConsumerTicket, error) {
	return &api.ConsumerTicket{Ticket: []byte{f.node}}, nil
}

func (ticketer) Register(_ context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
	if r.Ticket[0] != 0 {
		return nil, status.Error(codes.Aborted, "the ticket lacks a leader's clock")
	}
	return &api.Consumer{}, nil
}

func TestARefusedCallTriesEveryNodesTicket(t *testing.T) {
	t.Parallel()
	var nodes []*fakeNode
	for n := range byte(4) {
		nodes = append(nodes, newFakeNode(t))
		nodes[n].serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, ticketer{node: n}) })
	}
	var retries atomic.Int32
	for first := range nodes {
		c := must(New(credentialFor("consumer:c", nodes...), Options{OnRetry: func(error) { retries.Add(1) }}))
		t.Cleanup(c.Close)
		c.firstTurn = first
		_, err := c.Register(deadline(t), "c")
		check(t, err)
	}
	if retries.Load() == 0 {
		t.Error("nobody was told of the repeated refusals")
	}
}

// blankTickets is for the fake feeds that check no ticket.
type blankTickets struct{ api.UnimplementedFeedServer }

func (blankTickets) GetConsumerTicket(context.Context, *api.GetConsumerTicketRequest) (*api.ConsumerTicket, error) {
	return new(api.ConsumerTicket), nil
}
