package forward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

const (
	groupReadings = 16384
	// A stopping forwarder finishes the readings in hand, unless it gets nowhere
	// for stopGrace.
	stopGrace = 5 * time.Second
)

// Source is the part of a feed that a forwarder reads, and under what name.
type Source struct {
	Client  *client.Client
	Cluster string // as the credential names it
	Name    string
	Named   bool // by the operator, and not by default
	Share   client.Share
	Log     *slog.Logger
}

// CheckNew must come before the name is registered. A new name has to reach its
// target, or a mistyped address would leave a consumer that never confirms.
func (s Source) CheckNew(ctx context.Context, reach func() error) error {
	if known, err := s.Client.IsRegistered(ctx, s.Name); known || err != nil {
		return err
	}
	if err := reach(); err != nil {
		return fmt.Errorf("%s is new and cannot reach its target, so it was not registered: %w", s.Name, err)
	}
	return nil
}

// Subscriber gives a Target each reading of a named subscription once, or
// leaves it on the subscription's in-doubt list.
//
// The cluster lists a reading as in doubt when the subscription is taken anew
// before the reading is confirmed. So when the target fails, the subscriber ends
// its subscription, finishes the readings in hand when the target is back,
// confirms up to the first unsure one, subscribes again, and settles those
// beyond it that it knows to have arrived.
type Subscriber struct {
	Source
	Target Target
	// CaughtUp, if set, is told each time the target has all of a shard's feed.
	CaughtUp func(shard uint32)

	conn     Conn
	retrier  *Retrier
	toSettle map[uint32][]*api.Span // delivered, but behind an unsure reading
	sent     atomic.Uint64
}

// Run forwards until ctx ends, another forwarder takes the name, or the cluster
// refuses for good. It waits for a failed target without end.
func (s *Subscriber) Run(ctx context.Context) error {
	s.retrier, s.toSettle = NewRetrier(s.Log), map[uint32][]*api.Span{}
	defer s.disconnect()
	if err := s.CheckNew(ctx, func() (err error) { s.conn, err = s.Target.Connect(ctx); return err }); err != nil {
		return err
	}
	topology, err := s.Client.Topology(ctx)
	if err != nil {
		return err
	}
	work, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	defer context.AfterFunc(ctx, func() {
		for moving := true; moving; {
			before := s.sent.Load()
			time.Sleep(stopGrace)
			moving = s.sent.Load() > before
		}
		abandon()
	})()
	for err == nil && ctx.Err() == nil && s.connect(ctx) {
		s.Log.Info("forwarding", "consumer", s.Name)
		err = s.hold(ctx, work, len(topology.Shards))
	}
	s.Log.Info("stopped", "forwarded", s.sent.Load())
	return err
}

func (s *Subscriber) connect(ctx context.Context) bool {
	for s.conn == nil {
		var err error
		if s.conn, err = s.Target.Connect(ctx); err != nil && !s.retrier.Pause(ctx, err) {
			return false
		}
	}
	return true
}

func (s *Subscriber) disconnect() {
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}

// hold runs one subscription until ctx ends or the target fails, and then works
// on what it has received until that is done or work ends.
func (s *Subscriber) hold(ctx, work context.Context, shards int) error {
	ctx, unsubscribe := context.WithCancel(ctx)
	defer unsubscribe()
	subscription := s.Client.NewSubscription(s.Name, client.SubscribeOptions{Share: s.Share, ManualConfirm: true, Finish: true})
	// A subscription has little time to finish, so there is room here for all
	// that the cluster may send ahead.
	received := make(chan *api.ReadingBatch, shards*(api.SubscriptionAhead+1))
	var ended error
	go func() {
		defer close(received)
		err := subscription.Run(ctx, func(b *api.ReadingBatch) error {
			received <- b
			return nil
		})
		if ctx.Err() == nil || errors.Is(err, client.ErrFenced) {
			ended = err
		}
	}()
	blocked := map[uint32]bool{} // shards with a reading that must not be confirmed
	for {
		var lost <-chan struct{}
		if s.conn != nil {
			lost = s.conn.Lost()
		}
		select {
		case <-lost:
			s.Log.Warn("the connection to the target is lost")
			unsubscribe()
			s.disconnect()
		case first, open := <-received:
			if !open {
				s.flush(work, subscription)
				return ended
			}
			group := Gather(first, received, groupReadings)
			parcels := parcelsOf(group, false)
			s.send(work, parcels, unsubscribe)
			for _, b := range group {
				s.review(work, b)
				s.account(subscription, b, parcels[:len(b.Readings)], blocked)
				parcels = parcels[len(b.Readings):]
			}
		}
	}
}

func (s *Subscriber) flush(ctx context.Context, subscription *client.Subscription) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopGrace)
	defer cancel()
	if err := subscription.Flush(ctx); err != nil {
		s.Log.Warn("the last readings could not be confirmed, and will be listed as in doubt", "error", err)
	}
}

func parcelsOf(batches []*api.ReadingBatch, replay bool) []*Parcel {
	var parcels []*Parcel
	for _, b := range batches {
		for _, r := range b.Readings {
			parcels = append(parcels, &Parcel{Reading: r, Replay: replay})
		}
	}
	return parcels
}

// send tries until no parcel is unsent or ctx ends. It calls failed at each
// failure of the target.
func (s *Subscriber) send(ctx context.Context, parcels []*Parcel, failed func()) {
	for unsent := slices.Clone(parcels); len(unsent) > 0 && ctx.Err() == nil && s.connect(ctx); {
		err := s.conn.Send(ctx, unsent)
		if err == nil {
			return
		}
		failed()
		s.disconnect()
		s.retrier.Pause(ctx, err)
		unsent = slices.DeleteFunc(unsent, func(p *Parcel) bool { return p.Fate != Unsent })
	}
}

// review deals with the in-doubt list, which comes in a shard's first batch.
func (s *Subscriber) review(ctx context.Context, b *api.ReadingBatch) {
	if len(b.InDoubt) == 0 {
		return
	}
	known := s.toSettle[b.Shard]
	delete(s.toSettle, b.Shard)
	if len(known) > 0 && s.Client.Settle(ctx, s.Name, known...) != nil {
		known = nil // they stay in doubt, which is safe
	}
	if doubtful := count(b.InDoubt) - count(known); doubtful > 0 {
		s.Log.Warn("readings are in doubt; --replay sends them again", "consumer", s.Name, "shard", b.Shard, "readings", doubtful)
	}
}

func count(spans []*api.Span) (readings int64) {
	for _, span := range spans {
		readings += int64(span.To - span.From)
	}
	return readings
}

// account confirms a batch, unless that would hide a reading that may be missing.
func (s *Subscriber) account(subscription *client.Subscription, b *api.ReadingBatch, parcels []*Parcel, blocked map[uint32]bool) {
	if slices.ContainsFunc(parcels, func(p *Parcel) bool { return p.Fate != Delivered }) {
		blocked[b.Shard] = true
	}
	if !blocked[b.Shard] {
		s.sent.Add(uint64(len(parcels)))
		subscription.Confirm(b)
		if s.CaughtUp != nil && b.NextOffset >= b.EndOffset {
			s.CaughtUp(b.Shard)
		}
		return
	}
	spans := s.toSettle[b.Shard]
	for _, p := range parcels {
		if p.Fate != Delivered {
			continue
		}
		s.sent.Add(1)
		if last := len(spans) - 1; last >= 0 && spans[last].To == p.Reading.Offset {
			spans[last].To++
		} else {
			spans = append(spans, &api.Span{Shard: b.Shard, From: p.Reading.Offset, To: p.Reading.Offset + 1})
		}
	}
	s.toSettle[b.Shard] = spans
}

// Replay sends the readings that are in doubt again, labelled as replays, and
// settles them. It does not take the subscription, so a forwarder may be running.
func Replay(ctx context.Context, from Source, to Target) error {
	consumer, err := from.Client.GetConsumer(ctx, from.Name)
	if err != nil {
		return err
	}
	conn, err := to.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, span := range consumer.InDoubt {
		err := from.Client.Replay(ctx, span, func(b *api.ReadingBatch) error {
			if err := conn.Send(ctx, parcelsOf([]*api.ReadingBatch{b}, true)); err != nil {
				return err
			}
			return from.Client.Settle(ctx, from.Name, &api.Span{Shard: span.Shard, From: span.From, To: b.NextOffset})
		})
		if err != nil {
			return fmt.Errorf("replaying shard %d: %w", span.Shard, err)
		}
	}
	from.Log.Info("replayed", "consumer", from.Name, "readings", count(consumer.InDoubt))
	return nil
}
