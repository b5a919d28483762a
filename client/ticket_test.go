package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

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

// splittingFeed aborts registrations for as long as it has shards to split, and splits one for each.
type splittingFeed struct {
	blankTickets
	calls  atomic.Int32
	client atomic.Pointer[Client]
}

func (s *splittingFeed) Register(context.Context, *api.ConsumerRequest) (*api.Consumer, error) {
	const splits = 5
	call := s.calls.Add(1)
	if call > splits {
		return &api.Consumer{}, nil
	}
	s.client.Load().learn(&api.Topology{Version: uint64(1 + call), Shards: slices.Repeat([]*api.Placement{{}}, int(call))})
	return nil, status.Error(codes.Aborted, "a shard has just been split")
}

func TestACallOnANameIsRepeatedForAsLongAsShardsSplit(t *testing.T) {
	t.Parallel()
	node, feed := newFakeNode(t), new(splittingFeed)
	node.serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, feed) })
	c := must(New(credentialFor("consumer:c", node), Options{Patience: time.Nanosecond}))
	t.Cleanup(c.Close)
	feed.client.Store(c)
	_, err := c.Register(deadline(t), "c")
	check(t, err)
}
