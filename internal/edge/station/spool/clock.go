package spool

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"fernmoor.example/reweave/api"
)

// LeastJump is the smallest step of the wall clock that is made up for.
const LeastJump = time.Second

// Boot is one start of the gateway. The zero value is for a system that does not say.
type Boot struct {
	ID    string    `json:"id"`
	Began time.Time `json:"began"` // by the wall clock as it is now
}

// clockFile says by how much the wall clock has jumped since each segment was written, as far as that segment's
// boot has shown. Without the file, as for earlier releases, the times in the segments are taken as they are.
const clockFile = "clock1"

// numbersPerSave is more segments than any run makes.
const numbersPerSave = 1 << 32

type clock struct {
	Boot Boot `json:"boot"`
	// The segments from FirstSegment up to EndSegment are of that boot, and with their shifts are dated by its Began.
	FirstSegment uint64                   `json:"first_segment"`
	EndSegment   uint64                   `json:"end_segment"`
	Shifts       map[uint64]time.Duration `json:"shifts_ns"` // by segment
	// ReportIDs has one from each shifted segment, since an agent that ignores this file may use a number again.
	ReportIDs map[uint64]uint64 `json:"report_ids"`
	Lineage   uint64            `json:"lineage,omitempty"`
}

// clockState is how the clock's file stands.
type clockState struct {
	unread     bool   // so earlier runs' segments cannot be dated, and the file must stay
	unsaved    bool   // Tidy tries again
	outdated   bool   // its Began may not be the one by which new segments are dated
	endSegment uint64 // as in the file
	retryAt    time.Time
}

// ResumeClock follows Open. It makes up for the jumps that earlier runs saw, and for any since the last run of this boot.
// The spool works even after an error.
func (s *Spool) ResumeClock(boot Boot) error {
	boot.Began = time.UnixMilli(s.unixMs(boot.Began)) // or a jump since Open would count twice
	s.boot, s.clock.unread = boot, true
	err := s.saveClock()
	if s.clock.unread {
		s.nextSegment += 2 * numbersPerSave // past those that the file may speak for
	}
	return err
}

// Lineage follows ResumeClock. It stays the same until an agent of an earlier release has had the spool, since each rewrites the clock's file without it.
func (s *Spool) Lineage() uint64 { return s.lineage }

// loadClock dates the segments of earlier runs.
func (s *Spool) loadClock() error {
	text, err := os.ReadFile(filepath.Join(s.dir, clockFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) && len(s.segments) > 0 {
		return fmt.Errorf("older reports wait until they can be dated, or until you remove this file: %w", err)
	}
	var last clock
	if json.Unmarshal(text, &last) != nil { // one without shifts is not synced, and may be torn
		last = clock{}
	}
	s.lineage = cmp.Or(last.Lineage, s.lineage)
	var jump time.Duration
	if s.boot.ID != "" && s.boot.ID == last.Boot.ID {
		s.firstOfBoot, s.clock.endSegment = min(s.firstOfBoot, last.FirstSegment), last.EndSegment
		if by := s.boot.Began.Sub(last.Boot.Began); by.Abs() > LeastJump {
			jump, s.clock.outdated = by, true
		}
	}
	tags := s.tags()
	for _, g := range s.segments {
		if !g.made.IsZero() {
			continue
		}
		if g.shift = last.shiftOf(g); last.FirstSegment <= g.number && g.number < last.EndSegment {
			g.shift += jump
		}
		s.dateByTags(g, tags[g.number])
	}
	for number := range last.Shifts { // which must not pass to a new segment, should the file stay as it is
		s.nextSegment = max(s.nextSegment, number+1)
	}
	s.clock.unread = false
	return nil
}

func (c clock) shiftOf(g *segment) time.Duration {
	if was, noted := c.ReportIDs[g.number]; noted && !g.mayHaveHad(was) {
		return 0
	}
	return c.Shifts[g.number]
}

// mayHaveHad rests on this: a segment's ids are close together, and each run begins at a random one.
func (g *segment) mayHaveHad(report uint64) bool {
	id, ok := g.someID()
	return !ok || max(id, report)-min(id, report) < idSpan
}

// someID returns the id of one of the segment's reports, unless its start is unreadable.
func (g *segment) someID() (id uint64, ok bool) {
	if g.firstID == 0 {
		if records, _, _, _ := g.load(0, chunkBytes); len(records) > 0 { // each has a checksum
			g.firstID = records[0].report.Id
		}
	}
	return g.firstID, g.firstID != 0
}

// ClockJumped has Backlog date reports by the wall clock as it is now, in this run and in later ones.
// A gateway often starts its agent before it has set its clock.
func (s *Spool) ClockJumped(by time.Duration) error {
	s.jumped, s.boot.Began, s.clock.outdated = s.jumped+by, s.boot.Began.Add(by), true
	for _, g := range s.segments {
		if g.number >= s.firstOfBoot {
			g.shift += by
		}
	}
	return s.saveClock()
}

// Suspended has Backlog count a time that the monotonic clock has missed, and the wall clock has not.
func (s *Spool) Suspended(lasted time.Duration) { s.jumped += lasted }

// retryClock repeats a read or a save that has failed.
func (s *Spool) retryClock(now time.Time) error {
	if !s.clock.unsaved || now.Before(s.clock.retryAt) {
		return nil
	}
	s.clock.retryAt = now.Add(segmentLife)
	return s.saveClock()
}

// saveClock never replaces a file that it has yet to read.
func (s *Spool) saveClock() error {
	defer s.dropTags()
	if s.clock.unsaved = true; s.clock.unread {
		if err := s.loadClock(); err != nil {
			return err
		}
	}
	now := clock{s.boot, s.firstOfBoot, s.nextSegment + numbersPerSave, map[uint64]time.Duration{}, map[uint64]uint64{}, s.lineage}
	for _, g := range s.segments {
		if g.shift == 0 {
			continue
		}
		now.Shifts[g.number] = g.shift
		if id, ok := g.someID(); ok {
			now.ReportIDs[g.number] = id
		}
	}
	text, err := json.Marshal(now)
	if err == nil {
		err = replace(filepath.Join(s.dir, clockFile), text, len(now.Shifts) > 0) // the rest is of no use after a reboot
	}
	if err == nil {
		s.clock = clockState{endSegment: now.EndSegment}
	} else if s.clock.outdated && s.nextSegment < s.clock.endSegment {
		s.seal() // the next run must not add the jump to what is written after it
		s.nextSegment = s.clock.endSegment
	}
	return err
}

// unixMs is a time by the wall clock, less any jump that the spool has yet to be told of.
func (s *Spool) unixMs(at time.Time) int64 {
	return s.opened.Add(s.jumped + at.Sub(s.opened)).UnixMilli()
}

// heardAt puts a stored time on the monotonic clock. Within one boot that is
// exact. Across a reboot only the wall clock is left, and a gateway's may have
// been unset on either side, so the time is a guess. It follows that clock only
// where it says that the report is backlog, and no older than 2^32 ms (49.7 days):
// a wrong clock must never pass an old report off as live.
func (s *Spool) heardAt(g *segment, unixMs int64) (_ time.Time, exact bool) {
	ageMs := s.unixMs(s.opened.Add(-g.shift)) - unixMs
	exact = !g.made.IsZero() || g.number >= s.firstOfBoot && ageMs >= 0
	if !exact && (ageMs <= api.BacklogAfterMs || ageMs >= 1<<32) {
		ageMs = api.BacklogAfterMs + 1
	}
	return s.opened.Add(-time.Duration(ageMs) * time.Millisecond), exact
}
