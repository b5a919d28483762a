package kept

import (
	"math"
	"sort"
	"time"
)

const (
	// StretchTime and stretchFrames bound a stretch, whose frames expire together.
	StretchTime   = 5 * time.Minute
	stretchFrames = 4096
	// AtMost is how long one can wait while no address is due.
	AtMost = For + StretchTime
	// Overtime is how much longer it can while any is. It is short enough for Expiry.IsNews to take it for usual growth.
	Overtime = 2 * time.Hour
)

// stretch is the frames from an offset up to the next stretch. They came within StretchTime from at.
// Frames that were moved keep their time, so a stretch may be older than those before it.
type stretch struct {
	offset, appended uint64
	at               time.Duration
}

// AddedAt returns a time at most StretchTime before a frame that waits was added.
func (v *View) AddedAt(offset uint64) time.Duration {
	after := sort.Search(len(v.stretches), func(i int) bool { return v.stretches[i].offset > offset })
	if after == 0 {
		return 0
	}
	return v.stretches[after-1].at
}

// endOf returns the offset after a stretch's frames.
func (v *View) endOf(i int) uint64 {
	if i+1 < len(v.stretches) {
		return v.stretches[i+1].offset
	}
	return v.end
}

// waitingIn returns how many of a stretch's frames wait, of those that came intact.
func (v *View) waitingIn(i int) uint64 {
	from, to := max(v.first, v.stretches[i].offset), v.endOf(i)
	return to - from - v.gone.count(from, to) - v.rebuilt.count(from, to)
}

// ExpiresBy reports whether Expire may have work.
func (v *View) ExpiresBy(clock time.Duration) bool {
	return len(v.stretches) > 0 && v.oldest <= clock-AtMost
}

// Expire ends the wait of the frames whose time is up. Nobody knows their addresses here, and the keys of any may
// have come in time. So while some address is due they all have Overtime more, or as long as keys are owed a try.
func (s *Store) Expire(clock time.Duration) {
	if len(s.due) > 0 {
		s.expire(min(clock-Overtime, s.Clock(clock)), clock)
	} else {
		s.expire(clock, clock)
	}
}

func (s *Store) expire(by, clock time.Duration) {
	if !s.ExpiresBy(by) {
		return
	}
	var over [][2]uint64
	oldest := time.Duration(math.MaxInt64)
	for i, one := range s.stretches {
		switch {
		case one.at > by-AtMost:
			oldest = min(oldest, one.at)
		case one.at >= s.oldest:
			over = append(over, [2]uint64{one.offset, s.endOf(i)})
		}
	}
	for _, offsets := range over {
		for offset := offsets[0]; offset < offsets[1]; offset++ {
			if !s.Waits(offset) {
				continue
			}
			if !s.rebuilt.Has(offset) {
				s.expired.add(clock)
			}
			s.counts.giveUp(s.rebuilt.Has(offset))
			s.remove(offset)
		}
	}
	s.oldest = oldest
	s.counts.assertSum()
}
