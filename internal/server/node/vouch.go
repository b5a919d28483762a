package node

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/topology"
)

// Vouch passes the operator's word to each node that it is about, once all of them answer.
func (s adminService) Vouch(ctx context.Context, r *api.VouchRequest) (*api.VouchResponse, error) {
	peers := map[uint32]control.PeerClient{}
	for _, id := range r.Nodes {
		if topology.Find(s.n.layout.get(), id) == nil {
			return nil, status.Errorf(codes.InvalidArgument, "there is no node %d", id)
		}
		peer, err := s.n.peer(id)
		if err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "node %d: %s", id, status.Convert(err).Message())
		}
		peers[id] = peer
	}
	for _, id := range r.Nodes {
		if _, err := peers[id].Vouch(ctx, &api.VouchRequest{}); err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "node %d: %s", id, status.Convert(err).Message())
		}
	}
	return &api.VouchResponse{}, nil
}

func (p peerService) Vouch(context.Context, *api.VouchRequest) (*api.VouchResponse, error) {
	p.n.Logger.Warn("an operator says that this node's disk has lost nothing")
	for group := range p.n.hosted {
		if h := p.n.hosted[group].Load(); h != nil {
			h.group.Vouch()
		}
	}
	return &api.VouchResponse{}, nil
}

func (c selfClient) Vouch(ctx context.Context, r *api.VouchRequest, _ ...grpc.CallOption) (*api.VouchResponse, error) {
	return c.service.Vouch(ctx, r)
}
