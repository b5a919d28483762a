package retry

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
)

// job is all that a Queue knows of one address.
type job struct {
	addr  frame.DevAddr
	waits wait

	// cause has the flags with which it is in the current Round, and waited the pause that it had before that.
	cause  kept.Due
	waited time.Duration

	// The cursors: how far its frames have been read, and how far searched. Most jobs need neither.
	pages *pages
	far   *searched
	// hints are what far searches have found, for the next Round.
	hints []hint
	// paid is set while it waits for savings, and finds are what those have paid for, until a Round offers them.
	paid  *progress
	finds []find

	pause pause // while it waits forPause
}

// wait is what a job waits for. It may be several things, since a new frame or a put can come at any time.
type wait uint8

const (
	// forRound says that it is in the current Round.
	forRound wait = 1 << iota
	// forPause says that its frames could not all be tried, for want of risk budget, of room
	// for a search, or of an answer from the disk. Each job has its own pause, so none waits for another's sake.
	forPause
)

func (j *job) awaits(w wait) bool { return j.waits&w != 0 }

// searching reports whether it has a far search.
func (j *job) searching() bool { return j.far != nil && len(j.far.running) > 0 }

type pause struct {
	position     uint64 // its address is not due before it
	written      uint64 // the bytes of steps, as of the last time that it was postponed
	lasts, until time.Duration
	cause        kept.Due // for the Round after it
}

const (
	// briefPause is the usual one. An address that the risk budget goes on starving waits
	// twice as long each time, up to mostPause, by when the buckets have saved all that they can.
	briefPause, mostPause = time.Second, 5 * time.Minute
	// damagePause is for the addresses that may have frames in a bad block. Mending ends it sooner.
	damagePause = time.Hour
)

// jobs is what a Queue's workers have in common.
type jobs struct {
	shard  Shard
	leader Leader
	limits Limits
	now    time.Duration // of the last Tick

	byAddr    map[frame.DevAddr]*job
	paused    []*job
	pauseEnds time.Duration // none does before it
}

// at returns an address's job, which it adds if there is none. The caller must give that some work, or release it.
func (s *jobs) at(addr frame.DevAddr) *job {
	j := s.byAddr[addr]
	if j == nil {
		j = &job{addr: addr}
		s.byAddr[addr] = j
	}
	return j
}

// release forgets a job if it has nothing left.
func (s *jobs) release(j *job) {
	if j.waits == 0 && j.pages == nil && j.far == nil && j.hints == nil && j.paid == nil && len(j.finds) == 0 {
		delete(s.byAddr, j.addr)
	}
}

// compact gives back the memory that a large import has made the map take.
func (s *jobs) compact() {
	byAddr := make(map[frame.DevAddr]*job, len(s.byAddr))
	maps.Copy(byAddr, s.byAddr)
	s.byAddr = byAddr
}

func (s *jobs) clock() time.Duration { return s.leader.Clock(s.now) }

func (s *jobs) layoutOf(r record.Report) *frame.Layout { return r.Layout(s.shard.Format) }

func (s *jobs) dueEnd() uint64 {
	_, end := s.shard.Kept.DuePositions()
	return end
}

// markDue returns a position that is not after the address's own.
func (s *jobs) markDue(addr frame.DevAddr, why kept.Due) uint64 {
	s.leader.Write(entry.Step{Code: entry.MarkDue, Number: uint64(kept.Due(addr) | why)})
	return s.dueEnd()
}

// postpone has a job's frames tried again after a pause, or sooner if they were to be already. With
// no pause it only turns the page, which is no change, or no page but the first would get a search from savings.
func (s *jobs) postpone(j *job, lasts time.Duration) {
	written, _ := s.leader.Steps()
	until := s.now
	if lasts > 0 { // in whole seconds, so that many go together
		until = (until + lasts + time.Second - 1).Truncate(time.Second)
	}
	if !j.awaits(forPause) {
		j.waits, s.paused = j.waits|forPause, append(s.paused, j)
		j.pause = pause{position: s.markDue(j.addr, kept.InHand), lasts: lasts, until: until}
	} else if until < j.pause.until {
		j.pause.lasts, j.pause.until = lasts, until
	}
	if lasts > 0 {
		j.pause.cause = kept.Changed
	}
	j.pause.written, s.pauseEnds = written, min(s.pauseEnds, j.pause.until)
}

// pausedFrom returns a position that is not after that of any job which waits forPause.
func (s *jobs) pausedFrom() uint64 {
	first := uint64(math.MaxUint64)
	for _, j := range s.paused {
		first = min(first, j.pause.position)
	}
	return first
}

// wakeDamaged ends the pauses of the jobs that waited for a bad block.
func (s *jobs) wakeDamaged() {
	for _, j := range s.paused {
		if j.pause.lasts == damagePause {
			j.pause.until, s.pauseEnds = 0, 0
		}
	}
}

// takeRested returns the jobs whose pauses are over, for a Round, and a position that is not after theirs. A Round
// sees only the frames that are stored as it begins, so a job whose frame may still be on its way is also postponed again.
func (s *jobs) takeRested() (rested []*job, position uint64) {
	if position = math.MaxUint64; s.now < s.pauseEnds {
		return nil, position
	}
	s.pauseEnds = math.MaxInt64
	s.paused = slices.DeleteFunc(s.paused, func(j *job) bool {
		if j.pause.until > s.now {
			s.pauseEnds = min(s.pauseEnds, j.pause.until)
			return false
		}
		rested = append(rested, j)
		return true
	})
	slices.SortFunc(rested, byAddr)
	_, applied := s.leader.Steps()
	for _, j := range rested {
		j.waits, j.cause, j.waited = j.waits&^forPause|forRound, j.pause.cause, j.pause.lasts
		if position = min(position, j.pause.position); j.pause.written > applied {
			s.postpone(j, briefPause)
		}
	}
	return rested, position
}

func byAddr(a, b *job) int { return cmp.Compare(a.addr, b.addr) }
