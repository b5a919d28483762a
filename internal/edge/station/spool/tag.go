package spool

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// A tag says by which clock a segment is dated, if that was made while the clock's file could not be saved.
// It is an empty file with all in its name, so a disk that takes a segment takes it too.
type tag struct {
	segment, report uint64
	beganMs         int64
	boot            string
}

const tagName = "tag1-%x-%x-%d-%s"

func (s *Spool) pathOf(t tag) string {
	return filepath.Join(s.dir, fmt.Sprintf(tagName, t.segment, t.report, t.beganMs, t.boot))
}

// tag comes before a new segment's first write.
func (s *Spool) tag(g *segment) {
	if s.clock.unsaved && s.boot.ID != "" {
		_ = os.WriteFile(s.pathOf(tag{g.number, g.firstID, s.boot.Began.UnixMilli(), s.boot.ID}), nil, 0o600) // the reports matter more than their times
	}
}

// tags returns them by segment.
func (s *Spool) tags() map[uint64][]tag {
	all := map[uint64][]tag{}
	files, _ := os.ReadDir(s.dir) // Open has read it
	for _, file := range files {
		var t tag
		if _, err := fmt.Sscanf(file.Name(), tagName, &t.segment, &t.report, &t.beganMs, &t.boot); err == nil {
			all[t.segment] = append(all[t.segment], t)
		}
	}
	return all
}

// dateByTags overrules the clock's file for a segment of this boot.
func (s *Spool) dateByTags(g *segment, tags []tag) {
	for _, t := range tags {
		if t.boot != s.boot.ID || !g.mayHaveHad(t.report) {
			continue
		}
		s.firstOfBoot, g.shift = min(s.firstOfBoot, g.number), 0
		if by := s.boot.Began.Sub(time.UnixMilli(t.beganMs)); by.Abs() > LeastJump {
			g.shift = by
		}
	}
}

// dropTags removes those whose segments have gone, and all once the clock's file is saved.
func (s *Spool) dropTags() {
	spent := s.tags()
	if s.clock.unsaved {
		for _, g := range s.segments {
			delete(spent, g.number)
		}
	}
	for _, tags := range spent {
		for _, t := range tags {
			_ = os.Remove(s.pathOf(t)) // one that stays is still true
		}
	}
}
