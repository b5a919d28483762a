package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// ErrFenced ends a subscription whose place another holder has taken.
var ErrFenced = errors.New("another holder has taken the subscription")

// ErrUnfinished ends a subscription that was to Finish, and could not tell the cluster how far it had got.
var ErrUnfinished = errors.New("the cluster was not told how far the subscription had got, so the next holder may find readings in doubt")

// ErrRunAgain is a cause with which to cancel a Run that the next will follow at once. That Run then hardly
// waits to tell the cluster how far it has got, since the next tells each shard before it reads there.
var ErrRunAgain = errors.New("the subscription is to run again")

const (
	// Each confirmation is a commit, so a shard's are spaced out, unless a
	// quarter of its window is waiting for one.
	confirmEvery = 100 * time.Millisecond
	confirmAfter = api.SubscriptionAhead / 4
	partingWait  = 5 * time.Second
	// runAgainWait is what a shard that waits costs all the others.
	runAgainWait = 100 * time.Millisecond
)

// SubscribeOptions configures a Subscription. The zero value is usable.
type SubscribeOptions struct {
	Share Share
	// These two are as in ReadOptions.
	Concurrent, ToEnd bool
	// ManualConfirm is for a handler that returns before its work is done. It
	// must call Confirm, or its shard stops after 4,096 readings.
	ManualConfirm bool
	// Sync, if set, must make all that has been handled so far outlast a crash. The cluster is told of a batch only after
	// it has succeeded, and its error ends Run. A file's next sync would succeed without the data that this one
	// lost, so the Subscription then confirms nothing more: make a new one. It may be called beside the handler.
	// errors.Is and errors.As find its error in Run's, whose gRPC code is UNKNOWN, since no node gave it.
	Sync func() error
	// Run ends by giving back the readings that were on their way, which go to the
	// next holder. Finish makes it wait longer for that, and fail with ErrUnfinished
	// if it cannot, so that a planned stop leaves nothing in doubt unsaid. ToEnd implies it.
	Finish bool
	// KeepDoubts leaves in doubt what a later holder's start has listed, though this one then confirms it.
	// It is for a destination that drops a reading once the later holder has brought a newer one.
	KeepDoubts bool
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
	holder  uint64 // of the next Run

	mu     sync.Mutex
	shards map[uint32]*holding
}

// holding is one shard of a subscription. The subscription's mu guards it.
type holding struct {
	holder    uint64
	begun     bool   // its first batch has come
	claimedAt uint64 // where that was. Doubt moves first past it
	given     uint64 // the handler has had nothing from here on, or has given it back
	released  bool   // the cluster counts nothing from given on as sent
	handled   uint64 // all before it has been handled
	confirmed uint64 // the cluster knows as much
	history   uint64 // of the last batch. Only a cluster that descends from it takes this holder's word
	// When the holder is fenced, any of the offsets from
	// first up to lapsedTo may fall into doubt. They are settled as handled passes them.
	first, lapsedTo uint64
	lapses, settled int // how often that has happened, and been seen to
	news, urgent    chan struct{}

	at     *position // only the shard's leg uses what it points to
	parent *uint32   // if the holder has come from one
}

// NewSubscription prepares a subscription.
func (c *Client) NewSubscription(name string, options SubscribeOptions) *Subscription {
	if options.Sync != nil {
		options.Sync = (&syncer{sync: options.Sync}).do
	}
	return &Subscription{client: c, name: name, options: options, shards: map[uint32]*holding{}}
}

// Register registers the name, and so draws this holder's place among its others: it will
// take over from the earlier ones, and be fenced by later ones. Run calls it if need be.
func (s *Subscription) Register(ctx context.Context) error {
	registered, err := s.client.RegisterPartly(ctx, s.name)
	if err == nil {
		s.holder = registered.Holder
	}
	return err
}

// Holder returns this holder's place among the name's others, after Register. A higher number is a later one. Do not call it during a Run.
func (s *Subscription) Holder() uint64 { return s.holder }

// Run takes the name from any earlier holder, and calls handle as ReadReadings does.
// A batch is confirmed once handle returns nil. Run ends as ReadReadings does, or with
// ErrFenced, and sends its last confirmations first. A shard with no leader delays the
// start by some seconds, and joins in later, but a new name needs a leader in every shard.
//
// Once Run has returned it may be called again. It then takes nothing back from a later
// holder, and what the last Run left unconfirmed is in doubt and must not be confirmed.
func (s *Subscription) Run(ctx context.Context, handle func(*api.ReadingBatch) error) error {
	if s.holder == 0 {
		if err := s.Register(ctx); err != nil {
			return err
		}
	}
	// The next Run fences this one's late calls. Only the number's random low bits rise, so it stays below a later holder's.
	holder := s.holder
	s.holder++
	var failed atomic.Pointer[error] // the handler's first, which reaching the end must not hide
	deliver := func(b *api.ReadingBatch) error {
		s.mu.Lock()
		if h := s.shards[b.Shard]; h != nil {
			h.given, h.history = b.NextOffset, b.History
		}
		s.mu.Unlock()
		err := handle(b)
		if err != nil {
			failed.CompareAndSwap(nil, new(err))
		} else if !s.options.ManualConfirm {
			s.Confirm(b)
		}
		return err
	}
	if !s.options.Concurrent {
		deliver = oneAtATime(deliver)
	}
	shards, err := s.client.shardMap(ctx)
	if err != nil {
		return err
	}
	first, err := s.options.Share.firstShards(shards)
	if err != nil {
		return err
	}
	for {
		err = asFenced(s.walk(ctx, first, holder, deliver))
		undone := errors.Is(err, errUndone)
		if hidden := failed.Load(); hidden != nil && (err == nil || undone) {
			return s.stop(ctx, *hidden)
		} else if !undone {
			return s.stop(ctx, err)
		}
		sleep(ctx, confirmEvery)
		_, _ = s.client.Topology(ctx) // without it, the next walk waits for a node as any does
	}
}

// walk reads from the first shards down. It ends with errUndone if a child finds itself in a history that
// its parent was not asked in. The next walk then goes on in each shard where this one stopped.
func (s *Subscription) walk(ctx context.Context, first []uint32, holder uint64, deliver func(*api.ReadingBatch) error) error {
	began := s.client.knownTopology()
	read := func(ctx context.Context, l *leg) error {
		h, err := s.holdingFor(ctx, l, holder)
		if err != nil {
			return err
		}
		both, ctx := errgroup.WithContext(ctx)
		both.Go(func() error { return s.receive(ctx, l, h, began, deliver) })
		both.Go(func() error { return s.keepConfirming(ctx, l.shard, h) })
		return both.Wait()
	}
	w := &walk{read: func(ctx context.Context, l *leg) error {
		if !l.placed {
			return read(ctx, l)
		}
		err := s.client.inHistory(ctx, began.History(), func(ctx context.Context) error { return read(ctx, l) })
		if status.Code(err) == codes.InvalidArgument { // the child may have gone
			if now, failed := s.client.Topology(ctx); failed == nil && now.History() != began.History() {
				return errUndone
			}
		}
		return err
	}}
	ctx, result := w.untilCaughtUp(ctx, s.options.ToEnd)
	return result(w.run(ctx, first))
}

// holdingFor returns the one that an earlier walk of the same Run has begun, or else a new one.
func (s *Subscription) holdingFor(ctx context.Context, l *leg, holder uint64) (*holding, error) {
	s.mu.Lock()
	h := s.shards[l.shard]
	goesOn := h != nil && h.begun && h.holder == holder && (!l.placed || *h.parent == l.parent)
	s.mu.Unlock()
	if goesOn {
		nudge(h.news) // the last walk may have ended amid a confirmation
		return h, nil
	}
	h, err := s.hold(ctx, l.shard, holder)
	if err == nil && l.placed {
		s.mu.Lock()
		defer s.mu.Unlock()
		h.parent = &l.parent
	}
	return h, err
}

func asFenced(err error) error {
	if errors.As(err, new(refusal)) && status.Code(err) == codes.Aborted {
		return ErrFenced
	}
	return err
}

// hold begins a shard's holding. Its claim puts in doubt all that the last Run
// was sent, so the cluster must first have heard what became of that.
func (s *Subscription) hold(ctx context.Context, shard uint32, holder uint64) (*holding, error) {
	s.mu.Lock()
	last := s.shards[shard]
	s.mu.Unlock()
	for last != nil && status.Code(s.part(ctx, shard, last)) == codes.Unavailable && ctx.Err() == nil {
		sleep(ctx, confirmEvery)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	h := &holding{holder: holder, at: &position{shard: shard}, news: make(chan struct{}, 1), urgent: make(chan struct{}, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shards[shard] = h
	return h, nil
}

// Confirm says that a batch, and all before it in its shard, has been handled.
// It returns at once.
func (s *Subscription) Confirm(b *api.ReadingBatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.shards[b.Shard]
	if h == nil || !h.begun { // the batch is of a split that has been undone
		return
	}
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
func (s *Subscription) Flush(ctx context.Context) error { return s.inEach(ctx, s.report) }

// inEach runs a step for all shards side by side.
func (s *Subscription) inEach(ctx context.Context, step func(context.Context, uint32, *holding) error) error {
	var all errgroup.Group
	s.mu.Lock()
	for shard, h := range s.shards {
		all.Go(func() error { return step(ctx, shard, h) })
	}
	s.mu.Unlock()
	return all.Wait()
}

// lapse notes that the offsets before one may have fallen into doubt, and returns how far a new stream may confirm them.
func (s *Subscription) lapse(h *holding, to uint64) (resume uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.lapsedTo = max(h.lapsedTo, to)
	h.lapses++
	nudge(h.news)
	if h.first > h.claimedAt { // an accepted loss may have undone the Doubt. A claim would then confirm its readings, whereas a confirmation lists them again
		h.confirmed = h.claimedAt
		return h.claimedAt
	}
	if s.options.Sync != nil {
		return h.confirmed // what follows may not be synced
	}
	return h.handled
}

// claim makes a request that is answered with one empty batch, and is sent no reading.
func (s *Subscription) claim(ctx context.Context, shard uint32, request *api.SubscribeRequest) (answer *api.ReadingBatch, err error) {
	request.Name, request.Stopping, request.FollowsSplits = s.name, true, true
	err = stream[api.ReadingBatch]{
		shard: shard,
		open: func(ctx context.Context, ch *channel) (grpc.ServerStreamingClient[api.ReadingBatch], error) {
			return api.NewFeedClient(ch).Subscribe(ctx, request)
		},
		take: func(b *api.ReadingBatch) error {
			answer = b
			return errComplete
		},
	}.follow(ctx, s.client)
	return answer, unlessComplete(err)
}

// receive takes the topology as of the walk's start. It returns nil after a shard's last batch, whose confirmations may be yet to come.
func (s *Subscription) receive(ctx context.Context, l *leg, h *holding, began *api.Topology, deliver func(*api.ReadingBatch) error) error {
	shard, at, resumed := l.shard, h.at, false // until a resumed stream's first batch
	claimed := false                           // a claim has been answered, which says whether the shard is sealed
	take := func(b *api.ReadingBatch) error {
		if l.placed && !began.Descends(b.History) {
			return errUndone
		}
		e := readingsExtent(b)
		s.mu.Lock()
		if !h.begun {
			h.begun, h.claimedAt, h.first, h.given, h.handled, h.confirmed = true, e.next, e.next, e.next, e.next, e.next
		} else {
			b.InDoubt = nil // the handler has seen the old, and the new is ours to clear
		}
		if !claimed && !b.Replay && !b.Sealed {
			s.forgetUndone(shard)
		}
		claimed = claimed || !b.Replay
		s.mu.Unlock()
		switch news, err := at.advance(e); {
		case err != nil, !news && l.goal != nil:
			return err
		case !news: // an earlier walk has handed it over
			e.next = at.next
		default:
			if err := deliver(b); err != nil {
				return err
			}
		}
		return l.passed(e)
	}
	if !at.begun {
		// No reading is asked for until the holder knows where it begins. Otherwise it could
		// not tell those that were lost on their way to it from an earlier holder's.
		opening, err := s.claim(ctx, shard, &api.SubscribeRequest{Holder: h.holder, Take: []uint32{shard}})
		if err == nil {
			err = take(opening)
		}
		if err != nil {
			return err
		}
	}
	return unlessComplete(stream[api.ReadingBatch]{
		shard: shard,
		open: func(ctx context.Context, ch *channel) (grpc.ServerStreamingClient[api.ReadingBatch], error) {
			resumed = true
			mayLapse := at.next
			if s.options.KeepDoubts { // until the first batch shows that the shard is still this holder's
				mayLapse = 0
			}
			return api.NewFeedClient(ch).Subscribe(ctx, &api.SubscribeRequest{
				Name: s.name, Holder: h.holder, Resume: []*api.Cursor{{Shard: shard, Offset: s.lapse(h, mayLapse), History: at.history}}, Keeps: true, FollowsSplits: true,
				WithLabels: s.client.options.WithLabels,
			})
		},
		take: func(b *api.ReadingBatch) error {
			first := readingsExtent(b).first()
			if resumed && (first > at.next || len(b.InDoubt) > 0) {
				s.lapse(h, first)
			}
			if first < at.next { // an accepted loss has taken the record that these were sent
				b.Readings = b.Readings[min(at.next, b.NextOffset)-first:]
			} else if resumed && first > at.next {
				if err := s.client.Replay(ctx, &api.Span{Shard: shard, From: at.next, To: first}, withholding(take)); err != nil {
					return err
				}
			}
			resumed = false
			return take(b)
		},
	}.follow(ctx, s.client))
}

// withholding makes a replay give what the subscription's stream would have.
func withholding(take func(*api.ReadingBatch) error) func(*api.ReadingBatch) error {
	return func(b *api.ReadingBatch) error {
		for i, r := range b.Readings {
			if r.InDoubt {
				b.Readings[i] = &api.Reading{Offset: r.Offset, Erased: true, InDoubt: true}
			}
		}
		return take(b)
	}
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
		if s.options.Sync != nil {
			if err := s.options.Sync(); err != nil {
				return err
			}
		}
		handled := []*api.Cursor{{Shard: shard, Offset: was.handled, History: was.history}}
		if err := s.client.confirm(ctx, s.name, handled, Cursors{shard: was.first}); err != nil {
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
		if err := s.client.settle(ctx, s.name, was.history, &api.Span{Shard: shard, From: was.first, To: to}); err != nil {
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
