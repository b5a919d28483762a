package node

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/registry"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/replica"
)

type adminService struct {
	api.UnimplementedAdminServer
	n *Node
}

func (s adminService) PutMeters(ctx context.Context, r *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if s.n.disk.Load().full {
		return nil, status.Errorf(codes.Unavailable, "the disk of node %d is full", s.n.ID)
	}
	if err := s.n.checkFormats(r.Meters); err != nil {
		return nil, err
	}
	return underTicket(ctx, s.n, r.Ticket, func(g registry.Registry) (*api.PutMetersResponse, error) {
		g.Upgrading, g.AddLengths = !s.n.raised(), s.n.addLengths
		return g.PutMeters(ctx, r)
	})
}

func (s adminService) RemoveMeters(ctx context.Context, r *api.RemoveMetersRequest) (*api.RemoveMetersResponse, error) {
	return underTicket(ctx, s.n, r.Ticket, func(g registry.Registry) (*api.RemoveMetersResponse, error) { return g.RemoveMeters(ctx, r) })
}

func (s adminService) GetMeter(ctx context.Context, r *api.GetMeterRequest) (*api.MeterInfo, error) {
	return registry.Registry{Shards: s.n.router.Shards()}.GetMeter(ctx, r)
}

func (s adminService) ChangeTopology(ctx context.Context, change *api.TopologyChange) (*api.Topology, error) {
	command := &control.Command{Op: &control.Command_Change{Change: change}}
	if change.GetReplace() != nil && s.n.survivesAlone() {
		return s.n.changeAlone(command)
	}
	result, err := s.n.router.Execute(ctx, s.n.shards, command)
	if err != nil {
		return nil, err
	}
	s.n.layout.adopt(result.Topology)
	return result.Topology, nil
}

// survivesAlone reports whether accepting loss has left this node the metadata
// group's only voter, with no other node of its placement in reach.
func (n *Node) survivesAlone() bool {
	h := n.hosted[n.shards].Load()
	if h == nil || slices.ContainsFunc(n.layout.get().Metadata.Nodes, func(id uint32) bool { return id != n.ID && n.mesh.Alive(id) }) {
		return false
	}
	s, self := h.group.Status(), replica.NodeID(n.ID)
	return s.Leader == self && !s.Leading && slices.Equal(s.Voters, []replica.NodeID{self})
}

// changeAlone changes the topology outside the log. A lone voter commits nothing
// until it has a second, and could otherwise never name one. No other node can
// be changing the topology, and the next entry carries this change with it.
func (n *Node) changeAlone(command *control.Command) (*api.Topology, error) {
	loop.Await(n.Process, n.layout.writing)
	defer n.layout.writing.Release()
	next, err := nextTopology(n.layout.get(), control.Encode(command))
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	if err := n.layout.save(next); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	n.layout.adopt(next)
	return next, nil
}

// AcceptLoss forces each named group that no reachable node knows a leader of.
func (s adminService) AcceptLoss(ctx context.Context, r *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	for _, group := range r.Groups {
		if uint64(group) > uint64(s.n.shards) {
			return nil, status.Errorf(codes.InvalidArgument, "there is no group %d", group)
		}
	}
	cluster, response := s.n.clusterStatus(ctx, &api.StatusRequest{}), &api.AcceptLossResponse{}
	for _, group := range r.Groups {
		node := bestSurvivor(cluster, group)
		if node == 0 {
			continue
		}
		peer, err := s.n.peer(node)
		if err == nil {
			_, err = peer.Force(ctx, &api.AcceptLossRequest{Groups: []uint32{group}})
		}
		if err != nil {
			return nil, err
		}
		response.Forced = append(response.Forced, group)
	}
	return response, nil
}

// bestSurvivor returns the node with a group's most complete log, or 0 if the
// group has a leader or no replica.
func bestSurvivor(cluster *api.ClusterStatus, group uint32) (node uint32) {
	var best []uint64
	for _, n := range cluster.Nodes {
		for _, r := range n.Replicas {
			switch log := []uint64{r.LastTerm, r.LastIndex}; {
			case r.Group != group:
			case r.Leader != 0:
				return 0
			case slices.Compare(log, best) > 0:
				node, best = n.Id, log
			}
		}
	}
	return node
}

func (p peerService) Force(_ context.Context, r *api.AcceptLossRequest) (*api.AcceptLossResponse, error) {
	for group := range p.n.hosted {
		if h := p.n.hosted[group].Load(); h != nil && slices.Contains(r.Groups, uint32(group)) {
			p.n.Logger.Warn("an operator accepts the loss of data", "group", group)
			h.group.Force()
		}
	}
	return &api.AcceptLossResponse{}, nil
}

// selfClient calls this node as it would a peer.
type selfClient struct{ service peerService }

func (c selfClient) GetTopology(ctx context.Context, r *api.GetTopologyRequest, _ ...grpc.CallOption) (*api.Topology, error) {
	return c.service.GetTopology(ctx, r)
}

func (c selfClient) GetStatus(ctx context.Context, r *api.StatusRequest, _ ...grpc.CallOption) (*api.NodeStatus, error) {
	return c.service.GetStatus(ctx, r)
}

func (c selfClient) Trace(ctx context.Context, r *control.TraceRequest, _ ...grpc.CallOption) (*api.Explanation, error) {
	return c.service.Trace(ctx, r)
}

func (c selfClient) Force(ctx context.Context, r *api.AcceptLossRequest, _ ...grpc.CallOption) (*api.AcceptLossResponse, error) {
	return c.service.Force(ctx, r)
}

func (c selfClient) GetClock(ctx context.Context, r *api.GetTicketRequest, _ ...grpc.CallOption) (*control.Clock, error) {
	return c.service.GetClock(ctx, r)
}
