package client

import (
	"context"

	"fernmoor.example/reweave/api"
)

// Release gives back the readings from each cursor on, so that they go to the
// next holder and are not in doubt. Call it after Run and Flush, and only for
// readings that have not been used and never will be.
func (s *Subscription) Release(ctx context.Context, from Cursors) error {
	request := &api.ReleaseRequest{Name: s.name, Holder: s.holder}
	for shard, offset := range from {
		request.Cursors = append(request.Cursors, &api.Cursor{Shard: shard, Offset: offset})
	}
	_, err := call[api.ReleaseResponse](ctx, s.client, api.Feed_Release_FullMethodName, request)
	return err
}
