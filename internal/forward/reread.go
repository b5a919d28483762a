package forward

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
)

const (
	// TrustedFor is how long a reading may be in hand before it is read again, since its meter may have been erased.
	TrustedFor = 5 * time.Second
	// rereadWithin is short enough for a forwarder that is stopping.
	rereadWithin = 3 * time.Second
	// CannotReread is the log's message for an error of ErasedIn.
	CannotReread = "cannot check whether some waiting readings have been erased; sending them as they were"
)

// ReadingFeed is client.Client.Replay.
type ReadingFeed func(context.Context, *api.Span, func(*api.ReadingBatch) error) error

// ErasedIn returns the offsets of a span's erased readings, as far as it could read, and whether the cluster answered in time.
func (feed ReadingFeed) ErasedIn(ctx context.Context, span *api.Span) (erased map[uint64]bool, answered bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, rereadWithin)
	defer cancel()
	erased = map[uint64]bool{}
	err = feed(ctx, span, func(b *api.ReadingBatch) error {
		for _, r := range b.Readings {
			if r.Erased {
				erased[r.Offset] = true
			}
		}
		return nil
	})
	return erased, ctx.Err() == nil, err
}

// errUnchecked ends a round, which gives its unsent readings back. Waiting for the one shard would hold up all the others.
var errUnchecked = errors.New("the cluster cannot say whether some waiting readings have been erased, so they go back to it")

// reread blanks the items that were erased while they waited behind the pace, or after a refusal.
func (s *Subscriber) reread(ctx context.Context, items []*Item) error {
	aged := map[uint32][]*Item{}
	for _, p := range items {
		if time.Since(p.readAt) >= TrustedFor {
			aged[p.Shard] = append(aged[p.Shard], p)
		}
	}
	var shards errgroup.Group
	var unanswered atomic.Bool
	for shard, items := range aged {
		shards.Go(func() error {
			erased, answered, err := ReadingFeed(s.Client.Replay).ErasedIn(ctx, &api.Span{Shard: shard, From: items[0].Reading.Offset, To: items[len(items)-1].Reading.Offset + 1})
			if !answered {
				unanswered.Store(true)
			}
			for _, p := range items {
				if erased[p.Reading.Offset] {
					p.Reading = &api.Reading{Offset: p.Reading.Offset, Erased: true}
				}
			}
			return err
		})
	}
	if err := shards.Wait(); unanswered.Load() {
		return errUnchecked
	} else if err != nil { // the cluster has lost them, so these are the last copies
		s.rereadNote.Do(func() { s.Log.Warn(CannotReread, "error", err) })
	}
	return nil
}
