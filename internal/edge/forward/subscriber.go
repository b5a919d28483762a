package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

const (
	groupReadings = 16384
	// A stopping forwarder waits for the target's answers, unless it gets nowhere
	// for stopGrace.
	stopGrace = 5 * time.Second
	// relievedGrace is far shorter, since a standby waits.
	relievedGrace = 250 * time.Millisecond
	// betweenRounds is how long the cluster has to hear of a round's end while the next waits. A shard that misses it hears before it is read again.
	betweenRounds = 150 * time.Millisecond
	// pollEvery is how often the fates of items in a connection's care are looked at.
	pollEvery = 20 * time.Millisecond
	// askEvery is how often a stopping forwarder asks whether it has a successor.
	askEvery = 100 * time.Millisecond
	// A shard that has not been read for unreadFor may have any backlog.
	unreadFor, unknownBacklog = time.Second, math.MaxUint64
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
	Post    *Post // may be nil outside TakeTurns

	unused bool // the name has confirmed nothing, though it may begin where others have got to
	begun  bool // this process has had cursors in its store
	// succeeds says that this standby has seen its name at work, in another process or in itself. inherits adds that the name has confirmed readings.
	succeeds, inherits bool
	first              []uint32 // the share's part of the shards that the cluster began with

	shards   []uint32      // all that are live or sealed
	topology *api.Topology // as of the last registration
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
// A confirmation covers all before it. So to get past a reading that is unsure or set aside, the subscriber
// has it listed (listing.go). Where it cannot, it ends its round: it gives back the unsent readings, has the rest listed as in doubt, and
// settles those that it knows to have arrived. It does the same when the target fails, and so holds
// nothing while it waits. Unless Repeats or DropsOvertaken is set, it never sends a reading that an earlier forwarder has left listed.
type Subscriber struct {
	Source
	Target Target
	Pace   *Pace // the target's, if it keeps to one
	// Repeats says that the target discards what it already has, so that readings in doubt are sent again unasked.
	Repeats bool
	// DropsOvertaken says that the target acknowledges and drops a reading that comes after its meter's next.
	// Its answers then prove nothing once another forwarder has taken over, and that one sends what this one has left untried (succession.go).
	DropsOvertaken bool
	// Behind, if set, is told how many readings of a shard follow those that the
	// target has been given. That is unknownBacklog while the cluster can send no more.
	Behind func(shard uint32, readings uint64)
	// Hurry, if set, is told again and again that no shard is read until every reading is answered or set aside.
	Hurry func()
	// Queued, if set, counts the readings that are set aside only because they must wait their turn. A stop waits for a short queue.
	Queued func() int

	subscription          *client.Subscription
	holding               Holding
	families              families
	abandon               context.CancelFunc // ends the work on the readings in hand
	conn                  Conn
	retrier               *Retrier
	patience              *Retrier // of a replay, which has nothing to give back while its target is busy
	settler               *settler
	withheld              withheld
	succession            succession
	stalls                stalls
	unlisted              map[uint32][]*Item // left unconfirmed, and not listed until the shard is taken again
	untold                bool               // of the last round's end, in some shard
	doubtNote, rereadNote rate.Sometimes
}

// Run forwards until ctx ends, another forwarder takes the name, or the cluster
// refuses for good. It waits for a failed target without end.
func (s *Subscriber) Run(ctx context.Context) error {
	s.retrier, s.unlisted, s.doubtNote.Interval = NewRetrier(s.Source), map[uint32][]*Item{}, time.Minute
	s.rereadNote.Interval, s.families, s.withheld.upTo = time.Minute, families{}, client.Cursors{}
	s.succession.shards = map[uint32]*triedMark{}
	defer s.disconnect()
	if err := s.CheckNew(ctx, func() (err error) { s.conn, err = s.Target.Connect(ctx); s.disconnect(); return err }); err != nil {
		return err
	}
	// Now, and only once, so that a forwarder whose target comes back does not end one that began later.
	s.subscription = s.Client.NewSubscription(s.Name, client.SubscribeOptions{Share: s.Share, ManualConfirm: true, KeepDoubts: s.DropsOvertaken})
	if err := s.subscription.Register(ctx); err != nil {
		return err
	}
	topology, err := s.Client.Topology(ctx)
	if err != nil {
		return err
	}
	work, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	defer context.AfterFunc(ctx, func() {
		s.linger(context.Cause(ctx))
		abandon()
	})()
	s.abandon = abandon
	s.settler = &settler{Source: s.Source, refusalNote: rate.Sometimes{Interval: time.Minute}}
	var background sync.WaitGroup
	background.Go(func() { s.settler.run(work) })
	background.Go(func() { s.Pace.follow(work, s.Source) })
	all := shardmap.Of(topology).First()
	s.holding = Holding{Subscription: s.Cluster + " " + s.Name, Families: s.Share.Of(all), AllFamilies: all}
	for first := true; err == nil && ctx.Err() == nil; first = false {
		if err = s.connect(ctx, s.takeName); s.conn == nil {
			break
		}
		if first {
			s.Post.begin(s.subscription.Holder())
			s.Log.Info("forwarding", "consumer", s.Name)
		}
		err = s.hold(ctx, work, len(topology.Shards))
	}
	if s.untold {
		s.end(work, nil, nil)
	}
	if err == nil && s.conn != nil {
		s.finishQueue(work)
	}
	if s.Post.vacate(); err == nil {
		err = s.audit(s.conn)
	}
	s.disconnect()
	abandon()
	background.Wait()
	s.succession.tasks.Wait()
	s.settler.settle(context.WithoutCancel(ctx))
	s.Log.Info("stopped", "forwarded", s.Counts.forwarded.Load())
	return s.reportDrops(ctx, err)
}

// linger gives the target time to answer for the readings in hand, once the forwarder has cause to stop.
func (s *Subscriber) linger(cause error) {
	if errors.Is(cause, errRelieved) {
		time.Sleep(relievedGrace)
	}
	for moving := !errors.Is(cause, client.ErrFenced); moving; {
		forwarded := s.Counts.forwarded.Load()
		time.Sleep(stopGrace)
		moving = !s.DropsOvertaken && s.Counts.forwarded.Load() > forwarded // or else a successor sends the rest, and all other readings wait for that
	}
}

func (s *Subscriber) queued() int {
	if s.Queued == nil {
		return 0
	}
	return s.Queued()
}

// finishQueue follows the last round, whose end has listed the queued readings. It leaves a long queue to the next forwarder.
// No stream would tell of that one now, whose readings may overtake them, so it asks whether the name is still its own.
func (s *Subscriber) finishQueue(work context.Context) {
	const showsPaceWithin = 500 * time.Millisecond
	first, began := s.queued(), time.Now()
	for left := first; left > 0 && work.Err() == nil; {
		if took := time.Since(began); took >= showsPaceWithin && float64(first-left) < float64(first)*took.Seconds()/stopGrace.Seconds() {
			return
		}
		time.Sleep(askEvery)
		left = s.queued() // before it asks, so that the answer covers the last
		if errors.Is(s.subscription.Take(work), client.ErrFenced) {
			s.disconnect()
			s.forgetFates()
			return
		}
	}
}

func (s *Subscriber) disconnect() {
	if s.conn != nil {
		s.conn.Close()
		s.conn = nil
	}
}

// hold runs one round, until ctx ends, the target fails, or a reading blocks the confirmations. It sends nothing once work has ended.
func (s *Subscriber) hold(ctx, work context.Context, shards int) error {
	subscribed, unsubscribe := context.WithCancelCause(ctx)
	defer unsubscribe(nil)
	// The subscription must never wait, or it would not hear of a takeover. So there is room
	// here for all that the cluster may send ahead, also once every shard has had two children.
	received := make(chan *api.ReadingBatch, 3*shards*(api.SubscriptionAhead+1))
	s.stalls = stalls{time.Now(), map[uint32]stall{}}
	var ended error
	go func() {
		defer close(received)
		err := s.subscription.Run(subscribed, func(b *api.ReadingBatch) error {
			received <- b
			return nil
		})
		if errors.Is(err, client.ErrFenced) {
			s.abandon() // all in hand is in doubt now, and older than what the other forwarder sends
		} else if subscribed.Err() != nil {
			return
		}
		ended = err
	}()
	book := newTracker(s.subscription.Confirm, &s.Counts.forwarded)
	failure := s.relay(ctx, work, book, received)
	if failure == nil {
		unsubscribe(client.ErrRunAgain) // unless ctx has ended it
		s.drain(ctx, work, book)
	}
	unsubscribe(nil)
	if failure != nil || work.Err() != nil {
		s.disconnect() // so that no fate changes
	}
	for b := range received {
		s.review(b)
		book.add(b, time.Now())
	}
	if s.DropsOvertaken && errors.Is(context.Cause(ctx), errRelieved) { // it would have sent them again, and a replay would come too late
		s.disconnect()
		book.recallUnanswered()
	}
	unsentFrom := book.dropUnsent()
	failure = s.resend(ctx, work, book, unsentFrom, failure)
	if ended == nil && failure == nil && ctx.Err() == nil {
		s.turnOver(work, book.close(), unsentFrom)
		return nil
	}
	if s.DropsOvertaken && errors.Is(ended, client.ErrFenced) { // end does not hear of that if this round never began
		s.forgetFates()
	}
	s.end(work, book.close(), unsentFrom)
	if ended == nil && failure != nil {
		s.retrier.Pause(ctx, failure)
	}
	return ended
}

// drain waits for the target's answers at the end of a round.
func (s *Subscriber) drain(ctx, work context.Context, book *tracker) {
	for began := time.Now(); work.Err() == nil; book.confirmDelivered() {
		if s.Hurry != nil && ctx.Err() == nil { // a stop would leave in doubt what is set aside
			s.Hurry()
		}
		if !s.awaitsAnswers(book) {
			return
		}
		if time.Sleep(pollEvery); s.Behind != nil && time.Since(began) >= unreadFor {
			for shard := range book.shards {
				s.Behind(shard, unknownBacklog)
			}
		}
	}
}

// awaitsAnswers reports whether readings are under way, and offers them anew. A target that keeps to a pace
// answers for minutes after it was given the last, and a stall must show in that time too.
func (s *Subscriber) awaitsAnswers(book *tracker) bool {
	underWay := book.underWay()
	if underWay {
		s.Counts.Offer()
	}
	return underWay
}

// relay gives the target what arrives. After an error, readings may be left in the book that it was never given.
func (s *Subscriber) relay(ctx, work context.Context, book *tracker, received <-chan *api.ReadingBatch) error {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	listing, stopListing := context.WithCancel(work)
	defer book.listings.Wait()
	defer stopListing()
	drainedAt := time.Now() // each batch that waits has been read since
	for ctx.Err() == nil && work.Err() == nil {
		if len(received) == 0 {
			drainedAt = time.Now()
		}
		select {
		case <-s.conn.Alive().Done():
			return context.Cause(s.conn.Alive())
		case first, open := <-received:
			if !open {
				return nil
			}
			group, readAt := Gather(first, received, groupReadings), drainedAt
			if len(received) == 0 {
				drainedAt = time.Now()
			}
			if err := s.forward(ctx, work, book, group, readAt); err != nil {
				return err
			}
		case now := <-ticker.C:
			book.confirmDelivered()
			s.keepListing(listing, book, now)
			s.tellTried(listing, book, now)
			s.awaitsAnswers(book)
			if book.isBlocked(now) {
				return nil
			}
			if err := s.repeatWithheld(work, now); err != nil {
				return err
			}
		}
	}
	return nil
}

// forward gives the target a group of batches.
func (s *Subscriber) forward(ctx, work context.Context, book *tracker, group []*api.ReadingBatch, readAt time.Time) error {
	var unsent []*Item
	for _, b := range group {
		s.review(b)
		family, items := s.families.of(b), book.add(b, time.Now())
		for _, p := range items {
			p.Family = family
		}
		s.stalls.date(b.Shard, items, readAt, time.Now())
		unsent = append(unsent, items...)
	}
	s.inherit(work, group)
	if err := s.repeatDoubts(ctx, group); err != nil {
		return err
	}
	if err := s.send(ctx, work, book, unsent); err != nil {
		return err
	}
	for _, b := range group {
		if s.Behind != nil {
			s.Behind(b.Shard, book.backlogAfter(b))
		}
	}
	return nil
}

// send heeds ctx only between two portions, where none is in flight.
func (s *Subscriber) send(ctx, work context.Context, book *tracker, items []*Item) (err error) {
	for len(items) > 0 && err == nil {
		items, err = s.sendPortion(work, s.conn, items)
		if book.confirmDelivered(); len(items) > 0 {
			err = cmp.Or(err, ctx.Err())
		}
	}
	book.confirmDelivered() // of empty batches
	return err
}

func (s *Subscriber) sendPortion(ctx context.Context, conn Conn, items []*Item) (rest []*Item, _ error) {
	due := s.Pace.portion(items)
	rest = items[len(due):]
	batcher, batches := conn.(Batcher)
	if batches {
		due, rest = batcher.Portion(items)
	}
	for _, p := range due {
		p.from = s
	}
	if s.Pace != nil || batches { // or else readings wait in the target's care
		if err := s.reread(ctx, due); err != nil {
			return items, err
		}
	}
	s.Counts.Offer()
	err := conn.Send(ctx, due)
	if errors.Is(err, errUnchecked) || errors.As(err, new(*BusyError)) { // a replay goes on after that, and the rest must not pass what was held back
		rest = slices.DeleteFunc(slices.Clone(items), func(p *Item) bool { return p.Fate() != Unsent })
	}
	return rest, err
}

// resend keeps trying the readings that the target refused while it took later ones, which cannot be given back. It returns the last failure.
func (s *Subscriber) resend(ctx, work context.Context, book *tracker, unsentFrom client.Cursors, failure error) error {
	stillHeld := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, stopGrace)
		defer cancel()
		return s.subscription.Release(ctx, unsentFrom)
	}
	for failure != nil && len(book.unsent()) > 0 && !errors.Is(stillHeld(work), client.ErrFenced) && work.Err() == nil &&
		s.retrier.Pause(ctx, failure) && s.connect(ctx, stillHeld) == nil && s.conn != nil {
		if failure = stillHeld(work); failure == nil {
			failure = s.send(ctx, work, book, book.unsent())
		}
		if failure != nil {
			s.disconnect()
		}
	}
	return failure
}

// turnOver is end for a round that the next follows at once, so that a shard which waits holds up no other.
// With no answer it cannot know that the name is still its own, and so leaves the settling to each shard's next batch.
func (s *Subscriber) turnOver(ctx context.Context, left map[uint32][]*Item, unsentFrom client.Cursors) {
	ctx, cancel := context.WithTimeout(ctx, betweenRounds)
	defer cancel()
	err := s.subscription.Abandon(ctx, unsentFrom)
	s.untold = err != nil
	if s.DropsOvertaken && errors.Is(err, client.ErrFenced) {
		s.forgetFates()
		return
	}
	for shard, items := range left {
		if s.untold {
			s.unlisted[shard] = append(s.unlisted[shard], items...)
		} else {
			s.settler.add(items)
		}
	}
	if !s.untold {
		s.settler.settle(ctx)
	}
}

// forgetFates leaves all in doubt.
func (s *Subscriber) forgetFates() {
	s.settler.forget()
	clear(s.unlisted)
}

// end tells the cluster what became of a round's readings. What it cannot tell now, the next round does.
func (s *Subscriber) end(ctx context.Context, left map[uint32][]*Item, unsentFrom client.Cursors) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopGrace)
	defer cancel()
	err := s.subscription.Abandon(ctx, unsentFrom)
	s.untold = false
	if s.DropsOvertaken && errors.Is(err, client.ErrFenced) {
		s.forgetFates()
		return
	}
	for _, items := range s.unlisted {
		s.settler.add(items)
	}
	for shard, items := range left {
		if s.settler.add(items); err != nil {
			s.unlisted[shard] = append(s.unlisted[shard], items...)
		}
	}
	if err == nil {
		s.settler.settle(ctx)
	} else if !errors.Is(err, client.ErrFenced) {
		s.Log.Warn("the cluster could not be told what became of the readings in hand; if this forwarder stops first, they will be listed as in doubt", "error", err)
	}
}

// review deals with the in-doubt list, which comes in a shard's first batch, and grows by the readings that a restore has left in doubt.
func (s *Subscriber) review(b *api.ReadingBatch) {
	left := s.unlisted[b.Shard]
	delete(s.unlisted, b.Shard)
	s.settler.add(left)
	if !s.Repeats && (count(b.InDoubt) > count(deliveredSpans(left)) || slices.ContainsFunc(b.Readings, (*api.Reading).GetInDoubt)) {
		s.noteDoubts()
	}
}

func (s *Subscriber) noteDoubts() {
	s.doubtNote.Do(func() {
		s.Log.Warn("readings are in doubt; `reweave consumers list` counts them, and --replay sends them again", "consumer", s.Name)
	})
}
