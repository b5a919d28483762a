package forward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

const (
	groupReadings = 16384
	// A stopping forwarder finishes the readings in hand, unless it gets nowhere
	// for stopGrace.
	stopGrace = 5 * time.Second
	// One that keeps to a Pace goes on for only pacedGrace, and gives back the rest.
	pacedGrace = 2 * time.Second
	// pollEvery is how often the fates of items in a connection's care are looked at.
	pollEvery = 20 * time.Millisecond
)

// Source is the part of a feed that a forwarder reads, and under what name.
type Source struct {
	Client  *client.Client
	Cluster string // as the credential names it
	Name    string
	Named   bool // by the operator, and not by default
	Share   client.Share
	Log     *slog.Logger
	Counts  *Counts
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

// owed returns what get says of the source's consumer, in its share of the shards.
func (s Source) owed(ctx context.Context, get func(context.Context, string) (*api.Consumer, error)) (*api.Consumer, error) {
	consumer, err := get(ctx, s.Name)
	if err == nil {
		consumer.Unconfirmed, err = s.Client.InShare(ctx, s.Share, consumer.Unconfirmed)
	}
	if err == nil {
		consumer.InDoubt, err = s.Client.InShare(ctx, s.Share, consumer.InDoubt)
	}
	return consumer, err
}

// Subscriber gives a Target each reading of a named subscription once, or
// leaves it on the subscription's in-doubt list.
//
// A confirmation covers all before it, and the cluster lists a reading as in
// doubt when the subscription is taken anew before the reading is confirmed. So
// to get past a reading that is unsure or set aside, the subscriber ends its
// subscription, finishes the readings in hand, subscribes again, and settles
// those that it knows to have arrived. When it stops, it gives back the unsent.
type Subscriber struct {
	Source
	Target Target
	Pace   *Pace // the target's, if it keeps to one
	// Behind, if set, is told how many readings of a shard follow those that the
	// target has been given.
	Behind func(shard uint32, readings uint64)

	overdue   atomic.Bool        // pacedGrace has passed since the stop
	abandon   context.CancelFunc // ends the work on the readings in hand
	conn      Conn
	retrier   *Retrier
	settler   *settler
	unlisted  map[uint32][]*Item // left unconfirmed, until the shard is taken again
	doubtNote rate.Sometimes
}

// Run forwards until ctx ends, another forwarder takes the name, or the cluster
// refuses for good. It waits for a failed target without end.
func (s *Subscriber) Run(ctx context.Context) error {
	s.retrier, s.unlisted, s.doubtNote.Interval = NewRetrier(s.Source), map[uint32][]*Item{}, time.Minute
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
			before := s.Counts.forwarded.Load()
			time.Sleep(stopGrace)
			moving = s.Counts.forwarded.Load() > before
		}
		abandon()
	})()
	s.abandon = abandon
	defer context.AfterFunc(ctx, func() { time.AfterFunc(pacedGrace, func() { s.overdue.Store(true) }) })()
	s.settler = &settler{Source: s.Source}
	var background sync.WaitGroup
	background.Go(func() { s.settler.run(work) })
	background.Go(func() { s.Pace.follow(work, s.Source) })
	for first := true; err == nil && ctx.Err() == nil && s.connect(ctx); first = false {
		if first {
			s.Log.Info("forwarding", "consumer", s.Name)
		}
		err = s.hold(ctx, work, len(topology.Shards))
	}
	s.disconnect()
	abandon()
	background.Wait()
	for _, items := range s.unlisted { // which the subscription has listed as it ended, if it could
		s.settler.add(items)
	}
	s.settler.settle(context.WithoutCancel(ctx))
	s.Log.Info("stopped", "forwarded", s.Counts.forwarded.Load())
	return err
}

func (s *Subscriber) connect(ctx context.Context) bool {
	for s.conn == nil {
		var err error
		s.conn, err = s.Target.Connect(ctx)
		if err != nil && !s.retrier.Pause(ctx, err) {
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
	// that the cluster may send ahead, also once every shard has had two children.
	received := make(chan *api.ReadingBatch, 3*shards*(api.SubscriptionAhead+1))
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
	book := newTracker(subscription.Confirm, &s.Counts.forwarded)
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for arriving := received; work.Err() == nil && (arriving != nil || book.underWay()); {
		alive := context.Background()
		if s.conn != nil {
			alive = s.conn.Alive()
		}
		select {
		case <-alive.Done():
			unsubscribe()
			s.fail(work, context.Cause(alive))
		case first, open := <-arriving:
			if open {
				s.forward(work, book, Gather(first, received, groupReadings), unsubscribe)
			} else {
				arriving = nil
			}
		case now := <-ticker.C:
			book.confirmDelivered()
			if book.isBlocked(now) {
				unsubscribe()
			}
		}
	}
	if work.Err() != nil {
		s.disconnect() // so that no fate changes
	}
	for b := range received {
		book.add(b, time.Now())
	}
	s.end(work, subscription, book)
	return ended
}

// forward gives the target a group of batches.
func (s *Subscriber) forward(ctx context.Context, book *tracker, group []*api.ReadingBatch, failed func()) {
	var unsent []*Item
	for _, b := range group {
		s.review(b)
		unsent = append(unsent, book.add(b, time.Now())...)
	}
	for len(unsent) > 0 && ctx.Err() == nil && s.connect(ctx) {
		if s.Pace != nil && s.overdue.Load() {
			s.abandon() // between two sends, where none is in flight
			break
		}
		due := s.Pace.portion(unsent)
		err := s.conn.Send(ctx, due)
		if err == nil {
			unsent = unsent[len(due):]
			book.confirmDelivered()
			continue
		}
		failed()
		book.confirmDelivered()
		s.fail(ctx, err)
		unsent = slices.DeleteFunc(unsent, func(p *Item) bool { return p.Fate() != Unsent })
	}
	book.confirmDelivered() // of empty batches
	for _, b := range group {
		if s.Behind != nil {
			s.Behind(b.Shard, b.EndOffset-min(b.EndOffset, b.NextOffset))
		}
	}
}

func (s *Subscriber) fail(ctx context.Context, cause error) {
	s.disconnect()
	s.retrier.Pause(ctx, cause)
}

// end tells the cluster what became of an ended subscription's readings.
func (s *Subscriber) end(ctx context.Context, subscription *client.Subscription, book *tracker) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopGrace)
	defer cancel()
	left, unsentFrom := book.close()
	for shard, items := range left {
		s.unlisted[shard] = append(s.unlisted[shard], items...)
	}
	if err := subscription.Flush(ctx); err != nil {
		s.Log.Warn("the last readings could not be confirmed, and will be listed as in doubt", "error", err)
	}
	if len(unsentFrom) == 0 {
		return
	}
	if err := subscription.Release(ctx, unsentFrom); err != nil {
		s.Log.Warn("unsent readings could not be given back, and will be listed as in doubt", "error", err)
	}
}

// review deals with the in-doubt list, which comes in a shard's first batch.
func (s *Subscriber) review(b *api.ReadingBatch) {
	left := s.unlisted[b.Shard]
	delete(s.unlisted, b.Shard)
	s.settler.add(left)
	if count(b.InDoubt) > count(deliveredSpans(left)) {
		s.doubtNote.Do(func() {
			s.Log.Warn("readings are in doubt; `reweave consumers list` counts them, and --replay sends them again", "consumer", s.Name)
		})
	}
}
