package client

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
)

// stop tells the cluster how far a Run has got, and returns what that Run should. cause is what ended it.
func (s *Subscription) stop(ctx context.Context, cause error) error {
	finish, wait := s.options.Finish || s.options.ToEnd, partingWait
	planned := cause == nil || ctx.Err() != nil && errors.Is(cause, ctx.Err())
	if errors.Is(context.Cause(ctx), ErrRunAgain) {
		finish, wait = false, runAgainWait
	} else if finish && planned {
		wait = DefaultPatience
	}
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), wait)
	defer cancel()
	if err := s.inEach(parting, s.part); err != nil && finish && planned {
		return fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	return cause
}

// part sends a stopped shard's confirmations, and gives back what the handler never had.
// They go side by side, since on a thin link each answer waits behind the readings that were on their way.
func (s *Subscription) part(ctx context.Context, shard uint32, h *holding) error {
	var both errgroup.Group
	both.Go(func() error { return s.report(ctx, shard, h) })
	err := s.release(ctx, shard, h)
	reported := both.Wait()
	if errors.Is(err, ErrFenced) {
		reported = s.report(ctx, shard, h)
	}
	return errors.Join(err, reported)
}

func (s *Subscription) release(ctx context.Context, shard uint32, h *holding) error {
	s.mu.Lock()
	was := *h
	s.mu.Unlock()
	if !was.begun || was.released {
		return nil
	}
	_, err := call[api.ReleaseResponse](ctx, s.client, api.Feed_Release_FullMethodName,
		&api.ReleaseRequest{Name: s.name, Holder: was.holder, Cursors: Cursors{shard: was.given}.list()})
	if err = asFenced(err); errors.Is(err, ErrFenced) && !s.options.KeepDoubts {
		s.lapse(h, was.given) // the later holder's claim has listed what was handled and not yet confirmed
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	h.released = err == nil && h.given == was.given
	return err
}

// Release gives back the readings from each cursor on, so that they go to the next holder and are
// not in doubt. Call it after Run, and only for readings that have not been used and never will be.
// It also sends the confirmations made so far, and fails with ErrFenced if a shard has been taken.
func (s *Subscription) Release(ctx context.Context, from Cursors) error {
	s.giveBack(from)
	return s.inEach(ctx, s.part)
}

func (s *Subscription) giveBack(from Cursors) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for shard, offset := range from {
		if h := s.shards[shard]; h != nil {
			h.given, h.released = min(h.given, offset), false
		}
	}
}

// Abandon is Release, and then lists as in doubt what the handler has neither confirmed nor given back, so that
// it can be replayed or settled. Otherwise the next holder's start lists it. A shard that waits holds up no other.
func (s *Subscription) Abandon(ctx context.Context, from Cursors) error {
	s.giveBack(from)
	return s.inEach(ctx, func(ctx context.Context, shard uint32, h *holding) error {
		err := s.part(ctx, shard, h)
		s.mu.Lock()
		was := *h
		s.mu.Unlock()
		if err != nil || was.handled >= was.given {
			return err
		}
		_, err = s.claim(ctx, shard, &api.SubscribeRequest{Holder: was.holder, Resume: Cursors{shard: s.lapse(h, was.given)}.list()})
		return asFenced(err)
	})
}

// Doubt lists as in doubt a batch, and all that is unconfirmed before it in its shard, while Run goes on. Confirm nothing
// of that shard until it has returned. After an error they may be listed or not.
// Beyond api.SpansKeptApart it joins the shard's nearest spans: see Client.Separate.
func (s *Subscription) Doubt(ctx context.Context, b *api.ReadingBatch) error {
	s.mu.Lock()
	h := s.shards[b.Shard]
	s.mu.Unlock()
	if h == nil {
		return errUndone
	}
	if err := s.report(ctx, b.Shard, h); err != nil { // or else what has been handled would be listed too
		return err
	}
	cursor := &api.Cursor{Shard: b.Shard, Offset: b.NextOffset, History: b.History}
	if _, err := call[api.DoubtResponse](ctx, s.client, api.Feed_Doubt_FullMethodName, &api.DoubtRequest{Name: s.name, Holder: h.holder, Cursor: cursor}); err != nil {
		return asFenced(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The holding begins anew there, so that nothing before it is settled after a lapse.
	h.first, h.handled, h.confirmed = max(h.first, b.NextOffset), max(h.handled, b.NextOffset), max(h.confirmed, b.NextOffset)
	return nil
}

// Tried says that this holder has tried a shard's readings in doubt before an offset, and is done with them. The
// next holder's first batch has the highest such offset. Call it while Run goes on, and after the shard's first batch.
func (s *Subscription) Tried(ctx context.Context, shard uint32, offset uint64) error {
	s.mu.Lock()
	h := s.shards[shard]
	if h == nil || !h.begun {
		s.mu.Unlock()
		return errUndone
	}
	request := &api.DoubtRequest{Name: s.name, Holder: h.holder, Cursor: &api.Cursor{Shard: shard, Offset: h.claimedAt, History: h.history}, Tried: offset}
	s.mu.Unlock()
	_, err := call[api.DoubtResponse](ctx, s.client, api.Feed_Doubt_FullMethodName, request)
	return asFenced(err)
}
