package forward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/pki"
)

const (
	uncommittedBatches = 256
	// commitEvery spares the store a transaction for each small batch.
	commitEvery        = 20 * time.Millisecond
	confirmStoredEvery = time.Second
	confirmPatience    = 10 * time.Second
	// checkIdleEvery is how often a store is asked whether it has lost commits, while no reading would show that.
	checkIdleEvery = 5 * time.Second
)

// Store is a system that commits cursors together with readings, and so gets each exactly once.
type Store interface {
	// Open connects, adds the cursors that it lacks of initial, and returns them all.
	Open(ctx context.Context, from Source, initial Initial) (StoreConn, client.Cursors, error)
	// String names the place of the readings, and holds no secret.
	String() string
}

// Initial has the cursors at which a new store begins. They are by family, which
// is one of the cluster's first shards with its descendants.
type Initial map[uint32]client.Cursors

// initialOf leaves out a family in which the consumer was not found everywhere.
func initialOf(consumer *api.Consumer, shards *shardmap.Map) Initial {
	initial, found := Initial{}, cursorsOf(consumer)
	for _, shard := range shards.All() {
		first := uint32(shards.Lineage(shard)[0])
		if shard == int(first) {
			initial[first] = client.Cursors{}
		}
		if offset, known := found[uint32(shard)]; known && initial[first] != nil {
			initial[first][uint32(shard)] = offset
		} else {
			delete(initial, first)
		}
	}
	return initial
}

// Lacking returns the cursors of the families that a store has not begun. In the others it must read each child
// from its start, even if the cluster has had a confirmation there, since the store may have lost what it confirmed.
func (initial Initial) Lacking(stored client.Cursors) client.Cursors {
	lacking := client.Cursors{}
	for first, family := range initial {
		if _, begun := stored[first]; !begun {
			maps.Copy(lacking, family)
		}
	}
	return lacking
}

// StoreConn is one connection to a Store. It is not used again after an error.
type StoreConn interface {
	// Commit stores the readings that the store lacks, and counts them. read is
	// the cursor after the last reading before these batches, and moves on with them.
	// The children that a batch names begin at offset 0. With no batches it
	// changes nothing, but fails if it finds that the store has lost commits.
	// It calls MayCommit just before it ends a transaction with readings.
	Commit(ctx context.Context, read client.Cursors, batches []*api.ReadingBatch) (int, error)
	// Skip moves a shard's cursor to the end of a span of lost readings, unless it is past that.
	Skip(ctx context.Context, lost *api.Span) error
	// Had visits the readings that it has of a gap, in any order. It may visit others that it has, too.
	Had(ctx context.Context, gap RestoreGap, visit func(session uint64, fcnt uint32)) error
	// Reopened reports whether Open found readings whose cursors had been deleted, and gave them new ones.
	Reopened() bool
	// Eras returns those of the cursors that Open returned.
	Eras() client.Eras
	Close(ctx context.Context)
}

// ErrWrongStore marks an error of Store.Open that waiting cannot mend.
var ErrWrongStore = errors.New("these readings do not belong there")

// CheckUnused must come before an empty store is given cursors. It keeps one from sharing the default name with
// another by accident: each would confirm readings that the other lacks, and the cluster would delete them.
func (s Source) CheckUnused(initial Initial) error {
	used := s.hasConfirmed(initial)
	if used && !s.Named {
		return fmt.Errorf("%w: this table or topic is new, but the forwarder's default name has been in use: "+
			"give it a --name of its own, or --name %s if it takes the old one's place", ErrWrongStore, s.Name)
	}
	if used {
		s.Log.Warn("this table or topic is new, and will lack the readings that its consumer name has already confirmed", "consumer", s.Name)
	}
	return nil
}

func (s Source) hasConfirmed(initial Initial) bool {
	return !s.unused && slices.ContainsFunc(slices.Collect(maps.Values(initial.Lacking(nil))), func(offset uint64) bool { return offset > 0 })
}

// CheckNotBegun keeps a running forwarder, or the standby that follows it, from replacing cursors that have vanished. The store
// may be in the middle of a restore, and new cursors would lie past the readings that it lacks.
// It is only for a store whose Open commits the cursors.
func (s Source) CheckNotBegun() error {
	if s.begun || s.inherits {
		return errors.New("the store's cursors are gone: the forwarder waits for them to be restored, and makes new ones only if you stop it and its standbys, and then start them")
	}
	return nil
}

// Own returns the families of the forwarder's share.
func (s Source) Own(initial Initial) Initial {
	own := maps.Clone(initial)
	maps.DeleteFunc(own, func(first uint32, _ client.Cursors) bool { return !slices.Contains(s.first, first) })
	return own
}

// Undone reports whether the cluster lacks a shard that a restore may have undone. The restore of a newer backup would bring it back.
func (s Source) Undone(shard uint32) bool {
	return pki.RestoreIn(s.topology.GetRevoked()) != 0 && !slices.Contains(s.shards, shard)
}

// Adopt gives the cluster's histories to the cursors that have none, as those of an earlier release.
func (s Source) Adopt(place *client.Place) { place.Adopt(s.topology) }

// Begin gives a store a cursor in a shard of which it has had no reading.
func (s Source) Begin(place *client.Place, shard uint32, cursor uint64) {
	place.Move(shard, cursor, s.topology.HistoryAt(cursor))
}

// storeError marks a failure that is worth waiting out.
type storeError struct{ error }

type storer struct {
	Source
	store         Store
	lost          *api.Span // or nil
	gapAcceptedAt time.Time
	budget        budget
	holder        uint64 // of its first registration
	feed          ReadingFeed
	late          *lateCopies // of the present connection, or nil
	rereadNote    rate.Sometimes

	mu          sync.Mutex
	unconfirmed client.Place // committed in the store
}

// RunStore stores readings until ctx ends, or the cluster refuses for good. It waits
// for a failed store without end. If the store waits at a span of lost readings, which may be nil, it is moved past them.
func RunStore(ctx context.Context, from Source, store Store, lost *api.Span) error {
	f := &storer{Source: from, store: store, lost: lost, budget: newBudget(), rereadNote: rate.Sometimes{Interval: time.Minute}}
	if err := f.CheckNew(ctx, func() error {
		f.unused = true
		conn, _, err := f.open(ctx, nil)
		if err == nil {
			conn.Close(ctx)
		}
		return err
	}); err != nil {
		return err
	}
	initial, err := f.register(ctx, f.Client.RegisterPartly)
	if err != nil {
		return err
	}
	for retrier := NewRetrier(f.Source); ; {
		err = f.session(ctx, initial)
		if !errors.As(err, new(storeError)) || !retrier.Pause(ctx, err) {
			break
		}
		// The store may have lost its tables or cursors meanwhile, and must not begin again from an old place.
		f.unused = false
		if initial, err = f.register(ctx, f.Client.GetConsumerPartly); err != nil {
			break
		}
	}
	parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
	defer cancel()
	_ = f.confirm(parting) // or else the next run does
	f.Log.Info("stopped", "forwarded", f.Counts.forwarded.Load())
	if ctx.Err() == nil {
		return err
	}
	return nil
}

// register returns where a new store would begin.
func (f *storer) register(ctx context.Context, call func(context.Context, string) (*api.Consumer, error)) (Initial, error) {
	consumer, err := call(ctx, f.Name)
	if err != nil {
		return nil, err
	}
	topology, err := f.Client.Topology(ctx)
	if err != nil {
		return nil, err
	}
	f.unused = f.unused || consumer.Unused
	f.topology, f.holder = topology, cmp.Or(f.holder, consumer.Holder)
	shards := shardmap.Of(topology)
	f.first = f.Share.Of(shards.First())
	f.shards = shardmap.Numbers(shards.All())
	initial := initialOf(consumer, shards)
	f.inherits = f.succeeds && (f.hasConfirmed(initial) || len(initial) < shards.First()) // a shard that has not answered may have had confirmations
	return initial, nil
}

func cursorsOf(consumer *api.Consumer) client.Cursors {
	cursors := client.Cursors{}
	for _, span := range consumer.GetUnconfirmed() {
		cursors[span.Shard] = span.From
	}
	return cursors
}

// open connects, and returns the store's cursors.
func (f *storer) open(ctx context.Context, initial Initial) (StoreConn, client.Cursors, error) {
	ctx, cancel := context.WithTimeout(ctx, f.budget.patience)
	defer cancel()
	conn, cursors, err := f.store.Open(ctx, f.Source, initial)
	if err != nil && ctx.Err() != nil {
		f.budget.waitLonger()
	}
	if err == nil && conn.Reopened() {
		f.gapAcceptedAt = time.Now()
	}
	return conn, cursors, err
}

// session follows the feed from the store's cursors, over one connection.
func (f *storer) session(ctx context.Context, initial Initial) error {
	conn, cursors, err := f.open(ctx, initial)
	if errors.Is(err, ErrWrongStore) {
		return err
	} else if err != nil {
		return storeError{err}
	}
	for slices.ContainsFunc(f.first, func(shard uint32) bool { _, begun := cursors[shard]; return !begun }) {
		conn.Close(ctx)
		f.Log.Warn("a new store waits until every shard has a leader")
		if initial, err = f.register(ctx, f.Client.AwaitRegistration); err != nil {
			return err
		}
		conn, cursors, err = f.open(ctx, initial)
		if err != nil {
			return storeError{err}
		}
	}
	defer conn.Close(ctx)
	f.begun = true
	if err := f.skipLost(ctx, conn, cursors); err != nil {
		return err
	}
	if f.acceptsGap() {
		if err := f.skipGap(ctx, conn, cursors, f.Own(initial).Lacking(nil)); err != nil {
			return err
		}
	}
	f.unconfirmed = client.Place{} // the first batches bring them again
	f.Post.begin(f.holder)
	f.Log.Info("forwarding", "consumer", f.Name, "to", f.store.String())
	checker := f.Client.Apart() // since the backlog that is read ahead may fill the link
	defer checker.Close()
	f.feed = checker.ReplayErased
	received := make(chan *api.ReadingBatch, uncommittedBatches)
	all, ctx := errgroup.WithContext(ctx)
	place := client.Place{Cursors: cursors, Eras: conn.Eras()}.Clone()
	f.Adopt(&place) // a skip may have crossed a jump
	all.Go(func() error { return f.read(ctx, place, received) })
	if f.late = newLateCopies(f.Source, conn); f.late != nil {
		all.Go(func() error { f.late.follow(ctx); return nil })
	}
	all.Go(func() error { return f.write(ctx, conn, maps.Clone(cursors), received) })
	all.Go(func() error {
		for ticks := time.Tick(confirmStoredEvery); ; {
			select {
			case <-ticks:
				// A shard that waits fails the call, but the others take their part of it, and of each later one.
				confirming, cancel := context.WithTimeout(ctx, confirmPatience)
				err := f.confirm(confirming)
				if cancel(); status.Code(err) == codes.InvalidArgument {
					return storeError{err} // a restored backup lacks a shard, or its last readings
				} else if err != nil && status.Code(err) != codes.Unavailable && !errors.Is(err, context.DeadlineExceeded) {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return all.Wait()
}

func (f *storer) read(ctx context.Context, from client.Place, into chan<- *api.ReadingBatch) error {
	began := time.Now()
	options := client.ReadOptions{Cursors: from.Cursors, Eras: from.Eras, Consumer: f.Name, Share: f.Share, WithTypes: true, InDoubt: true}
	err := f.Client.ReadReadings(ctx, options, func(b *api.ReadingBatch) error {
		for _, piece := range piecesOf(b, leastCommit) {
			select {
			case into <- piece:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	switch {
	case status.Code(err) != codes.OutOfRange:
		return err
	case time.Since(began) > StorePatience, f.acceptsGap():
		// A second forwarder may have stored and confirmed what this one had yet to read.
		return storeError{err}
	}
	return fmt.Errorf("the cursors of %s are from an old backup, of a history that the cluster gave up, or in need of --skip: %w", f.store, err)
}

func (f *storer) write(ctx context.Context, conn StoreConn, read client.Cursors, received <-chan *api.ReadingBatch) error {
	hole := approach{lost: f.lost, cursor: read[f.lost.GetShard()]}
	waiting, filter := uncommitted{received: received, drainedAt: time.Now(), wakes: f.late.isDue}, repeatFilter{topology: f.Client.Topology, log: f.Log, conn: conn}
	for pace := time.Tick(commitEvery); ; {
		group, err := waiting.next(ctx, f.budget.limit())
		if err != nil {
			return err
		}
		f.Counts.Offer()
		err = filter.apply(ctx, group)
		held := rereader{f.feed, f.Log, &f.rereadNote}.hold(group, waiting.drainedAt)
		if err == nil {
			if _, err = held.blankErased(ctx); err != nil {
				f.budget.note(group, 0, err)
			}
		}
		if err != nil {
			f.Counts.due.Store(0)
			return storeError{err}
		}
		began := time.Now()
		storing, cancel := context.WithTimeout(context.WithValue(ctx, transactionKey{}, held), f.budget.patience)
		count := 0
		if err = f.late.begin(storing); err == nil {
			count, err = conn.Commit(storing, read, group)
		}
		f.Counts.due.Store(0)
		cancel()
		f.budget.note(group, time.Since(began), err)
		if err != nil {
			return storeError{err}
		}
		f.Counts.forwarded.Add(uint64(count))
		f.mu.Lock()
		for _, b := range group { // first batches too, for what a crash left unconfirmed
			f.unconfirmed.Move(b.Shard, b.NextOffset, b.History)
		}
		f.mu.Unlock()
		updating, cancel := context.WithTimeout(ctx, f.budget.patience)
		err = f.late.commit(updating, group)
		if cancel(); err != nil {
			return storeError{err}
		}
		if hole.reached(group) {
			return storeError{errors.New("it has come to the span that is to be skipped")} // which the next session does
		}
		if len(received) < uncommittedBatches/2 && count < f.budget.limit()/2 {
			<-pace
		}
	}
}

// confirm lets the cluster delete what the store has.
func (f *storer) confirm(ctx context.Context) error {
	f.mu.Lock()
	place := f.unconfirmed.Clone()
	f.mu.Unlock()
	if len(place.Cursors) == 0 {
		return nil
	}
	if err := f.Client.ConfirmPlace(ctx, f.Name, place); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.unconfirmed.Cursors, func(shard uint32, offset uint64) bool { return place.Cursors[shard] == offset })
	return nil
}
