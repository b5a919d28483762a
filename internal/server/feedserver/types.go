package feedserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/timing"
)

// takeTypes returns the meters' types for the readings of the batch that was just filled.
// A feed stores none, so they come from the sessions, at one visit a batch.
func (f *follower) takeTypes() ([]string, error) {
	origins := f.origins
	if len(origins) == 0 {
		return nil, nil
	}
	f.origins = make([]shard.Origin, 0, len(origins)) // a visit that is given up may still read the old ones
	var types []string
	done := make(chan struct{})
	if !f.Visit(func(s *shard.State) { types = s.TypesOf(origins); close(done) }) || !f.server.cfg.Process.Wait(context.Background(), done, timing.OutOfTouch) {
		return nil, status.Errorf(codes.Unavailable, "shard %d is busy on node %d", f.number, f.server.cfg.Node)
	}
	return types, nil
}
