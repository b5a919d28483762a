package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
)

// searchers read a feed at once, since each mostly waits for the disk.
const searchers = 8

// Query says which records to look for.
type Query struct {
	// Match must hold only for records with one of the Keys. It is called concurrently.
	Keys  []uint64
	Match func(record []byte) bool
	// Segments that were written before Since are searched only if HeardAt is set, and then until they have given the record that was
	// heard last. That need not be the last one stored. HeardAt gives a time before the record was stored, or zero if none is known.
	Since   time.Time
	HeardAt func(record []byte) time.Time
	// Most ends the search once it has so many, though it may return more.
	Most int
}

// Record is a copy of one, with the offset that consumers know it by.
type Record struct {
	Offset uint64
	Data   []byte
}

type search struct {
	Query
	feed *Feed

	mu    sync.Mutex
	end   uint64 // blocks before this have yet to be handed out
	found []Record
	// reached is when the oldest segment from before Since was written, and lastHeard the latest time of such segments' records.
	reached, lastHeard time.Time
}

// passedLastHeard reports whether all that is left was stored too early to have been heard later. It needs mu.
func (s *search) passedLastHeard() bool { return s.reached.Before(s.lastHeard) }

// Search returns the matching records in order. It looks at the newest first, and only into the packs
// whose filters may have a key. It is not complete if it reached Most, or ctx ended, before it came to Since,
// or before it knew that an earlier record which it has found was the last to be heard.
func (f *Feed) Search(ctx context.Context, q Query) (found []Record, complete bool, err error) {
	f.mu.Lock()
	s := &search{Query: q, feed: f, end: f.written}
	first, unwritten, end := f.first, f.open.first(), f.open.end()
	if f.written < f.sealed {
		unwritten = f.tail[len(f.tail)-int(f.sealed-f.written)].first()
	}
	f.mu.Unlock()
	for reader := f.impatientReader(); unwritten < end; {
		run, err := reader.Read(unwritten)
		if err != nil || run.End <= unwritten {
			return nil, false, err
		}
		s.visit(run, false)
		unwritten = run.End
	}

	workers, ctx := loop.WithGroup(ctx, f.Process)
	for range searchers {
		workers.Try(func() error {
			for reader := f.impatientReader(); ; {
				from, to := s.nextSegment(ctx, first)
				if from == to {
					return nil
				}
				if err := s.segment(reader, from, to); err != nil && !errors.Is(err, ErrExpired) {
					return err
				}
			}
		})
	}
	err = workers.Wait()
	slices.SortFunc(s.found, func(a, b Record) int { return cmp.Compare(a.Offset, b.Offset) })
	return s.found, s.end <= first || !s.reached.IsZero() && (s.lastHeard.IsZero() || s.passedLastHeard()), err
}

// nextSegment hands out the blocks of the newest segment that is left, or none.
func (s *search) nextSegment(ctx context.Context, first uint64) (from, to uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	to = s.end
	if to > first && (s.reached.IsZero() || s.HeardAt != nil && !s.passedLastHeard()) && len(s.found) < s.Most && ctx.Err() == nil {
		s.end = to - 1 - (to-1)%s.feed.SegmentBlocks
	}
	return s.end, to
}

func (s *search) segment(reader *Reader, from, to uint64) error {
	files, old := s.feed.files, false
	if !s.Since.IsZero() {
		info, err := files.info(from)
		old = err == nil && info.Modified.Before(s.Since)
		s.mu.Lock()
		if old && (s.reached.IsZero() || info.Modified.Before(s.reached)) {
			s.reached = info.Modified
		}
		s.mu.Unlock()
	}
	if old && s.HeardAt == nil {
		return nil
	}
	lacking := files.lacking(from, s.Keys)
	for number := from; number < to; number++ {
		if lacking[number-from] {
			continue
		}
		b, err := reader.block(number)
		if err != nil {
			return err
		}
		s.visit(b.records(), old)
	}
	return nil
}

func (s *search) visit(run Run, old bool) {
	for position, record := range run.All() {
		if s.Match(record) && position >= s.feed.expired.Load() {
			s.mu.Lock()
			s.found = append(s.found, Record{s.feed.Numbered().Forks().Offset(position), bytes.Clone(record)})
			if old && s.HeardAt(record).After(s.lastHeard) {
				s.lastHeard = s.HeardAt(record)
			}
			s.mu.Unlock()
		}
	}
}

// lacking marks those of a segment's blocks that are known to have none of some keys.
func (d files) lacking(start uint64, keys []uint64) []bool {
	lacking := make([]bool, d.segmentBlocks)
	_ = d.withPacks(start, func(file vfs.File) error { // what has no sound pack is read
		for at, number := int64(0), start; number < start+d.segmentBlocks; {
			h, err := readPackHeader(file, at)
			if err != nil || h.Number != number || h.Blocks == 0 {
				return err
			}
			lacks := !slices.ContainsFunc(keys, func(key uint64) bool { return mayHave(file, at+packHeaderBytes, h.FilterSize, key) })
			for ; number < min(h.Number+uint64(h.Blocks), start+d.segmentBlocks); number++ {
				lacking[number-start] = lacks
			}
			at += h.stride()
		}
		return nil
	})
	return lacking
}
