package forward

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

const (
	settleEvery = 250 * time.Millisecond
	// settleSpans are well within what one call may carry.
	settleSpans = 1024
)

// settler takes readings off the in-doubt list once they are delivered.
type settler struct {
	Source
	refusalNote rate.Sometimes // a long list may refuse to be parted for days

	mu       sync.Mutex
	listed   []*Item
	listedTo client.Cursors // the offset after the last that was added
}

func (s *settler) add(items []*Item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listed = append(s.listed, items...)
	if s.listedTo == nil {
		s.listedTo = client.Cursors{}
	}
	for _, p := range items {
		s.listedTo[p.Shard] = max(s.listedTo[p.Shard], p.Reading.Offset+1)
	}
}

// untried returns each shard's first reading that is listed and still awaits its turn, and where its listed readings end.
func (s *settler) untried() (first, listedTo client.Cursors) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first = client.Cursors{}
	for _, p := range s.listed {
		if least, found := first[p.Shard]; isStillTried(p) && !p.shunned.Load() && (!found || p.Reading.Offset < least) {
			first[p.Shard] = p.Reading.Offset
		}
	}
	return first, maps.Clone(s.listedTo)
}

// isStillTried is for a listed reading. One that was inherited is in no round's hands.
func isStillTried(p *Item) bool {
	fate := p.Fate()
	return fate == SetAside || p.Replay && fate.underWay()
}

// forget leaves all in doubt.
func (s *settler) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listed = nil
}

func (s *settler) run(ctx context.Context) {
	for ticks := time.Tick(settleEvery); ; {
		select {
		case <-ticks:
			s.settle(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (s *settler) settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stopGrace)
	defer cancel()
	delivered := map[uint32][]*Item{}
	s.mu.Lock()
	s.listed = slices.DeleteFunc(s.listed, func(p *Item) bool {
		if isStillTried(p) {
			return false
		}
		if p.Fate() == Delivered {
			p.countIn(&s.Counts.forwarded)
			delivered[p.Shard] = append(delivered[p.Shard], p)
		}
		return true
	})
	s.mu.Unlock()
	var shards errgroup.Group
	for _, items := range delivered {
		shards.Go(func() error {
			err := s.Source.settle(ctx, deliveredSpans(items))
			if passing := ctx.Err() != nil || status.Code(err) == codes.Unavailable; !passing {
				return err
			}
			s.add(items)
			return nil
		})
	}
	if err := shards.Wait(); err != nil {
		s.refusalNote.Do(func() { s.Log.Warn("some delivered readings stay listed as in doubt", "error", err) })
	}
}

func (s Source) settle(ctx context.Context, spans []*api.Span) error {
	for some := range slices.Chunk(spans, settleSpans) {
		if err := s.Client.Settle(ctx, s.Name, some...); err != nil {
			return err
		}
	}
	return nil
}

// deliveredSpans names those of one shard's items that are delivered.
func deliveredSpans(items []*Item) (spans []*api.Span) {
	for _, p := range items {
		switch last, offset := len(spans)-1, p.Reading.Offset; {
		case p.Fate() != Delivered:
		case last >= 0 && spans[last].To == offset:
			spans[last].To++
		default:
			spans = append(spans, &api.Span{Shard: p.Shard, From: offset, To: offset + 1})
		}
	}
	return spans
}

func count(spans []*api.Span) (readings int64) {
	for _, span := range spans {
		readings += int64(span.To - span.From)
	}
	return readings
}
