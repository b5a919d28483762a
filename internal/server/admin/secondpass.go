package admin

import (
	"context"

	"fernmoor.example/reweave/internal/control"
)

// FindUnexplained implements control.PeerServer.
func (p PeerService) FindUnexplained(ctx context.Context, q *control.UnexplainedQuery) (*control.UnexplainedPage, error) {
	s, err := p.Replicas.Current(q.Shard)
	if err != nil {
		return nil, err
	}
	return s.SecondPass.Unexplained(ctx, q)
}

// SearchAgain implements control.PeerServer.
func (p PeerService) SearchAgain(ctx context.Context, r *control.SearchAgainRequest) (*control.SearchAgainReply, error) {
	return p.SecondPass.SearchAgain(ctx, r)
}
