package feedserver

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// Release implements api.FeedServer.
func (s *Server) Release(ctx context.Context, r *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	return &api.ReleaseResponse{}, inShards(ctx, s, r.Name, nil, r.Cursors, func(cursors []*api.Cursor) *commandpb.Command {
		release := &commandpb.Release{Name: r.Name, Holder: r.Holder}
		for _, c := range cursors {
			release.From = max(release.From, c.GetOffset())
		}
		return &commandpb.Command{Op: &commandpb.Command_Release{Release: release}}
	})
}

var errNoExactDoubts = status.Error(codes.Unimplemented, "it needs format level 7")

// Doubt implements api.FeedServer.
func (s *Server) Doubt(ctx context.Context, r *api.DoubtRequest) (*api.DoubtResponse, error) {
	if r.Cursor == nil {
		return nil, status.Error(codes.InvalidArgument, "the request has no cursor")
	}
	if err := s.checkConfirmed(ctx, r.Name, r.Cursor); err != nil {
		return nil, err
	}
	if r.Tried > 0 && !topology.Has(s.cfg.Topology(), levels.ExactDoubts) {
		return nil, errNoExactDoubts
	}
	return &api.DoubtResponse{}, inShards(ctx, s, r.Name, nil, []*api.Cursor{r.Cursor}, func([]*api.Cursor) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Doubt{Doubt: &commandpb.Doubt{Name: r.Name, Holder: r.Holder, To: r.Cursor.Offset, Tried: r.Tried}}}
	})
}
