package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/meters/registry"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

const clockWithin = time.Second

// GetClock implements peerpb.PeerServer.
func (p PeerService) GetClock(context.Context, *api.GetTicketRequest) (*peerpb.Clock, error) {
	return &peerpb.Clock{Now: p.Replicas.TicketClock()}, nil
}

// NewTicket leaves out a node that does not answer, whose shards then refuse the call.
func (n *Node) NewTicket(ctx context.Context) *commandpb.Ticket {
	ctx, cancel := n.Process.WithTimeout(ctx, clockWithin)
	defer cancel()
	ticket := &commandpb.Ticket{Clocks: map[uint32]uint64{}}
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

// GetClocks implements peerpb.PeerServer.
func (p PeerService) GetClocks(ctx context.Context, _ *api.GetTicketRequest) (*commandpb.Ticket, error) {
	return p.NewTicket(ctx), nil
}

// GetTicket implements api.AdminServer.
func (s Service) GetTicket(ctx context.Context, _ *api.GetTicketRequest) (*api.Ticket, error) {
	for id, peer := range s.Assessment().Peers {
		dead := topology.Find(s.Layout.Get(), id).GetState() == api.NodeState_NODE_STATE_DEAD
		if peer.CutOff() && peer.Fit && !dead { // it leads shards, and another node can get its clock
			return nil, status.Errorf(codes.Unavailable, "node %d cannot reach node %d, which is up: ask another node", s.ID, id)
		}
	}
	return &api.Ticket{Ticket: commandpb.Encode(s.NewTicket(ctx))}, nil
}

// NewConsumerTicket gets the clocks behind a cut link from nodes that hear them. Most calls on a name are
// for one shard, and the caller may reach no other node, so a ticket that some leaders refuse is better than none.
func (n *Node) NewConsumerTicket(ctx context.Context) *commandpb.Ticket {
	ticket, alive, seen := n.NewTicket(ctx), n.Router.Alive(), n.Assessment().Peers
	ctx, cancel := n.Process.WithTimeout(ctx, 2*clockWithin)
	defer cancel()
	for _, far := range slices.Sorted(maps.Keys(seen)) {
		for _, via := range slices.Sorted(maps.Keys(alive)) {
			if _, has := ticket.Clocks[far]; has || !seen[far].CutOff() || seen[far].Silent <= timing.Cut || !fitness.Hears(alive[via], far) {
				continue
			}
			theirs, _ := peers.Ask(ctx, n.Peers, via, peerpb.PeerClient.GetClocks, &api.GetTicketRequest{})
			maps.Copy(ticket.Clocks, theirs.GetClocks())
		}
	}
	return ticket
}

// underTicket makes a call on meters under its caller's ticket.
func underTicket[Response any](s Service, given []byte, call func(registry.Registry) (*Response, error)) (*Response, error) {
	const maxTicket = 64 << 10
	ticket := &commandpb.Ticket{}
	switch {
	case len(given) == 0:
		return nil, status.Error(codes.InvalidArgument, "the call has no ticket, so it could undo a later one: call GetTicket first, and send what it gives")
	case len(given) > maxTicket || ticket.UnmarshalVT(given) != nil:
		return nil, status.Error(codes.InvalidArgument, "the ticket is not one that GetTicket gave")
	}
	return call(registry.Registry{DefaultLength: uint32(s.Format.ReadingLen()), Shards: s.Router.Shards().Under(ticket, s.Process.Wall())})
}
