package forward

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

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

// IsAged reports whether TrustedFor has passed, even if the machine has slept through it.
func IsAged(readAt, now time.Time) bool { return passed(readAt, now) >= TrustedFor }

func passed(at, now time.Time) time.Duration { return max(now.Sub(at), now.Round(0).Sub(at)) }

// stalls dates the readings of one round. If a forwarder was frozen or cut off, what it gets next
// may have lain in buffers all that time. That is at most what the cluster may send ahead.
type stalls struct {
	began  time.Time
	shards map[uint32]stall
}

type stall struct {
	lastAt  time.Time // when a batch came
	suspect int       // so many of the next readings
}

// date takes the items of a shard's next batch, which reached this process at readAt or later.
func (s stalls) date(shard uint32, items []*Item, readAt, now time.Time) {
	suspect := s.shards[shard].suspect
	if IsAged(cmp.Or(s.shards[shard].lastAt, s.began), now) {
		suspect = api.SubscriptionAhead
	}
	for i, p := range items {
		// A quiet shard looks stalled, but a reading that was heard just now cannot have waited.
		switch age := now.Sub(time.UnixMilli(p.Reading.TimeUnixMs)); {
		case i >= suspect:
			p.readAt = readAt
		case age >= 0 && age < 2*time.Second && !p.Reading.TimeUncertain:
			p.readAt = now.Add(-age)
		default:
			p.readAt = s.began
		}
	}
	s.shards[shard] = stall{now, max(0, suspect-len(items))}
}

// ReadingFeed is client.Client.ReplayErased.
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

// AnyAged reports whether Recheck would ask the cluster.
func AnyAged(items []*Item) bool {
	now := time.Now()
	return slices.ContainsFunc(items, func(p *Item) bool { return p.from != nil && p.isAged(now) })
}

func (p *Item) isAged(now time.Time) bool { return !p.Reading.Erased && IsAged(p.readAt, now) }

// Recheck is for a Conn that is about to let items out, since its process may have been frozen during Send. It blanks those that have been erased.
func Recheck(ctx context.Context, items []*Item) error {
	if len(items) == 0 || items[0].from == nil {
		return nil
	}
	return items[0].from.reread(ctx, items)
}

func (s *Subscriber) reread(ctx context.Context, items []*Item) error {
	return rereader{s.Client.ReplayErased, s.Log, &s.rereadNote}.reread(ctx, items)
}

type rereader struct {
	feed ReadingFeed
	log  *slog.Logger
	note *rate.Sometimes
}

// reread blanks the items that were erased while they waited. It asks again if the answer itself has waited.
func (r rereader) reread(ctx context.Context, items []*Item) error {
	for {
		askedAt := time.Now()
		if err := r.rereadAged(ctx, items, askedAt); err != nil || !IsAged(askedAt, time.Now()) {
			return err
		}
	}
}

func (r rereader) rereadAged(ctx context.Context, items []*Item, now time.Time) error {
	aged := map[uint32][]*Item{}
	for _, p := range items {
		if p.isAged(now) {
			aged[p.Shard] = append(aged[p.Shard], p)
		}
	}
	var shards errgroup.Group
	var unanswered atomic.Bool
	for shard, items := range aged {
		shards.Go(func() error {
			erased, answered, err := r.feed.ErasedIn(ctx, &api.Span{Shard: shard, From: items[0].Reading.Offset, To: items[len(items)-1].Reading.Offset + 1})
			if !answered {
				unanswered.Store(true)
			}
			for _, p := range items {
				if answered {
					p.readAt = now
				}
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
		r.note.Do(func() { r.log.Warn(CannotReread, "error", err) })
	}
	return nil
}
