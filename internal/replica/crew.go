package replica

import (
	"sync"
	"time"

	"fernmoor.example/reweave/internal/loop"
)

const (
	// helpAfter is how long a round runs before waiting groups get another worker.
	helpAfter = time.Millisecond
	// flushAfter is how long a round may keep its output back.
	flushAfter = 2 * time.Millisecond
)

// crew gives groups their turns. Work comes for many groups at once, and waking a
// thread costs more than a turn. So one worker takes them in a round, and only
// then flushes: the round shares one sync, and one write to each peer. More
// workers join a round that lasts, as under heavy load or when a machine blocks.
type crew struct {
	process loop.Process
	flush   func()

	mu      sync.Mutex
	waiting []*seat // from next on; a seat is there at most once
	next    int
	idle    []chan struct{} // the one that worked last comes last
	coming  bool            // a worker has been woken, and has not begun
	// helpAt is when waiting groups get another worker. It is zero if the last one has left.
	helpAt  time.Duration
	closed  bool
	workers *loop.Group
}

func newCrew(p loop.Process, flush func()) *crew {
	return &crew{process: p, flush: flush, workers: loop.NewGroup(p)}
}

// seat is one group's place with a crew. Its turns never overlap.
type seat struct {
	crew *crew
	// turn returns false if it was the last.
	turn func() bool
	// These are guarded by the crew's mu.
	due  bool // it was woken after its last turn began
	away bool // in a turn, or not to be given one
}

// seat returns a place that gets no turn until open.
func (c *crew) seat(turn func() bool) *seat { return &seat{crew: c, turn: turn, away: true} }

func (s *seat) open() {
	s.crew.mu.Lock()
	defer s.crew.mu.Unlock()
	s.back()
	s.crew.summon()
}

// back needs the crew's mu.
func (s *seat) back() {
	s.away = false
	if s.due {
		s.crew.waiting = append(s.crew.waiting, s)
	}
}

// Wake asks for a turn that begins after the call. It never blocks.
func (s *seat) Wake() {
	c := s.crew
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.due && !s.away {
		c.waiting = append(c.waiting, s)
	}
	s.due = true
	c.summon()
}

// summon gets a worker if one is called for. It needs mu. No timer watches a
// worker that blocks: the next Wake of any seat finds it late, a tick at the latest.
func (c *crew) summon() {
	if c.next == len(c.waiting) || c.coming || c.closed || c.helpAt > c.process.Now() {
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

func (c *crew) work() {
	for bell := loop.NewBell(); c.round(bell); {
		loop.Await(c.process, bell)
	}
}

// round gives turns until nobody waits, and then lists bell as idle, unless the crew is closed.
func (c *crew) round(bell chan struct{}) (listed bool) {
	flushed := c.process.Now()
	c.mu.Lock()
	c.coming, c.helpAt = false, flushed+helpAfter
	for s := c.take(); s != nil; s = c.take() {
		c.summon()
		c.mu.Unlock()
		more := s.turn()
		if c.process.Now()-flushed > flushAfter {
			c.flush()
			flushed = c.process.Now()
		}
		c.mu.Lock()
		if more {
			s.back()
		}
	}
	c.helpAt, listed = 0, !c.closed
	if listed {
		c.idle = append(c.idle, bell)
	}
	c.mu.Unlock()
	c.flush()
	return listed
}

// take returns the seat that has waited longest, or nil. It needs mu.
func (c *crew) take() *seat {
	if c.next == len(c.waiting) {
		return nil
	}
	s := c.waiting[c.next]
	c.next++
	if 2*c.next >= len(c.waiting) {
		c.waiting, c.next = append(c.waiting[:0], c.waiting[c.next:]...), 0
	}
	s.due, s.away = false, true
	return s
}

// close ends the workers, once every seat has had its last turn.
func (c *crew) close() {
	c.mu.Lock()
	for _, bell := range c.idle {
		loop.Signal(bell)
	}
	c.idle, c.closed = nil, true
	c.mu.Unlock()
	_ = c.workers.Wait() // none of them fails
}
