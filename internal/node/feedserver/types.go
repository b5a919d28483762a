package feedserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/record"
)

// takeTypes returns the meters' types for the readings of the batch that was just filled.
// A feed stores none, so they come from the sessions, at one visit a batch.
// Those of a sealed shard are with its descendants.
func (f *follower) takeTypes() ([]string, error) {
	origins := f.origins
	if len(origins) == 0 {
		return nil, nil
	}
	f.origins = make([]record.Origin, 0, len(origins)) // a visit that is given up may still read the old ones
	var types []string
	done, read := make(chan struct{}), func(s *shard.State) {
		if s.Children() == nil {
			types = s.TypesOf(origins)
		}
	}
	if !f.Visit(func(s *shard.State) { read(s); close(done) }) || !f.server.cfg.Process.Wait(context.Background(), done, timing.OutOfTouch) {
		return nil, status.Errorf(codes.Unavailable, "shard %d is busy on node %d", f.number, f.server.cfg.Node)
	}
	if types != nil {
		return types, nil
	}
	types, err := f.server.cfg.TypesOf(context.Background(), origins) // each of its steps has a time limit
	if err != nil {                                                   // a peer's refusal, whatever it is, must not end the reader for good
		return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	return types, nil
}
