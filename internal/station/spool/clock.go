package spool

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"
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

type clock struct {
	Boot         Boot                     `json:"boot"`
	FirstSegment uint64                   `json:"first_segment"` // of that boot
	Shifts       map[uint64]time.Duration `json:"shifts_ns"`     // by segment
}

// ResumeClock follows Open. It makes up for the jumps that earlier runs saw, and for any since the last run of this boot.
func (s *Spool) ResumeClock(boot Boot) error {
	boot.Began = time.UnixMilli(s.unixMs(boot.Began)) // or a jump since Open would count twice
	var last clock
	if text, err := os.ReadFile(filepath.Join(s.dir, clockFile)); err != nil || json.Unmarshal(text, &last) != nil {
		last = clock{}
	}
	for _, g := range s.segments {
		g.shift = last.Shifts[g.number]
	}
	for number := range last.Shifts { // which must not pass to a new segment, should the file stay as it is
		s.nextSegment = max(s.nextSegment, number+1)
	}
	s.boot, s.firstOfBoot = boot, s.nextSegment
	if boot.ID != "" && boot.ID == last.Boot.ID {
		s.firstOfBoot = min(s.firstOfBoot, last.FirstSegment)
		if jump := boot.Began.Sub(last.Boot.Began); jump.Abs() > LeastJump {
			s.shift(jump)
		}
	}
	return s.saveClock()
}

// ClockJumped has Backlog date reports by the wall clock as it is now, in this run and in later ones.
// A gateway often starts its agent before it has set its clock.
func (s *Spool) ClockJumped(by time.Duration) error {
	s.jumped, s.boot.Began = s.jumped+by, s.boot.Began.Add(by)
	s.shift(by)
	return s.saveClock()
}

func (s *Spool) shift(by time.Duration) {
	for _, g := range s.segments {
		if g.number >= s.firstOfBoot {
			g.shift += by
		}
	}
}

func (s *Spool) saveClock() error {
	now := clock{s.boot, s.firstOfBoot, map[uint64]time.Duration{}}
	for _, g := range s.segments {
		if g.shift != 0 {
			now.Shifts[g.number] = g.shift
		}
	}
	text, err := json.Marshal(now)
	if err != nil {
		return err
	}
	return replace(filepath.Join(s.dir, clockFile), text, len(now.Shifts) > 0) // the rest is of no use after a reboot
}

// unixMs is a time by the wall clock, less any jump that the spool has yet to be told of.
func (s *Spool) unixMs(at time.Time) int64 {
	return s.opened.Add(s.jumped + at.Sub(s.opened)).UnixMilli()
}
