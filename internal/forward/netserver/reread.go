package netserver

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/forward"
)

// A reading may wait for the server without limit, and its meter be erased meanwhile.
// So one that has been in hand for trustedFor is read again before its next try.

const (
	trustedFor = forward.TrustedFor
	// One call reads the readings whose offsets are within rereadGap of each other.
	rereadGap    = 256
	maxRereaders = 64
)

// rereadIn reads aged readings again in a feed, until stop is called.
func (s *Server) rereadIn(feed forward.ReadingFeed) (stop func()) {
	var shards sync.WaitGroup
	stopErrands := s.runErrands(&s.aged, func(ctx context.Context, shard uint32, deliveries []*delivery) {
		shards.Go(func() { s.reread(ctx, feed, shard, deliveries) })
	})
	return func() {
		stopErrands()
		shards.Wait()
	}
}

func (d *delivery) Ready(now time.Time) bool {
	s := d.server
	s.fates.Lock()
	defer s.fates.Unlock()
	if s.aged == nil || d.item.Reading == nil || now.Sub(d.readAt) < trustedFor {
		return true
	}
	if !d.rereading {
		d.rereading = true
		s.aged.add(d)
	}
	return false
}

func (d *delivery) offset() uint64 { return d.item.Reading.Offset }

// reread passes over the erased among one shard's readings, and makes the others ready. It does
// that too for those that it cannot read, since they hold up their gateways' readings of every shard.
func (s *Server) reread(ctx context.Context, feed forward.ReadingFeed, shard uint32, deliveries []*delivery) {
	s.rereaders <- struct{}{}
	defer func() { <-s.rereaders }()
	slices.SortFunc(deliveries, func(a, b *delivery) int { return cmp.Compare(a.offset(), b.offset()) })
	for answers := true; len(deliveries) > 0; {
		near := 1
		for near < len(deliveries) && deliveries[near].offset()-deliveries[near-1].offset() <= rereadGap {
			near++
		}
		var erased map[uint64]bool
		if answers {
			erased, answers = s.erasedIn(ctx, feed, &api.Span{Shard: shard, From: deliveries[0].offset(), To: deliveries[near-1].offset() + 1})
		}
		if ctx.Err() != nil {
			return
		}
		s.fates.Lock()
		for _, d := range deliveries[:near] {
			if erased[d.offset()] {
				d.setFate(forward.Delivered) // and it is never ready
			} else {
				d.readAt, d.rereading = time.Now(), false
			}
		}
		s.fates.Unlock()
		deliveries = deliveries[near:]
	}
}

// erasedIn returns the offsets of a span's erased readings, and whether the cluster answered in time.
func (s *Server) erasedIn(ctx context.Context, feed forward.ReadingFeed, span *api.Span) (erased map[uint64]bool, answered bool) {
	erased, answered, err := feed.ErasedIn(ctx, span)
	if err != nil && ctx.Err() == nil {
		s.rereadNote.Do(func() { s.log.Warn(forward.CannotReread, "error", err) })
	}
	return erased, answered
}
