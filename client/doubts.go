package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// ErrUnlisted says that a subscription's list of readings in doubt may not be whole.
var ErrUnlisted = errors.New("if that holder has died, they are listed as in doubt only when the next one starts: start it, and then replay again")

// Doubts returns the spans that a subscription has in doubt, in a share of the shards. None of them is joined.
//
// The cluster cannot tell a dead holder from one that is cut off, so it lists a holder's readings only when the next one starts.
// Doubts therefore waits for the holder to confirm some of what it has been sent, in each shard. If that stands
// still for 5 s, it returns the spans that are listed together with an error that wraps ErrUnlisted.
func (c *Client) Doubts(ctx context.Context, name string, share Share) ([]*api.Span, error) {
	const stillFor, lookEvery = 5 * time.Second, 100 * time.Millisecond
	var watched map[uint32]*outstanding
	for movedAt := time.Now(); ; sleep(ctx, lookEvery) {
		consumer, err := c.GetConsumer(ctx, name)
		if err != nil {
			return nil, err
		}
		sent, sentErr := c.InShare(ctx, share, consumer.Outstanding)
		listed, listedErr := c.InShare(ctx, share, consumer.InDoubt)
		if err := errors.Join(sentErr, listedErr); err != nil {
			return nil, err
		}
		if watched == nil {
			watched = map[uint32]*outstanding{}
			for _, span := range sent {
				watched[span.Shard] = &outstanding{span, span.From}
			}
		}
		var still []uint32
		for shard, o := range watched {
			now := o.To
			if i := slices.IndexFunc(sent, func(span *api.Span) bool { return span.Shard == shard }); i >= 0 {
				now = min(now, sent[i].From)
			}
			if now > o.confirmed {
				o.confirmed, movedAt = now, time.Now()
			} else if o.confirmed == o.From {
				still = append(still, shard)
			}
		}
		if slices.Sort(still); len(still) == 0 {
			return c.Separate(ctx, name, listed)
		} else if time.Since(movedAt) >= stillFor {
			if listed, err = c.Separate(ctx, name, listed); err != nil {
				return nil, err
			}
			return listed, fmt.Errorf("the holder of %s confirms none of the readings that it was sent in the shards %d: %w", name, still, ErrUnlisted)
		}
	}
}

// Separate returns the spans that some of a subscription's spans in doubt stand for. A shard lists at most api.SpansKeptApart, and
// joins the nearest beyond that. A joined one has a Gap and is not Sparse, and to replay it would give confirmed readings too.
func (c *Client) Separate(ctx context.Context, name string, spans []*api.Span) (separate []*api.Span, _ error) {
	for _, span := range spans {
		if span.Sparse || span.Gap == 0 {
			separate = append(separate, span)
			continue
		}
		for rest := (&api.Span{Shard: span.Shard, From: span.From, To: span.To}); rest.From < rest.To; {
			page, err := call[api.Consumer](ctx, c, api.Feed_GetConsumer_FullMethodName, &api.ConsumerRequest{Name: name, Within: rest})
			if err != nil {
				return nil, err
			} else if len(page.InDoubt) == 0 {
				break
			}
			separate, rest.From = append(separate, page.InDoubt...), page.InDoubt[len(page.InDoubt)-1].To
		}
	}
	return separate, nil
}

// outstanding is what a shard's holder had in hand when Doubts began. Only progress within that counts: a holder
// with a backlog comes to each shard in turn, but another share's live traffic must not hide a dead one.
type outstanding struct {
	*api.Span
	confirmed uint64
}
