package feedserver

import (
	"context"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

// Release implements api.FeedServer.
func (s *Server) Release(ctx context.Context, r *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	return &api.ReleaseResponse{}, inShards(ctx, s, r.Name, nil, r.Cursors, func(cursors []*api.Cursor) *control.Command {
		release := &control.Release{Name: r.Name, Holder: r.Holder}
		for _, c := range cursors {
			release.From = max(release.From, c.GetOffset())
		}
		return &control.Command{Op: &control.Command_Release{Release: release}}
	})
}
