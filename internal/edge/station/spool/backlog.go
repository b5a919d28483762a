package spool

import (
	"slices"
	"time"
)

// Settle says that a report needs no more sending.
func (s *Spool) Settle(e Handle) {
	if g := e.seg; g != nil {
		e.release()
		g.settled.add(e.id)
		g.settledCount++
		g.progress = true
	}
}

// Park takes back an entry, for Backlog to return later. It gives false if the
// report is not on disk, and so is lost.
func (s *Spool) Park(e Handle) bool {
	if e.seg == nil {
		return false
	}
	if e.release(); e.seg.vanished {
		return false
	}
	e.seg.due, e.seg.cursor = e.seg.due|e.within(), min(e.seg.cursor, e.within().from(0))
	return true
}

// Defer parks an entry from Backlog, and puts its chunk behind all the others.
func (s *Spool) Defer(e Handle, now time.Time) {
	e.release()
	g := e.seg
	g.due, g.deferred, g.deferredAt = g.due|e.within(), g.deferred|e.within()&^g.due, now
}

// HasBacklog reports whether any report is parked.
func (s *Spool) HasBacklog() bool { return slices.ContainsFunc(s.segments, (*segment).hasParked) }

// nextInLine is the oldest chunk with parked reports, or else one of the segment that was deferred first.
func (s *Spool) nextInLine(now time.Time) (next *segment, chunk int) {
	for _, g := range s.segments {
		switch dated := !s.clock.unread || !g.made.IsZero(); {
		case !g.hasParked() || !dated || !g.reading.allows(now):
		case g.due != g.deferred:
			return g, (g.due &^ g.deferred).from(g.cursor)
		case next == nil || g.deferredAt.Before(next.deferredAt):
			next, chunk = g, g.due.from(g.cursor)
		}
	}
	return next, chunk
}

// Backlog returns the parked reports of the chunk that is next in line, which are a few hundred
// at most. An error names what could not be read, and may come with entries. What a failed
// read did not reach stays parked.
func (s *Spool) Backlog(now time.Time) (entries []Entry, _ error) {
	g, chunk := s.nextInLine(now)
	if s.draining = g; g == nil {
		return nil, nil
	}
	records, done, err := s.read(g, chunk)
	for _, r := range records {
		if id := r.report.Id; !g.held.has(id) && !g.settled.has(id) {
			heard, exact := s.heardAt(g, r.heardUnixMs)
			entries = append(entries, Entry{r.report, heard, !exact, Handle{id, g, uint8(chunk), true, g.deferred&(1<<chunk) != 0}})
		}
	}
	for _, e := range entries {
		e.hold()
	}
	if g.cursor = chunk + 1; done == 0 {
		g.reading.failed(now)
	} else {
		g.due, g.deferred, g.reading = g.due&^done, g.deferred&^done, backoff{}
	}
	return entries, err
}
