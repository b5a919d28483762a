package client

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// FindReadable returns the first offset of a span whose reading some replica still has, or else the span's end. It leaves out
// the nodes that are away. It reports false if all are, or if one cannot tell.
func (c *Client) FindReadable(ctx context.Context, span *api.Span) (first uint64, known bool) {
	if _, err := c.shardMap(ctx, span.Shard); err != nil {
		return 0, false
	}
	servers := c.holders(span.Shard)
	answers, failures := make([]*api.FindReadableResponse, len(servers)), make([]error, len(servers))
	var asking sync.WaitGroup
	for i, server := range servers {
		asking.Go(func() {
			failures[i] = c.on(ctx, server, func(ctx context.Context, ch *channel) (err error) {
				answers[i], err = api.NewFeedClient(ch).FindReadable(ctx, &api.FindReadableRequest{Shard: span.Shard, From: span.From})
				return err
			})
		})
	}
	asking.Wait()
	first = span.To
	for i, answer := range answers {
		if status.Code(failures[i]) == codes.Unavailable {
			continue
		} else if failures[i] != nil || answer.Offset == nil {
			return 0, false
		}
		first, known = min(first, *answer.Offset), true
	}
	return first, known
}
