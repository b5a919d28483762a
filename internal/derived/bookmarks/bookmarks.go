// Package bookmarks keeps a meter's place in its backlog.
//
// A session's own trace follows its newest reading. A bookmark is a further trace, of the reading just below some
// open counters, and moves up as a backlog fills them. So a backlog is predicted just as live readings are.
//
// Every replica makes its own from the entries that it applies, so a new leader has them. They are in no image,
// and nothing in the log or the feeds depends on them. Without one, a reading is predicted backwards from a later one.
package bookmarks

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

var le = binary.LittleEndian

// A Bookmark is valid until the next change of its Shelf.
//
//	| session's id (8) | its row then (4) | kept until, seconds (4) | record.Trace |
type Bookmark []byte

const rowAt, untilAt, traceAt = 8, 12, 16

// Owner names a session.
type Owner struct {
	ID  uint64
	Row table.Row // which it may have left since
}

// Owner returns its session.
func (b Bookmark) Owner() Owner { return Owner{le.Uint64(b), table.Row(le.Uint32(b[rowAt:]))} }

// Trace points into it.
func (b Bookmark) Trace() record.Trace { return record.Trace(b[traceAt:]) }

func (b Bookmark) until() time.Duration { return time.Duration(le.Uint32(b[untilAt:])) * time.Second }

const (
	// Most counters that a meter passes were lost on the air. So fewer than leastOutage get a
	// bookmark only within backlogLasts of some reading that has shown the shard to have a backlog.
	leastOutage, backlogLasts = 3, 2 * time.Minute
	// A bookmark waits forEachCounter above it, which is what a station takes to replay a quarter of an hour. One that
	// a backlog has made also waits forSecondPass.
	forEachCounter, longestWait, forSecondPass = 2 * time.Minute, 12 * time.Hour, time.Hour

	// Stations that replay the same minutes together need one for each session. Others leave many holes, whose
	// bookmarks have a quarter as much room again, and sharedRoom. Those that would soonest end give way.
	sharedRoom, mostOfOneSession = 1 << 12, 32
)

// rack has those with one size of trace.
type rack struct {
	*table.Table
	hand  uint32 // goes round the rows
	draws uint64
}

// View reads a Shelf.
type View struct {
	racks []*rack
}

// Shelf has one replica's bookmarks. The zero value is empty.
type Shelf struct {
	View
	// Dropped, if set, is told of each bookmark that expires or gives way.
	Dropped func(Bookmark)

	backlogUntil time.Duration
	scratch      []byte
}

func (v *View) rackFor(traceSize int) *rack {
	for _, t := range v.racks {
		if t.Width() == traceAt+traceSize {
			return t
		}
	}
	return nil
}

// Of yields a session's traces of one size, in no order.
func (v *View) Of(session uint64, traceSize int) iter.Seq2[table.Row, record.Trace] {
	return func(yield func(table.Row, record.Trace) bool) {
		if t := v.rackFor(traceSize); t != nil {
			for r := range t.Find(session) {
				if !yield(r, Bookmark(t.At(r)).Trace()) {
					return
				}
			}
		}
	}
}

// Count returns how many there are.
func (v *View) Count() (count int) {
	for _, t := range v.racks {
		count += t.Used()
	}
	return count
}

// Reading is one that has just been delivered.
type Reading struct {
	Owner
	FCnt    uint32
	Payload []byte
	// Backlog says that it has been overtaken, or has waited for its keys.
	Backlog bool
	// BesideBacklog says that other reports of the shard's come late.
	BesideBacklog bool
	// OpenBelow and OpenAbove are of the counters beside it.
	OpenBelow, OpenAbove bool
	Clock                time.Duration
	Sessions             int // in the shard
}

// Leave takes a session's own trace from before a reading that has passed some counters, and reports whether it is now a bookmark.
func (s *Shelf) Leave(r *Reading, before record.Trace) bool {
	s.note(r)
	passed := before.Gap(r.FCnt) - 1
	if !r.OpenBelow || passed < leastOutage && r.Clock >= s.backlogUntil {
		return false
	}
	s.add(r, before, passed)
	return true
}

func (s *Shelf) note(r *Reading) {
	if r.Backlog || r.BesideBacklog {
		s.backlogUntil = r.Clock + backlogLasts
	}
}

// Fill takes a reading that lies behind its session's own trace, which from must hold. It leaves there the nearest
// trace, and in to the reading's own. It reports whether the first has ceased to be a bookmark, and the second become one.
func (s *Shelf) Fill(r *Reading, from, to record.Trace) (ended, begun bool) {
	s.note(r)
	var below record.Trace
	var belowRow table.Row
	above := from
	for row, t := range s.Of(r.ID, len(from)) {
		if gap := t.Gap(r.FCnt); gap > 0 && (below == nil || gap < below.Gap(r.FCnt)) {
			below, belowRow = t, row
		} else if gap < 0 && gap > above.Gap(r.FCnt) {
			above = t
		}
	}
	open := -above.Gap(r.FCnt) - 1
	clear(to)
	copy(to, below)
	to.Push(r.FCnt, r.Payload)
	if below != nil && below.Gap(r.FCnt) <= open+1 {
		copy(from, below)
		ended = !r.OpenBelow
	} else {
		copy(from, above)
	}
	t := s.rackFor(len(from))
	if below != nil && !ended { // it is left with a hole
		copy(t.Edit(belowRow), s.bookmark(r, below, below.Gap(r.FCnt)-1))
	}
	switch {
	case ended && r.OpenAbove:
		copy(t.Edit(belowRow), s.bookmark(r, to, open))
	case ended:
		t.Remove(belowRow)
	case r.OpenAbove:
		s.add(r, to, open)
	}
	return ended, r.OpenAbove
}

// bookmark returns one that lies below so many open counters.
func (s *Shelf) bookmark(r *Reading, t record.Trace, open int) Bookmark {
	until := r.Clock + min(time.Duration(open+1)*forEachCounter, longestWait)
	if r.Backlog {
		until += forSecondPass
	}
	s.scratch = le.AppendUint32(le.AppendUint32(le.AppendUint64(s.scratch[:0], r.ID), uint32(r.Row)), uint32(until/time.Second))
	s.scratch = append(s.scratch, t...)
	return s.scratch
}

func (s *Shelf) add(r *Reading, trace record.Trace, open int) {
	const looks = 8
	t := s.rackFor(len(trace))
	if t == nil {
		t = &rack{Table: table.New(traceAt+len(trace), table.First8Bytes)}
		s.racks = append(s.racks, t)
	}
	rivals := slices.AppendSeq(make([]table.Row, 0, mostOfOneSession), t.Find(r.ID))
	if len(rivals) < mostOfOneSession {
		rivals = rivals[:0]
		for full, left := s.Count() >= r.Sessions+r.Sessions/4+sharedRoom, looks; full && t.Used() > 0 && (left > 0 || len(rivals) == 0); left-- {
			if row, used := t.any(); used {
				rivals = append(rivals, row)
			}
		}
	}
	if len(rivals) > 0 {
		s.drop(t, slices.MinFunc(rivals, func(a, b table.Row) int { return cmp.Compare(Bookmark(t.At(a)).until(), Bookmark(t.At(b)).until()) }))
	}
	t.Add(s.bookmark(r, trace, open))
}

func (t *rack) next() (_ table.Row, used bool) {
	t.hand++
	row := table.Row(t.hand % uint32(t.Rows()))
	return row, !table.IsFree(t.At(row))
}

// any draws a row. Neighbours were made together, and so are worth the same.
func (t *rack) any() (_ table.Row, used bool) {
	t.draws++
	row := table.Row(codec.Spread(t.draws, t.Rows()))
	return row, !table.IsFree(t.At(row))
}

func (s *Shelf) drop(t *rack, row table.Row) {
	if s.Dropped != nil {
		s.Dropped(t.At(row))
	}
	t.Remove(row)
}

// Expire drops some of those whose time is over, and gives their memory back. It is due every second or so.
func (s *Shelf) Expire(clock time.Duration) {
	const mostLooks, mostDropped = 1 << 14, 1 << 9 // each of those takes a lesson
	for _, t := range s.racks {
		for looks, dropped := min(t.Rows(), mostLooks), 0; looks > 0 && dropped < mostDropped; looks-- {
			if row, used := t.next(); used && Bookmark(t.At(row)).until() <= clock {
				s.drop(t, row)
				dropped++
			}
		}
		if t.Used() <= t.Rows()/2 && t.End() <= t.Rows()/2 {
			t.Truncate(t.End())
		}
		t.ShrinkToFit()
	}
	s.racks = slices.DeleteFunc(s.racks, func(t *rack) bool { return t.Used() == 0 })
}

// Forget erases a session's.
func (s *Shelf) Forget(session uint64) {
	for _, t := range s.racks {
		for _, row := range slices.Collect(t.Find(session)) {
			t.Remove(row)
		}
	}
}
