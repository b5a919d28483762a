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

// A stream takes one shard of one feed to the auditor.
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

// lookEvery is how often a stream that is put off notes where its feed ends.
const lookEvery = 500 * time.Millisecond

// putOff reads nothing until release, and only notes how the feed grows. Each
// record then counts as having come when the feed was first seen to hold it,
// which is never too early, so the deadlines are still checked.
func (s stream) putOff(ctx context.Context, release <-chan struct{}) error {
	first, err := s.look(ctx)
	if err != nil {
		return err
	}
	s.opened()
	var times timetable
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for {
			// In step with the run's other streams, so that the requests share packets.
			if err := sleepUntil(ctx, time.Now().Add(lookEvery-time.Since(s.beat)%lookEvery)); err != nil {
				return err
			}
			b, err := s.look(ctx)
			if err != nil {
				return err
			}
			times.note(b.end, time.Now())
		}
	})
	tasks.Go(func() error {
		select {
		case <-release:
		case <-ctx.Done():
			return ctx.Err()
		}
		options := s.options
		options.Cursors = client.Cursors{first.shard: first.next}
		return s.read(ctx, options, func(b batch) error {
			b.audit(&times)
			if b.next >= b.end {
				s.caughtUp()
			}
			return nil
		})
	})
	return tasks.Wait()
}

var errSeen = errors.New("the end of the feed has been seen")

// look returns the first batch of a stream from the feed's end.
func (s stream) look(ctx context.Context) (first batch, err error) {
	err = s.read(ctx, s.options, func(b batch) error {
		first = b
		return errSeen
	})
	if errors.Is(err, errSeen) {
		err = nil
	}
	return first, err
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
// seen together. Records not seen before are seen now.
func inTurn[R interface{ GetOffset() uint64 }](times *timetable, records []R, next uint64, each func(at time.Time, records []R, next uint64)) {
	for len(records) > 0 {
		seen, ok := times.first(records[0].GetOffset())
		if !ok {
			break
		}
		n := sort.Search(len(records), func(i int) bool { return records[i].GetOffset() >= seen.end })
		each(seen.at, records[:n], records[n-1].GetOffset()+1)
		records = records[n:]
	}
	each(time.Now(), records, next)
}
