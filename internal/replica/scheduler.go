package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

const (
	// helpAfter is how long a round runs before waiting groups get another worker.
	helpAfter = time.Millisecond
	// Only a Wake or a turn's end calls for help, and in an import none may come during a turn.
	// So for longLasts after one that took longTurn, help comes at once.
	longTurn, longLasts = 4 * helpAfter, 200 * time.Millisecond
	// flushAfter is how long a round may keep its output back.
	flushAfter = 2 * time.Millisecond
	// stuckAfter is how long no turn may begin, once every core has a worker, before those count as blocked.
	stuckAfter = timing.Tick
	// waitedOver is the number of turns that the wait is averaged over.
	waitedOver = 16
)

// scheduler gives groups their turns. Work comes for many groups at once, and waking a
// thread costs more than a turn. So one worker takes them in a round, and only
// then flushes: the round shares one sync, and one write to each peer. More
// workers join a round that lasts, as under heavy load or when a machine blocks.
//
// Go shares the cores evenly among goroutines. With a worker for each group, a saturated node's pulse, its
// links and its search would each get next to nothing. So there is one for each core, while they make progress.
type scheduler struct {
	process loop.Process
	flush   func()
	cores   int

	mu      sync.Mutex
	waiting []*slot // from next on; a slot is there at most once
	next    int
	ahead   int             // how many of them, from next on, are urgent
	idle    []chan struct{} // the one that worked last comes last
	coming  bool            // a worker has been woken, and has not begun
	// helpAt is when waiting groups get another worker. It is zero if the last one has left.
	helpAt  time.Duration
	working int
	// longUntil is when the last long turn ceases to count.
	longUntil time.Duration
	// While every core has a worker, the next is due at stuckAt.
	stuckAt time.Duration
	// waited is how long the last turns waited for a worker, as a moving average.
	waited  time.Duration
	closed  bool
	workers *loop.Group
}

func newScheduler(p loop.Process, cores int, flush func()) *scheduler {
	return &scheduler{process: p, cores: cores, flush: flush, workers: loop.NewGroup(p)}
}

// slot is one group's place with a scheduler. Its turns never overlap.
type slot struct {
	scheduler *scheduler
	// turn returns false if it was the last.
	turn func() bool
	// urgent puts it ahead of the slots that are not. An election takes six turns in a row, and
	// on a busy node each would wait for a whole round of the other groups' reports.
	urgent atomic.Bool
	// These are guarded by the scheduler's mu.
	due  bool // it was woken after its last turn began
	away bool // in a turn, or not to be given one
	// queuedAt is when it began to wait for a worker.
	queuedAt time.Duration
}

// slot returns a place that gets no turn until open.
func (c *scheduler) slot(turn func() bool) *slot { return &slot{scheduler: c, turn: turn, away: true} }

func (s *slot) open() {
	s.scheduler.mu.Lock()
	defer s.scheduler.mu.Unlock()
	s.back()
	s.scheduler.summon()
}

// back needs the scheduler's mu.
func (s *slot) back() {
	s.away = false
	if s.due {
		s.scheduler.queue(s)
	}
}

// queue needs mu.
func (c *scheduler) queue(s *slot) {
	at := len(c.waiting)
	s.queuedAt = c.process.Now()
	if s.urgent.Load() {
		at = c.next + c.ahead
		c.ahead++
	}
	c.waiting = slices.Insert(c.waiting, at, s)
}

// Wake asks for a turn that begins after the call. It never blocks.
func (s *slot) Wake() {
	c := s.scheduler
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.due && !s.away {
		c.queue(s)
	}
	s.due = true
	c.summon()
}

// summon gets a worker if one is called for. It needs mu. No timer watches a
// worker that blocks: the next Wake of any slot finds it late, a tick at the latest.
func (c *scheduler) summon() {
	if c.next == len(c.waiting) || c.coming || c.closed {
		return
	}
	if now := c.process.Now(); now < c.helpAt && now >= c.longUntil || c.working >= c.cores && now < c.stuckAt {
		return
	}
	c.coming = true
	if n := len(c.idle); n > 0 {
		loop.Signal(c.idle[n-1])
		c.idle = c.idle[:n-1]
	} else {
		c.workers.Go(c.work)
	}
}

func (c *scheduler) work() {
	for bell := loop.NewBell(); c.round(bell); {
		loop.Await(c.process, bell)
	}
}

// round gives turns until nobody waits, and then lists bell as idle, unless the scheduler is closed.
func (c *scheduler) round(bell chan struct{}) (listed bool) {
	flushed := c.process.Now()
	c.mu.Lock()
	c.coming, c.helpAt, c.working = false, flushed+helpAfter, c.working+1
	for s := c.take(); s != nil; s = c.take() {
		now := c.process.Now()
		c.stuckAt, c.waited = now+stuckAfter, c.waited+(now-s.queuedAt-c.waited)/waitedOver
		c.summon()
		c.mu.Unlock()
		more := s.turn()
		ended := c.process.Now()
		if ended-flushed > flushAfter {
			c.flush()
			flushed = c.process.Now()
		}
		c.mu.Lock()
		if ended-now >= longTurn {
			c.longUntil = ended + longLasts
		}
		if more {
			s.back()
		}
	}
	c.helpAt, c.working, listed = 0, c.working-1, !c.closed
	if listed {
		c.idle = append(c.idle, bell)
	}
	c.mu.Unlock()
	c.flush()
	return listed
}

// take returns the slot whose turn is next, or nil. It needs mu.
func (c *scheduler) take() *slot {
	if c.next == len(c.waiting) {
		return nil
	}
	s := c.waiting[c.next]
	c.next, c.ahead = c.next+1, max(c.ahead-1, 0)
	if 2*c.next >= len(c.waiting) {
		c.waiting, c.next = append(c.waiting[:0], c.waiting[c.next:]...), 0
	}
	s.due, s.away = false, true
	return s
}

// wait returns how long a turn waits for a worker.
func (c *scheduler) wait() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next < len(c.waiting) {
		return max(c.waited, c.process.Now()-c.waiting[c.next].queuedAt)
	}
	return c.waited
}

// close ends the workers, once every slot has had its last turn.
func (c *scheduler) close() {
	c.mu.Lock()
	for _, bell := range c.idle {
		loop.Signal(bell)
	}
	c.idle, c.closed = nil, true
	c.mu.Unlock()
	_ = c.workers.Wait() // none of them fails
}
