package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// Cursors holds, by shard, the offset of the next record to read. A reader keeps them in a Place.
type Cursors map[uint32]uint64

// Register makes retention wait for a consumer's confirmations. It fails with FAILED_PRECONDITION if the name
// is new, and would miss readings from after a restore or an accepted loss, which may have undone its registration.
func (c *Client) Register(ctx context.Context, name string) (*api.Consumer, error) {
	return c.changeName(ctx, api.Feed_Register_FullMethodName, name, false)
}

// RegisterAnyway is Register, but counts those readings in the result's Missed, and goes ahead.
func (c *Client) RegisterAnyway(ctx context.Context, name string) (*api.Consumer, error) {
	return callOnName[api.Consumer](ctx, c, api.Feed_Register_FullMethodName, func(ticket []byte) api.Message {
		return &api.ConsumerRequest{Name: name, Ticket: ticket, AcceptMissed: true}
	})
}

// RegisterPartly is Register in the shards that have a leader. The others are
// missing from the result. A new name still needs a leader in every shard.
func (c *Client) RegisterPartly(ctx context.Context, name string) (*api.Consumer, error) {
	return c.changeName(ctx, api.Feed_Register_FullMethodName, name, true)
}

func (c *Client) changeName(ctx context.Context, method, name string, partial bool) (*api.Consumer, error) {
	return callOnName[api.Consumer](ctx, c, method, func(ticket []byte) api.Message {
		return &api.ConsumerRequest{Name: name, Partial: partial, Ticket: ticket}
	})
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
	_, err := call[api.Consumer](ctx, c, api.Feed_GetConsumer_FullMethodName, &api.ConsumerRequest{Name: name, Partial: true, AnyShard: true})
	if status.Code(err) == codes.NotFound {
		return false, nil
	}
	return err == nil, err
}

// Unregister forgets a consumer, with its position and its spans in doubt.
func (c *Client) Unregister(ctx context.Context, name string) (*api.Consumer, error) {
	return c.changeName(ctx, api.Feed_Unregister_FullMethodName, name, false)
}

// GetConsumer returns what a consumer has yet to confirm, and what is in doubt.
func (c *Client) GetConsumer(ctx context.Context, name string) (*api.Consumer, error) {
	return call[api.Consumer](ctx, c, api.Feed_GetConsumer_FullMethodName, &api.ConsumerRequest{Name: name})
}

// GetConsumerPartly is GetConsumer in the shards that have a leader.
func (c *Client) GetConsumerPartly(ctx context.Context, name string) (*api.Consumer, error) {
	return call[api.Consumer](ctx, c, api.Feed_GetConsumer_FullMethodName, &api.ConsumerRequest{Name: name, Partial: true})
}

// ConsumerNames lists the registered consumers. It needs an admin credential, and fails unless some shard has a leader.
func (c *Client) ConsumerNames(ctx context.Context) ([]string, error) {
	cluster, err := c.GetStatus(ctx, &api.StatusRequest{})
	if err != nil {
		return nil, err
	}
	var names []string
	led := false
	for _, node := range cluster.Nodes {
		for _, replica := range node.Replicas {
			if replica.Leader != node.Id {
				continue // a follower may still list one that was just removed
			}
			led = led || replica.Totals != nil
			for _, consumer := range replica.Consumers {
				names = append(names, consumer.Name)
			}
		}
	}
	if !led {
		return nil, status.Error(codes.Unavailable, "no shard has a leader, so the consumers are not known")
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// ConfirmPlace says that a registered consumer has handled every reading before the
// cursors, so that they may be deleted.
func (c *Client) ConfirmPlace(ctx context.Context, name string, place Place) error {
	cursors := place.Cursors.list()
	for _, cursor := range cursors {
		cursor.History = place.History(cursor.Shard)
	}
	return c.confirm(ctx, name, cursors, nil)
}

// Confirm is ConfirmPlace without the names of histories. A restored cluster
// that has replaced another refuses it, with INVALID_ARGUMENT.
func (c *Client) Confirm(ctx context.Context, name string, cursors Cursors) error {
	return c.ConfirmPlace(ctx, name, Place{Cursors: cursors})
}

func (c *Client) confirm(ctx context.Context, name string, cursors []*api.Cursor, began Cursors) error {
	_, err := callOnName[api.ConfirmResponse](ctx, c, api.Feed_Confirm_FullMethodName, func(ticket []byte) api.Message {
		return &api.ConfirmRequest{Name: name, Cursors: cursors, Began: began.list(), Ticket: ticket}
	})
	return err
}

func (c Cursors) list() (all []*api.Cursor) {
	for shard, offset := range c {
		all = append(all, &api.Cursor{Shard: shard, Offset: offset})
	}
	return all
}

// Settle takes spans off a subscription's in-doubt list. Many take several calls, so after an error some may be settled.
func (c *Client) Settle(ctx context.Context, name string, spans ...*api.Span) error {
	for ; len(spans) > api.MaxSpansPerCall; spans = spans[api.MaxSpansPerCall:] {
		if err := c.settle(ctx, name, 0, spans[:api.MaxSpansPerCall]...); err != nil {
			return err
		}
	}
	return c.settle(ctx, name, 0, spans...)
}

func (c *Client) settle(ctx context.Context, name string, history uint64, spans ...*api.Span) error {
	_, err := callOnName[api.SettleResponse](ctx, c, api.Feed_Settle_FullMethodName, func(ticket []byte) api.Message {
		return &api.SettleRequest{Name: name, Spans: spans, Ticket: ticket, History: history}
	})
	return err
}
