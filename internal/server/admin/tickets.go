package admin

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/fitness"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/registry"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
)

// GetClock implements control.PeerServer.
func (p PeerService) GetClock(context.Context, *api.GetTicketRequest) (*control.Clock, error) {
	return &control.Clock{Now: p.Replicas.TicketClock()}, nil
}

// NewTicket leaves out a node that does not answer, whose shards then refuse the call.
func (n *Node) NewTicket(ctx context.Context) *control.Ticket {
	ctx, cancel := n.Process.WithTimeout(ctx, time.Second)
	defer cancel()
	ticket := &control.Ticket{Clocks: map[uint32]uint64{}}
	calls := loop.NewGroup(n.Process)
	var mu sync.Mutex
	for _, node := range n.Layout.Get().Nodes {
		if peer, err := n.Peers.Client(node.Id); err == nil {
			calls.Go(func() {
				if clock, err := peer.GetClock(ctx, &api.GetTicketRequest{}); err == nil {
					mu.Lock()
					defer mu.Unlock()
					ticket.Clocks[node.Id] = clock.Now
				}
			})
		}
	}
	_ = calls.Wait() // none of them fails
	return ticket
}

// GetTicket implements api.AdminServer.
func (s Service) GetTicket(ctx context.Context, _ *api.GetTicketRequest) (*api.Ticket, error) {
	if err := s.checkLinks(fitness.Peer.CutOff); err != nil {
		return nil, err
	}
	return &api.Ticket{Ticket: control.Encode(s.NewTicket(ctx))}, nil
}

// NewConsumerTicket leaves it to a node that hears all the others, if there is one. Most calls on
// a name are for one shard, so a ticket that some leaders refuse is better than none.
func (n *Node) NewConsumerTicket(ctx context.Context) (*control.Ticket, error) {
	if err := n.checkLinks(func(peer fitness.Peer) bool { return peer.CutOff() && peer.Silent > timing.Cut && peer.Estranged == 0 }); err != nil {
		return nil, err
	}
	return n.NewTicket(ctx), nil
}

// checkLinks fails if this node is cut off from one that leads shards, whose clock another node can get.
func (n *Node) checkLinks(cutOff func(fitness.Peer) bool) error {
	for id, peer := range n.Assessment().Peers {
		dead := topology.Find(n.Layout.Get(), id).GetState() == api.NodeState_NODE_STATE_DEAD
		if cutOff(peer) && peer.Fit && !dead {
			return status.Errorf(codes.Unavailable, "node %d cannot reach node %d, which is up: ask another node", n.ID, id)
		}
	}
	return nil
}

// underTicket makes a call on meters under its caller's ticket. Until an upgrade is final, one that is taken now stands in for none.
func underTicket[Response any](ctx context.Context, s Service, given []byte, call func(registry.Registry) (*Response, error)) (*Response, error) {
	const maxTicket = 64 << 10
	ticket := &control.Ticket{}
	switch {
	case len(given) == 0 && topology.Has(s.Layout.Get(), levels.RequiredTickets):
		return nil, status.Error(codes.InvalidArgument, "the call has no ticket, so it could undo a later one: call GetTicket first, and send what it gives")
	case len(given) == 0:
		ticket = s.NewTicket(ctx)
	case len(given) > maxTicket || ticket.UnmarshalVT(given) != nil:
		return nil, status.Error(codes.InvalidArgument, "the ticket is not one that GetTicket gave")
	}
	response, err := call(registry.Registry{Shards: s.Router.Shards().Under(ticket, s.Process.Wall())})
	if len(given) == 0 && status.Code(err) == codes.Aborted {
		err = status.Error(codes.Unavailable, "another call or a new leader came between this call's steps: try again")
	}
	return response, err
}
