package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// Cursors holds, by shard, the offset of the next record to read. After each
// batch, set cursors[batch.Shard] = batch.NextOffset.
type Cursors map[uint32]uint64

// Register makes retention wait for a consumer's confirmations.
func (c *Client) Register(ctx context.Context, name string) (*api.Consumer, error) {
	return call[api.Consumer](ctx, c, api.Feed_Register_FullMethodName, &api.ConsumerRequest{Name: name})
}

// RegisterPartly is Register in the shards that have a leader. The others are
// missing from the result, and a new name needs AwaitRegistration for them.
func (c *Client) RegisterPartly(ctx context.Context, name string) (*api.Consumer, error) {
	return call[api.Consumer](ctx, c, api.Feed_Register_FullMethodName, &api.ConsumerRequest{Name: name, Partial: true})
}

// AwaitRegistration is Register, but waits for every shard without end.
func (c *Client) AwaitRegistration(ctx context.Context, name string) (*api.Consumer, error) {
	for {
		if consumer, err := c.Register(ctx, name); status.Code(err) != codes.Unavailable || !sleep(ctx, time.Second) {
			return consumer, err
		}
	}
}

// IsRegistered reports whether some shard with a leader knows a consumer.
func (c *Client) IsRegistered(ctx context.Context, name string) (bool, error) {
	_, err := c.GetConsumerPartly(ctx, name)
	if status.Code(err) == codes.NotFound {
		return false, nil
	}
	return err == nil, err
}

// Unregister forgets a consumer, with its position and its spans in doubt.
func (c *Client) Unregister(ctx context.Context, name string) (*api.Consumer, error) {
	return call[api.Consumer](ctx, c, api.Feed_Unregister_FullMethodName, &api.ConsumerRequest{Name: name})
}

// GetConsumer returns what a consumer has yet to confirm, and what is in doubt.
func (c *Client) GetConsumer(ctx context.Context, name string) (*api.Consumer, error) {
	return call[api.Consumer](ctx, c, api.Feed_GetConsumer_FullMethodName, &api.ConsumerRequest{Name: name})
}

// GetConsumerPartly is GetConsumer in the shards that have a leader.
func (c *Client) GetConsumerPartly(ctx context.Context, name string) (*api.Consumer, error) {
	return call[api.Consumer](ctx, c, api.Feed_GetConsumer_FullMethodName, &api.ConsumerRequest{Name: name, Partial: true})
}

// ConsumerNames lists the registered consumers. It needs an admin credential.
func (c *Client) ConsumerNames(ctx context.Context) ([]string, error) {
	status, err := c.GetStatus(ctx, &api.StatusRequest{})
	var names []string
	for _, node := range status.GetNodes() {
		for _, replica := range node.Replicas {
			if replica.Leader != node.Id {
				continue // a follower may still list one that was just removed
			}
			for _, consumer := range replica.Consumers {
				names = append(names, consumer.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// Confirm says that a registered consumer has handled every reading before the
// cursors, so that they may be deleted.
func (c *Client) Confirm(ctx context.Context, name string, cursors Cursors) error {
	request := &api.ConfirmRequest{Name: name}
	for shard, offset := range cursors {
		request.Cursors = append(request.Cursors, &api.Cursor{Shard: shard, Offset: offset})
	}
	_, err := call[api.ConfirmResponse](ctx, c, api.Feed_Confirm_FullMethodName, request)
	return err
}

// Settle takes spans off a subscription's in-doubt list.
func (c *Client) Settle(ctx context.Context, name string, spans ...*api.Span) error {
	_, err := call[api.SettleResponse](ctx, c, api.Feed_Settle_FullMethodName, &api.SettleRequest{Name: name, Spans: spans})
	return err
}
