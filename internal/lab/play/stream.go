package play

import (
	"context"
	"errors"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/client"
)

// A stream takes one shard of one feed, and its descendants, to the auditor.
type stream struct {
	read    readFunc
	options client.ReadOptions
	beat    time.Time // looks are a multiple of lookEvery after it
	// Both may be called many times.
	opened, caughtUp func()
}

type readFunc func(context.Context, client.ReadOptions, func(batch) error) error

// A batch is of either feed. The auditor sees it only if audit is called.
type batch struct {
	shard     uint32
	next, end uint64
	audit     func(*timetable)
}

// follow audits each record as it comes.
func (s stream) follow(ctx context.Context) error {
	s.caughtUp()
	var none timetable
	return s.read(ctx, s.options, func(b batch) error {
		b.audit(&none)
		s.opened()
		return nil
	})
}

// lookEvery is how often a stream that is put off notes where its feed ends. Each look is a call of
// its own, and at two a second those of 8 load machines took a twelfth of the CPU of 24 nodes.
const lookEvery = 2 * time.Second

// putOff reads nothing until release, and only notes how the feed grows. Each
// record then counts as having come when the feed was first seen to hold it,
// which is never too early, so the deadlines are still checked.
func (s stream) putOff(ctx context.Context, release <-chan struct{}) error {
	var times timetables
	cursors, err := s.look(ctx, &times)
	if err != nil {
		return err
	}
	s.opened()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for {
			// In step with the run's other streams, so that the requests share packets.
			if err := sleepUntil(ctx, time.Now().Add(lookEvery-time.Since(s.beat)%lookEvery)); err != nil {
				return err
			}
			if _, err := s.look(ctx, &times); err != nil {
				return err
			}
		}
	})
	tasks.Go(func() error {
		select {
		case <-release:
		case <-ctx.Done():
			return ctx.Err()
		}
		options := s.options
		options.Cursors, options.ToEnd = cursors, true
		audit := func(b batch) error {
			b.audit(times.of(b.shard))
			cursors[b.shard] = b.next
			return nil
		}
		if err := s.read(ctx, options, audit); err != nil {
			return err
		}
		s.caughtUp()
		options.ToEnd = false
		return s.read(ctx, options, audit)
	})
	return tasks.Wait()
}

var errSeen = errors.New("the end of the feed has been seen")

// look notes where the stream's shards end, and returns a cursor near there for each.
func (s stream) look(ctx context.Context, times *timetables) (client.Cursors, error) {
	cursors, options := client.Cursors{}, s.options
	options.Stations = options.Stations[:min(1, len(options.Stations))] // it wants no record, and a node sorts and logs the list
	err := s.read(ctx, options, func(b batch) error {
		times.of(b.shard).note(b.end, time.Now())
		if cursors[b.shard] = b.next; b.shard == s.options.Shards[0] { // which comes after its descendants
			return errSeen
		}
		return nil
	})
	if errors.Is(err, errSeen) {
		err = nil
	}
	return cursors, err
}

// timetables has one for each shard.
type timetables struct{ byShard sync.Map }

func (t *timetables) of(shard uint32) *timetable {
	found, _ := t.byShard.LoadOrStore(shard, new(timetable))
	return found.(*timetable)
}

// A timetable says by when a feed was seen to hold each offset.
type timetable struct {
	mu        sync.Mutex
	sightings []sighting // in order of both fields
}

type sighting struct {
	end uint64
	at  time.Time
}

func (t *timetable) note(end uint64, at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// A replica may be behind the one that was asked before it.
	if n := len(t.sightings); n == 0 || end > t.sightings[n-1].end {
		t.sightings = append(t.sightings, sighting{end, at})
	}
}

// first returns the earliest sighting of an offset, if it has been seen.
func (t *timetable) first(offset uint64) (sighting, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := sort.Search(len(t.sightings), func(i int) bool { return t.sightings[i].end > offset })
	if i == len(t.sightings) {
		return sighting{}, false
	}
	return t.sightings[i], true
}

// inTurn cuts a batch that ends at next into runs of records that were first
// seen together. Records not seen before it came are seen then.
func inTurn[R record](times *timetable, came time.Time, records []R, next uint64, each func(at time.Time, records []R, next uint64)) {
	for len(records) > 0 {
		seen, ok := times.first(records[0].GetOffset())
		if !ok || seen.at.After(came) {
			break
		}
		n := sort.Search(len(records), func(i int) bool { return records[i].GetOffset() >= seen.end })
		each(seen.at, records[:n], records[n-1].GetOffset()+1)
		records = records[n:]
	}
	each(came, records, next)
}
