package client

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
)

// Start says where to begin in a shard that has no cursor.
type Start int

const (
	// Oldest begins at the first record that is still kept.
	Oldest Start = iota
	// Newest begins at the end of the feed.
	Newest
)

// ReadOptions says what to read. The zero value reads all that is kept.
type ReadOptions struct {
	Cursors Cursors
	Start   Start
	Share   Share
	// Concurrent lets the handler run for several shards at once. Within a
	// shard it is always called in order, one batch at a time.
	Concurrent bool
	// ConfirmedRepeatsOnly keeps just the verdicts that have a phy_payload.
	ConfirmedRepeatsOnly bool
	// Stations, if any, keeps just those stations' verdicts, or the readings
	// with a reception from one of them. With either filter, a batch may be
	// empty and only move the cursor on.
	Stations []uint64
	// WithTypes asks for the type of each reading's meter, which the batch's TypeOf gives.
	WithTypes bool
	// OnStream, if set, is told each time that a node is asked for a shard. The shard's next batches come from that node.
	OnStream func(shard uint32, server string)
}

// ReadReadings gives handle each reading once, in its shard's order, through
// any failure of nodes. Each shard's first batch may be empty, and tells where
// it begins. The handler may keep a batch.
//
// It returns when ctx ends, handle fails, or a node refuses for good, as with
// OUT_OF_RANGE for a cursor that is no longer kept. It confirms nothing.
func (c *Client) ReadReadings(ctx context.Context, options ReadOptions, handle func(*api.ReadingBatch) error) error {
	return read(ctx, c, options, api.FeedClient.ReadReadings, readingsExtent, handle)
}

// ReadVerdicts is ReadReadings for the audit feed.
func (c *Client) ReadVerdicts(ctx context.Context, options ReadOptions, handle func(*api.VerdictBatch) error) error {
	return read(ctx, c, options, api.FeedClient.ReadVerdicts, func(b *api.VerdictBatch) extent {
		return extent{b.Shard, b.NextOffset, len(b.Verdicts)}
	}, handle)
}

// extent is where a batch lies in its feed.
type extent struct {
	shard   uint32
	next    uint64
	records int
}

func readingsExtent(b *api.ReadingBatch) extent {
	return extent{shard: b.Shard, next: b.NextOffset, records: len(b.Readings)}
}

func (e extent) first() uint64 { return e.next - uint64(e.records) }

// position is how far one shard has been handed over.
type position struct {
	shard  uint32
	next   uint64
	known  bool // next is set
	sparse bool // some records are filtered out
	begun  bool // the handler has had a batch
}

// advance reports whether a batch is news, and not just a sign of life. One
// that would skip or repeat a record is an error, whatever the node says.
func (p *position) advance(e extent) (bool, error) {
	if e.records == 0 && (e.shard != p.shard || p.begun && e.next <= p.next) {
		return false, nil
	}
	if e.shard != p.shard || p.known && (e.first() < p.next || e.first() > p.next && !p.sparse && !api.Jumps(p.next, e.first())) {
		return false, fmt.Errorf("shard %d: offset %d was due, and a node sent offset %d of shard %d", p.shard, p.next, e.first(), e.shard)
	}
	p.next, p.known, p.begun = e.next, true, true
	return true, nil
}

type readCall[Batch any] func(api.FeedClient, context.Context, *api.ReadRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[Batch], error)

func read[Batch any](ctx context.Context, c *Client, options ReadOptions, open readCall[Batch], locate func(*Batch) extent, handle func(*Batch) error) error {
	cursors := maps.Clone(options.Cursors) // the handler may be updating the original
	if !options.Concurrent {
		handle = oneAtATime(handle)
	}
	return c.eachShard(ctx, options.Share, func(ctx context.Context, shard uint32) error {
		at := position{shard: shard, sparse: options.ConfirmedRepeatsOnly || len(options.Stations) > 0}
		at.next, at.known = cursors[shard]
		return stream[Batch]{
			shard: shard,
			roams: true,
			open: func(ctx context.Context, ch *channel) (grpc.ServerStreamingClient[Batch], error) {
				request := &api.ReadRequest{ConfirmedRepeatsOnly: options.ConfirmedRepeatsOnly, Stations: options.Stations, WithTypes: options.WithTypes}
				switch {
				case at.known:
					request.Cursors = []*api.Cursor{{Shard: shard, Offset: at.next}}
				case options.Start == Newest:
					request.ShardsFromNewest = []uint32{shard}
				default:
					request.ShardsFromOldest = []uint32{shard}
				}
				if options.OnStream != nil {
					options.OnStream(shard, ch.server)
				}
				return open(api.NewFeedClient(ch), ctx, request)
			},
			take: func(b *Batch) error {
				if news, err := at.advance(locate(b)); !news {
					return err
				}
				return handle(b)
			},
		}.follow(ctx, c)
	})
}

var errComplete = errors.New("the span is complete")

// Replay gives handle the readings of a span, in batches marked as a replay,
// and returns nil at its end.
func (c *Client) Replay(ctx context.Context, span *api.Span, handle func(*api.ReadingBatch) error) error {
	t, err := c.Topology(ctx)
	if err != nil {
		return err
	}
	if int(span.Shard) >= len(t.Shards) || span.From > span.To {
		return fmt.Errorf("%d shards have no span %d:%d-%d", len(t.Shards), span.Shard, span.From, span.To)
	}
	if span.From == span.To {
		return nil
	}
	at := position{shard: span.Shard, next: span.From, known: true, begun: true}
	err = stream[api.ReadingBatch]{
		shard: span.Shard,
		open: func(ctx context.Context, ch *channel) (grpc.ServerStreamingClient[api.ReadingBatch], error) {
			return api.NewFeedClient(ch).Replay(ctx, &api.ReplayRequest{Span: &api.Span{Shard: span.Shard, From: at.next, To: span.To}})
		},
		take: func(b *api.ReadingBatch) error {
			if news, err := at.advance(readingsExtent(b)); !news {
				return err
			}
			if err := handle(b); err != nil || at.next < span.To {
				return err
			}
			return errComplete
		},
	}.follow(ctx, c)
	if errors.Is(err, errComplete) {
		return nil
	}
	return err
}
