package play

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/pki"
)

// feeds is a registered consumer. It gives both feeds to the auditor from their
// present ends on, and confirms the readings, so that retention is at work.
//
// Each shard of each feed is read either live, or once the load is over.
type feeds struct {
	client      *client.Client
	name        string
	auditor     *audit.Auditor
	tape        *tape
	lanes       int // of the tape, one for each reader
	undecodable atomic.Pointer[error]
	// stations, if any, limits the feeds to what those stations reported.
	stations []uint64
	// part, if set, is the shards that are read live. They are read whole, so
	// that the shares together are one ordinary consumer.
	part          client.Share
	verdictsAfter bool
	subscribe     bool

	shards  *shardmap.Map // as of the start
	handled sync.Map      // each shard's readings cursor
	// opened is closed once it is fixed where every stream begins. Nothing may
	// be played before that.
	opened chan struct{}
	// release is closed to read what was put off, and caughtUp once all of that
	// has been read to its end.
	release, caughtUp chan struct{}
}

func (r *run) consumerName() string { return fmt.Sprintf("sim/%d", r.Traffic.share.Index+1) }

// joinAsConsumer registers the run's consumer. Leave unregisters it, and closes the client.
func (r *run) joinAsConsumer(ctx context.Context) (c *client.Client, leave func(), err error) {
	credential, err := r.Authority.Issue(pki.Identity{Role: pki.Consumer, Name: "sim"}, r.servers, pki.DefaultValidity)
	if err != nil {
		return nil, nil, err
	}
	c, err = client.New(credential, client.Options{})
	if err != nil {
		return nil, nil, err
	}
	if _, err := c.RegisterAnyway(ctx, r.consumerName()); err != nil {
		c.Close()
		return nil, nil, fmt.Errorf("register the consumer: %w", err)
	}
	return c, func() {
		// Left behind, it would hold up retention. With no majority it must stay.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
		defer cancel()
		_, _ = c.Unregister(ctx, r.consumerName())
		c.Close()
	}, nil
}

func (r *run) newFeeds(c *client.Client, name string) *feeds {
	f := &feeds{
		client: c, name: name, auditor: r.Auditor, tape: r.tape, verdictsAfter: r.VerdictsAfter, subscribe: r.Subscribe, shards: r.shards,
		opened: make(chan struct{}), release: make(chan struct{}), caughtUp: make(chan struct{}),
	}
	if share := r.Traffic.share; share.Of > 1 { // or the nodes would send both feeds whole to every share
		for _, station := range r.Traffic.Stations {
			f.stations = append(f.stations, StationEUI(station))
		}
		if r.SplitFeeds {
			f.part = client.Share{Index: share.Index, Count: share.Of}
		}
	}
	return f
}

// split reports whether some readings are put off, as well as their verdicts.
func (f *feeds) split() bool { return f.part.Count > 1 }

// run reads until ctx ends, and then returns nil.
func (f *feeds) run(ctx context.Context) error {
	streams, reading := errgroup.WithContext(ctx)
	shards := len(f.shards.Live())
	opened, caughtUp := newCountdown(2*shards, f.opened), newCountdown(2*shards, f.caughtUp)
	ownPart, beat := f.part.Of(f.shards.First()), time.Now()
	for _, shard := range f.shards.Live() {
		for _, verdicts := range []bool{false, true} {
			if f.subscribe && !verdicts {
				caughtUp()
				continue
			}
			live := slices.Contains(ownPart, uint32(f.shards.Lineage(shard)[0])) && (!verdicts || !f.verdictsAfter)
			s := stream{
				options: client.ReadOptions{Start: client.Newest, Shards: []uint32{uint32(shard)}},
				beat:    beat, opened: sync.OnceFunc(opened), caughtUp: sync.OnceFunc(caughtUp),
			}
			if !live || !f.split() {
				s.options.Stations = f.stations
			}
			if verdicts {
				s.read = f.verdicts(s.options)
			} else {
				s.read = f.readings(s.options)
			}
			streams.Go(func() error {
				if live {
					return s.follow(reading)
				}
				return s.putOff(reading, f.release)
			})
		}
	}
	streams.Go(func() error {
		if f.subscribe {
			return f.followSubscription(reading, opened)
		}
		every(reading, time.Second, func() { f.confirm(reading) })
		return nil
	})
	if err := streams.Wait(); ctx.Err() == nil {
		return fmt.Errorf("read the feeds: %w", err)
	}
	return nil
}

// A lane is where one reader's work goes on the tape.
type lane struct {
	tape   *tape
	number int
}

func (f *feeds) newLane() lane {
	f.lanes++
	return lane{f.tape, f.lanes}
}

func (l lane) add(bytes int, work func()) { l.tape.add(feeding, l.number, bytes, work) }

func (l lane) onStream(servedBy func(uint32, string)) func(uint32, string) {
	return func(shard uint32, node string) { l.add(0, func() { servedBy(shard, node) }) }
}

// auditLater gives each the records of a batch that has come just now, in the runs that inTurn makes.
func auditLater[R record](f *feeds, l lane, d *decoder[R], times *timetable, encoded []byte, next uint64, each func(time.Time, []R, uint64)) {
	now := time.Now()
	l.add(cap(encoded), func() {
		records, err := d.all(encoded)
		if err != nil {
			f.undecodable.CompareAndSwap(nil, &err)
		}
		inTurn(times, now, records, next, each)
	})
}

func (f *feeds) readings(options client.ReadOptions) readFunc {
	reader, lane, records := f.auditor.Reader(f.name), f.newLane(), &decoder[*api.Reading]{decode: decodeReading}
	reader.Filtered = options.Stations != nil
	return func(ctx context.Context, options client.ReadOptions, handle func(batch) error) error {
		options.OnStream = lane.onStream(reader.ServedBy)
		return f.client.ReadEncodedReadings(ctx, options, func(encoded *client.EncodedBatch[api.ReadingBatch]) error {
			b := &encoded.Head
			return handle(batch{b.Shard, b.NextOffset, b.EndOffset, func(times *timetable) {
				auditLater(f, lane, records, times, encoded.Records, b.NextOffset, func(at time.Time, readings []*api.Reading, next uint64) {
					reader.Readings(at, &api.ReadingBatch{Shard: b.Shard, Readings: readings, NextOffset: next})
				})
				if now := time.Now(); b.Children != nil {
					lane.add(0, func() { reader.Readings(now, b) })
				}
				f.handled.Store(b.Shard, b.NextOffset)
			}})
		})
	}
}

// followSubscription passes over the readings from before the run, and calls opened as each shard gets past them.
func (f *feeds) followSubscription(ctx context.Context, opened func()) error {
	const decodedSize = 4 // times that on the wire, or about
	reader, lane, open := f.auditor.Reader(f.name), lane{tape: f.tape}, map[uint32]bool{}
	enter := func(b *api.ReadingBatch) {
		now := time.Now()
		lane.add(decodedSize*b.SizeVT(), func() { reader.Readings(now, b) })
	}
	return f.client.NewSubscription(f.name, client.SubscribeOptions{}).Run(ctx, func(b *api.ReadingBatch) error {
		switch number := int(b.Shard); {
		case open[b.Shard] || !f.shards.Has(number):
			enter(b)
		case b.NextOffset >= b.EndOffset && !f.shards.Sealed(number):
			open[b.Shard] = true
			enter(&api.ReadingBatch{Shard: b.Shard, NextOffset: b.NextOffset})
			opened()
		}
		return nil
	})
}

func (f *feeds) verdicts(options client.ReadOptions) readFunc {
	reader, lane, records := f.auditor.VerdictReader(f.name), f.newLane(), &decoder[*api.Verdict]{decode: decodeVerdict}
	reader.Filtered = options.Stations != nil
	return func(ctx context.Context, options client.ReadOptions, handle func(batch) error) error {
		options.OnStream = lane.onStream(reader.ServedBy)
		return f.client.ReadEncodedVerdicts(ctx, options, func(encoded *client.EncodedBatch[api.VerdictBatch]) error {
			b := &encoded.Head
			return handle(batch{b.Shard, b.NextOffset, b.EndOffset, func(times *timetable) {
				auditLater(f, lane, records, times, encoded.Records, b.NextOffset, func(at time.Time, verdicts []*api.Verdict, next uint64) {
					reader.Verdicts(at, &api.VerdictBatch{Shard: b.Shard, Verdicts: verdicts, NextOffset: next})
				})
			}})
		})
	}
}

// err is for once the tape has ended.
func (f *feeds) err() error {
	if err := f.undecodable.Load(); err != nil {
		return fmt.Errorf("a node sent a record that cannot be decoded: %w", *err)
	}
	return nil
}

func (f *feeds) confirm(ctx context.Context) {
	cursors := client.Cursors{}
	for shard, cursor := range f.handled.Range { // a shard that is put off has none yet
		cursors[shard.(uint32)] = cursor.(uint64)
	}
	_ = f.client.Confirm(ctx, f.name, cursors) // the next one covers it
}

// newCountdown returns a function whose nth call closes done.
func newCountdown(n int, done chan<- struct{}) func() {
	var calls atomic.Int64
	return func() {
		if calls.Add(1) == int64(n) {
			close(done)
		}
	}
}

// every calls do at each interval until ctx ends.
func every(ctx context.Context, interval time.Duration, do func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do()
		}
	}
}
