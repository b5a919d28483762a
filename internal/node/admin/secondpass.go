package admin

import (
	"context"

	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// FindUnexplained implements peerpb.PeerServer.
func (p PeerService) FindUnexplained(ctx context.Context, q *peerpb.UnexplainedQuery) (*peerpb.UnexplainedPage, error) {
	s, err := p.Replicas.Current(q.Shard)
	if err != nil {
		return nil, err
	}
	return s.SecondPass.Unexplained(ctx, q)
}

// SearchAgain implements peerpb.PeerServer.
func (p PeerService) SearchAgain(ctx context.Context, r *peerpb.SearchAgainRequest) (*peerpb.SearchAgainReply, error) {
	return p.SecondPass.SearchAgain(ctx, r)
}
