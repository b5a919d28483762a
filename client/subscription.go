package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// ErrFenced ends a subscription whose place another holder has taken.
var ErrFenced = errors.New("another holder has taken the subscription")

const (
	// Each confirmation is a commit, so a shard's are spaced out, unless a
	// quarter of its window is waiting for one.
	confirmEvery = 100 * time.Millisecond
	confirmAfter = api.SubscriptionAhead / 4
	partingWait  = 5 * time.Second
)

// SubscribeOptions configures a Subscription. The zero value is usable.
type SubscribeOptions struct {
	Share Share
	// These two are as in ReadOptions.
	Concurrent, ToEnd bool
	// ManualConfirm is for a handler that returns before its work is done. It
	// must call Confirm, or its shard stops after 4,096 readings.
	ManualConfirm bool
	// Finish makes Run, once its context has ended, still hand over the readings
	// that were on their way, so that a planned stop leaves nothing in doubt.
	Finish bool
}

// Subscription reads under a name whose position the cluster keeps, so that no
// reading is handed over twice, even to a later holder.
//
// What an earlier holder left unconfirmed is in doubt: each shard's first batch
// lists it, for the caller to Replay or Settle. The failure of a node leaves no
// doubt, since this holder knows what it has had. It fetches what was lost on
// the way, and hands that over in order, in batches marked as a replay.
type Subscription struct {
	client  *Client
	name    string
	options SubscribeOptions
	holder  uint64

	mu     sync.Mutex
	shards map[uint32]*holding
}

// holding is one shard of a subscription. The subscription's mu guards it.
type holding struct {
	begun     bool   // its first batch has come
	handled   uint64 // all before it has been handled
	confirmed uint64 // the cluster knows as much
	// When a stream breaks, any of the offsets from first up to lapsedTo may
	// fall into doubt. They are settled as handled passes them.
	first, lapsedTo uint64
	lapses, settled int // how often that has happened, and been seen to
	news, urgent    chan struct{}
}

// NewSubscription prepares a subscription, which may be Run once.
func (c *Client) NewSubscription(name string, options SubscribeOptions) *Subscription {
	return &Subscription{client: c, name: name, options: options, shards: map[uint32]*holding{}}
}

// Run registers the name, takes it from any earlier holder, and calls handle as
// ReadReadings does. A batch is confirmed once handle returns nil. Run ends as
// ReadReadings does, or with ErrFenced, and sends its last confirmations first.
// A shard with no leader delays the start by some seconds, and joins in later.
func (s *Subscription) Run(ctx context.Context, handle func(*api.ReadingBatch) error) error {
	registered, err := s.client.RegisterPartly(ctx, s.name)
	if err != nil {
		return err
	}
	s.holder = registered.Holder
	if !s.options.Concurrent {
		handle = oneAtATime(handle)
	}
	deliver := func(b *api.ReadingBatch) error {
		if err := handle(b); err != nil {
			return err
		}
		if !s.options.ManualConfirm {
			s.Confirm(b)
		}
		return nil
	}
	shards, err := s.client.shardMap(ctx)
	if err != nil {
		return err
	}
	first, err := s.options.Share.firstShards(shards)
	if err != nil {
		return err
	}
	var late singleflight.Group
	w := new(walk)
	ctx, result := w.untilCaughtUp(ctx, s.options.ToEnd)
	finish := func() bool { return s.options.Finish && ctx.Err() != nil }
	w.read = func(ctx context.Context, l *leg) error {
		shard := l.shard
		h := &holding{news: make(chan struct{}, 1), urgent: make(chan struct{}, 1)}
		s.mu.Lock()
		s.shards[shard] = h
		s.mu.Unlock()
		both, ctx := errgroup.WithContext(ctx)
		both.Go(func() error {
			err := s.receive(ctx, l, h, deliver, finish)
			if h.begun || status.Code(err) != codes.NotFound || slices.ContainsFunc(registered.Unconfirmed, func(in *api.Span) bool { return in.Shard == shard }) {
				return err
			}
			// The shard was down when the name was new.
			_, err, _ = late.Do("", func() (any, error) { return s.client.AwaitRegistration(ctx, s.name) })
			if err != nil {
				return err
			}
			return s.receive(ctx, l, h, deliver, finish)
		})
		both.Go(func() error { return s.keepConfirming(ctx, shard, h) })
		return both.Wait()
	}
	err = result(w.run(ctx, first))
	if errors.As(err, new(refusal)) && status.Code(err) == codes.Aborted {
		err = ErrFenced
	}
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), partingWait)
	defer cancel()
	// What cannot be confirmed now is listed as in doubt, so err matters more.
	_ = s.Flush(parting)
	return err
}

// Confirm says that a batch, and all before it in its shard, has been handled.
// It returns at once.
func (s *Subscription) Confirm(b *api.ReadingBatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.shards[b.Shard]
	h.handled = max(h.handled, b.NextOffset)
	if h.handled > h.confirmed {
		nudge(h.news)
	}
	if h.handled >= h.confirmed+confirmAfter {
		nudge(h.urgent)
	}
}

func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Flush returns once the cluster has every confirmation made so far.
func (s *Subscription) Flush(ctx context.Context) error {
	var all errgroup.Group
	s.mu.Lock()
	for shard, h := range s.shards {
		all.Go(func() error { return s.report(ctx, shard, h) })
	}
	s.mu.Unlock()
	return all.Wait()
}

// receive returns nil after a shard's last batch, whose confirmations may be yet to come.
func (s *Subscription) receive(ctx context.Context, l *leg, h *holding, deliver func(*api.ReadingBatch) error, finish func() bool) error {
	var stopping, failed bool
	shard := l.shard
	at := position{shard: shard}
	resumed := false // until a resumed stream's first batch
	lapse := func(to uint64) (handled uint64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		h.lapsedTo = to
		h.lapses++
		nudge(h.news)
		return h.handled
	}
	take := func(b *api.ReadingBatch) error {
		e := readingsExtent(b)
		if !at.begun {
			s.mu.Lock()
			h.begun, h.first, h.handled, h.confirmed = true, e.first(), e.first(), e.first()
			s.mu.Unlock()
		} else {
			b.InDoubt = nil // the handler has seen the old, and the new is ours to clear
		}
		if news, err := at.advance(e); !news {
			return err
		}
		err := deliver(b)
		if failed = err != nil; failed {
			return err
		}
		return l.passed(e)
	}
	feed := stream[api.ReadingBatch]{
		shard: shard,
		open: func(ctx context.Context, ch *channel) (grpc.ServerStreamingClient[api.ReadingBatch], error) {
			request := &api.SubscribeRequest{Name: s.name, Holder: s.holder, Take: []uint32{shard}, Stopping: stopping, FollowsSplits: true}
			if at.begun {
				request.Take, request.Resume = nil, []*api.Cursor{{Shard: shard, Offset: lapse(at.next)}}
			}
			resumed = at.begun
			return api.NewFeedClient(ch).Subscribe(ctx, request)
		},
		take: func(b *api.ReadingBatch) error {
			if first := readingsExtent(b).first(); resumed && first > at.next {
				lapse(first)
				if err := s.client.Replay(ctx, &api.Span{Shard: shard, From: at.next, To: first}, take); err != nil {
					return err
				}
			}
			resumed = false
			if err := take(b); err != nil || !stopping {
				return err
			}
			return errComplete
		},
	}
	err := unlessComplete(feed.follow(ctx, s.client))
	if err != nil && finish() && at.begun && !failed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), partingWait)
		defer cancel()
		stopping = true
		_ = feed.follow(ctx, s.client) // what it cannot fetch is listed as in doubt
	}
	return err
}

func (s *Subscription) keepConfirming(ctx context.Context, shard uint32, h *holding) error {
	for {
		select {
		case <-h.news:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := s.report(ctx, shard, h); status.Code(err) == codes.Unavailable {
			nudge(h.news)
		} else if err != nil {
			return err
		}
		select {
		case <-h.urgent:
		case <-time.After(confirmEvery):
		case <-ctx.Done():
		}
	}
}

// report tells the cluster how far one shard has been handled.
func (s *Subscription) report(ctx context.Context, shard uint32, h *holding) error {
	s.mu.Lock()
	was := *h
	s.mu.Unlock()
	if was.handled > was.confirmed {
		if err := s.client.Confirm(ctx, s.name, Cursors{shard: was.handled}); err != nil {
			return err
		}
		s.mu.Lock()
		h.confirmed = max(h.confirmed, was.handled)
		s.mu.Unlock()
	}
	if was.lapses == was.settled {
		return nil
	}
	if to := min(was.handled, was.lapsedTo); to > was.first {
		if err := s.client.Settle(ctx, s.name, &api.Span{Shard: shard, From: was.first, To: to}); err != nil {
			return err
		}
	}
	if was.handled >= was.lapsedTo {
		s.mu.Lock()
		h.settled = max(h.settled, was.lapses)
		s.mu.Unlock()
	}
	return nil
}
