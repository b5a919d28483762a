package feedserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// FindReadable implements api.FeedServer.
func (s *Server) FindReadable(ctx context.Context, request *api.FindReadableRequest) (*api.FindReadableResponse, error) {
	if err := s.cfg.CheckShard(ctx, request.Shard); err != nil {
		return nil, err
	}
	release, err := s.reserve(ctx, searchCost)
	if err != nil {
		return nil, err
	}
	defer release()
	f, err := s.newFollower(request.Shard, false)
	if err != nil {
		return nil, err
	}
	defer f.reader.Pause()
	if request.From >= f.feed.End() {
		return nil, status.Errorf(codes.Unavailable, "node %d has not come so far in shard %d", s.cfg.Node, request.Shard)
	}
	found := new(api.FindReadableResponse)
	if offset, err := f.reader.Readable(max(request.From, f.floor(f.erasures()))); err == nil {
		found.Offset = &offset
	}
	return found, f.check()
}
