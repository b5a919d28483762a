package client

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// callOnName makes a call that changes a consumer under a ticket, so that a try which it has
// given up on cannot undo a later call. The client's calls share one until a shard refuses it.
func callOnName[Response any](ctx context.Context, c *Client, method string, request func(ticket []byte) api.Message) (*Response, error) {
	var refused *api.ConsumerTicket
	for round, giveUp, shards := 0, time.Now().Add(c.options.Patience), c.liveShards(); ; round++ {
		ticket, err := c.ticketAfter(ctx, refused)
		if err != nil {
			return nil, err
		}
		response, err := call[Response](ctx, c, method, request(ticket.GetTicket()))
		if status.Code(err) != codes.Aborted {
			return response, err
		}
		if now := c.liveShards(); now > shards { // each split voids tickets too, and a run of them ends by itself
			round, giveUp, shards = 0, time.Now().Add(c.options.Patience), now
		}
		if refused = ticket; round > 0 { // the first refusal may be of a ticket from long ago, or from before a split
			err = refusal{status.New(codes.Unavailable, "the shards' leaders keep changing, or do not all reach one node: try again")}
			if time.Now().After(giveUp) || !c.retries(err) {
				return nil, err
			}
			sleep(ctx, backoff(round, 500*time.Millisecond))
		}
	}
}

// ticketAfter returns a ticket other than one that was refused.
func (c *Client) ticketAfter(ctx context.Context, refused *api.ConsumerTicket) (*api.ConsumerTicket, error) {
	if ticket := c.ticket.Load(); ticket != refused {
		return ticket, nil
	}
	select {
	case c.ticketing <- struct{}{}:
		defer func() { <-c.ticketing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if ticket := c.ticket.Load(); ticket != refused {
		return ticket, nil
	}
	ticket, err := call[api.ConsumerTicket](ctx, c, api.Feed_GetConsumerTicket_FullMethodName, &api.GetConsumerTicketRequest{})
	if err != nil {
		return nil, err
	}
	c.ticket.Store(ticket)
	return ticket, nil
}
