package client

import (
	"context"
	"errors"

	"fernmoor.example/reweave/api"
)

// ErrErasureIncomplete means that the meters' data is no longer served, but that some node may have set a copy aside.
var ErrErasureIncomplete = errors.New("the data is no longer served, but the erasure is incomplete")

// DiscardSetAside deletes what accepted losses have overruled on a node. That may be the only copy of lost readings.
func (c *Client) DiscardSetAside(ctx context.Context, node uint32) error {
	_, err := call[api.DiscardSetAsideResponse](ctx, c, api.Admin_DiscardSetAside_FullMethodName, &api.DiscardSetAsideRequest{Node: node})
	return err
}
