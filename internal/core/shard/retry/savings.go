package retry

import (
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/verify"
)

// What a far search finds with trials that the budget could not pay for needs a second frame, which may never come.
// So its address is searched again, and paid for, once the budget has saved enough.
//
// An address joins the queue before the outcome of an unpaid trial is known, or because its meter is silent. So the frames that match
// nothing are searched again just as the others are, and pay for them. A new leader has no queue, so it reviews all the frames that wait.

const (
	// A search is expected to take at least leastWanted trials, and is begun once mostWanted are saved, however many it may take.
	leastWanted, mostWanted = 1 << 11, 1 << 20
	// Up to unpaidAtOnce addresses of each queue are considered in a second.
	unpaidAtOnce = 256
)

// The first queue is for meters that are silent, have yet to be heard, or have just been found. Most frames in the second are strangers'.
const (
	pressingQueue = iota
	usualQueue
	savingsQueues
)

// savings has the jobs that wait for that.
type savings struct {
	*jobs
	queues [savingsQueues][]*job
	begun  []frame.DevAddr // the last that were made due
	review review
	// clearAt is when the pressing queue was last empty.
	clearAt time.Duration
	// spent names the frames whose last search was from savings, and went all the way, and those that are proven and may not be delivered.
	spent map[uint64]bool
	// stops has the address of each stoppedSearch.
	stops []frame.DevAddr
}

// stoppedSearch is a farFrame as it was before the first step that went unpaid.
type stoppedSearch struct {
	verify.FarSearch
	basis uint64
}

// review is a pass over the frames that wait, for addresses that the queues may lack.
type review struct {
	wanted, running bool
	from            uint64        // an offset
	at              time.Duration // when it may read its next frames
}

// reviewAfter leaves a new leader time for more pressing work.
const reviewAfter = 10 * time.Second

// queue puts an address in its queue, and adds to the trials that it wants.
func (s *savings) queue(addr frame.DevAddr, trials int) {
	queue := usualQueue
	for r := range s.shard.Sessions.Find(addr) {
		if m := s.shard.Sessions.At(r); m.Live() && (!s.shard.Counters.IsProven(r) || m.UnitsSinceHeard(s.clock()) >= silentUnits) {
			queue = pressingQueue
		}
	}
	s.add(queue, addr, trials)
}

// add leaves an address to a review if the queue is full.
func (s *savings) add(queue int, addr frame.DevAddr, trials int) {
	j := s.at(addr)
	if j.wanted[queue] == 0 {
		if len(s.queues[queue]) >= s.limits.MostFarFrames {
			s.review.wanted = true
			s.release(j)
			return
		}
		j.waits, s.queues[queue] = j.waits|forSavings, append(s.queues[queue], j)
	}
	j.wanted[queue] = int32(min(max(int(j.wanted[queue])+trials, leastWanted), mostWanted))
}

// nextReview returns a Round for a review's next frames, or nil unless it is time and the queues have room for them.
func (s *savings) nextReview() *Round {
	v := &s.review
	if !v.wanted && !v.running || s.now < v.at || max(len(s.queues[pressingQueue]), len(s.queues[usualQueue])) > s.limits.MostFarFrames/2 {
		return nil
	}
	if !v.running {
		*v = review{running: true}
	}
	return &Round{reviewFrom: v.from, reviews: max(1, min(s.limits.MostFarFrames, s.limits.MostGathered)/16)}
}

// reviewFrames queues the addresses of a Round's frames. A plain frame gets no search
// from savings. Nor is one that was rebuilt worth it, since nearly all that have waited in vain are wrong.
func (s *savings) reviewFrames(r *Round) {
	v := &s.review
	v.running, v.at = r.failed || len(r.frames) == r.reviews, s.now+briefPause
	for _, f := range r.frames {
		if v.from = f.offset + 1; len(f.sources) == 0 && !s.layoutOf(f.report).HasOnlyMIC() && s.shard.Sessions.AnyAt(f.addr) {
			s.queue(f.addr, 0)
		}
	}
}

// noteSpent makes room for the frames that wait behind one. To forget it costs only another search.
func (s *savings) noteSpent(name uint64) {
	const most = 1 << 16
	if s.spent == nil || len(s.spent) == most {
		s.spent = map[uint64]bool{}
	}
	s.spent[name] = true
}

// noteStopped must not depend on what the unpaid step has found.
func (s *savings) noteStopped(j *job, name uint64, search stoppedSearch) {
	const most = 1 << 12
	if _, known := j.stopped[name]; !known {
		if len(s.stops) == most {
			s.forgetStopped()
		}
		s.stops = append(s.stops, j.addr)
	}
	if j.stopped == nil {
		j.stopped = map[uint64]stoppedSearch{}
	}
	j.stopped[name] = search
}

func (s *savings) forgetStopped() {
	for _, addr := range s.stops {
		j := s.at(addr)
		j.stopped = nil
		s.release(j)
	}
	s.stops = nil
}

// spend makes as many addresses due as the budget can pay for, once the last ones have had their searches.
// None overtakes another in its queue, or a long search would never be saved up for.
func (s *savings) spend() {
	if len(s.queues[pressingQueue]) == 0 || s.clearAt == 0 {
		s.clearAt = s.now
	}
	if slices.ContainsFunc(s.begun, s.isSpending) {
		return
	}
	saved := s.leader.Budget().FarTrials()
	s.begun = s.begun[:0]
	for queue := range s.queues {
		waiting := &s.queues[queue]
		for range min(len(*waiting), unpaidAtOnce) {
			wanted := int((*waiting)[0].wanted[queue])
			if wanted > saved {
				if queue == pressingQueue {
					s.saveUp()
				}
				return
			}
			j := pop(waiting)
			if j.searching() || len(j.hints) > 0 || j.pages != nil { // a Round would pass over the frames in hand
				*waiting = append(*waiting, j)
				continue
			}
			saved, s.begun = saved-wanted, append(s.begun, j.addr)
			s.markDue(j.addr, kept.Saved)
			if j.wanted[queue] = 0; j.wanted == [savingsQueues]int32{} {
				j.waits &^= forSavings
				s.release(j)
			}
		}
	}
}

// saveUp leaves repair all that it wants through a storm, but not for so long that frames could expire.
func (s *savings) saveUp() {
	const patience = time.Hour
	if s.now-s.clearAt < patience {
		s.leader.Budget().SaveForFar(s.now)
	} else {
		s.leader.Budget().TakeForFar(s.now)
	}
}

// isSpending reports whether an address has such a search, or is in the Round that begins them.
func (s *savings) isSpending(addr frame.DevAddr) bool {
	j := s.byAddr[addr]
	return j != nil && (j.cause&kept.Saved != 0 || j.searching() && slices.ContainsFunc(j.far.running, func(one *farSearch) bool {
		return slices.ContainsFunc(one.frames, func(f farFrame) bool { return f.cause == afterSaving })
	}))
}
