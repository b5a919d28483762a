package admin

import (
	"context"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/peers"
)

// Each page costs a pass over the shard's kept frames, so pages are large: about 2 MB.
const keptPerPage = 50_000

// ListKept implements api.AdminServer.
func (s Service) ListKept(ctx context.Context, r *api.ListKeptRequest) (*api.KeptPage, error) {
	return peers.AskLeader(ctx, s.Peers, r.Shard, peerpb.PeerClient.ListKept, r)
}

// ListKept implements peerpb.PeerServer.
func (p PeerService) ListKept(ctx context.Context, r *api.ListKeptRequest) (*api.KeptPage, error) {
	s, err := p.Replicas.Current(r.Shard)
	if err != nil {
		return nil, err
	}
	return s.ListKept(ctx, r, keptPerPage)
}
