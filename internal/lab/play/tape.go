package play

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A tape puts off the audit's work until the load is over, or until it has no more room. Whatever
// goes on it carries its own times, so the audit finds the same as if it had kept up.
//
// It is a list of cuts, each of a few milliseconds. A cut is played back phase by phase, with the lanes of
// a phase side by side. So a report is entered before its answers, and each lane keeps its order.
//
// A nil tape does all work at once.
type tape struct {
	limit int // bytes

	mu       sync.Mutex
	changed  sync.Cond
	cuts     []*cut
	held     int // bytes
	released bool
	ended    bool
	playing  sync.WaitGroup
}

type phase int

const (
	offering  phase = iota
	answering       // acknowledgements and refusals
	feeding
	phases
)

type cut struct {
	began time.Time
	lanes [phases]map[int][]func()
	last  func() // runs alone, after the lanes
	bytes int
}

// cutEvery bounds how far the audit may see events out of their order.
const cutEvery = 20 * time.Millisecond

// newTape returns nil for a limit of 0. The caller ends it.
func newTape(limit int) *tape {
	if limit == 0 {
		return nil
	}
	t := &tape{limit: limit}
	t.changed.L = &t.mu
	t.playing.Go(func() {
		for c := t.next(); c != nil; c = t.next() {
			c.play()
		}
	})
	return t
}

// add enters work that holds on to so many bytes. It waits while the tape is full, so the work must not use the tape.
func (t *tape) add(p phase, lane, bytes int, work func()) {
	if t == nil {
		work()
		return
	}
	const closure = 128
	t.record(bytes+closure, func(c *cut) {
		if c.lanes[p] == nil {
			c.lanes[p] = map[int][]func(){}
		}
		c.lanes[p][lane] = append(c.lanes[p][lane], work)
	})
}

// look enters work that sees the audit as it is after all that has been added, and before all that will be.
func (t *tape) look(work func()) {
	if t == nil {
		work()
		return
	}
	t.record(0, func(c *cut) { c.last = work })
}

func (t *tape) record(bytes int, enter func(*cut)) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.held > t.limit {
		t.changed.Wait()
	}
	if n := len(t.cuts); n == 0 || t.cuts[n-1].last != nil || now.Sub(t.cuts[n-1].began) > cutEvery {
		t.cuts = append(t.cuts, &cut{began: now})
	}
	c := t.cuts[len(t.cuts)-1]
	enter(c)
	c.bytes, t.held = c.bytes+bytes, t.held+bytes
	if t.due() {
		t.changed.Broadcast()
	}
}

// due begins before the tape is full, so that the load need not wait for room.
func (t *tape) due() bool { return len(t.cuts) > 0 && (t.released || t.held > t.limit-t.limit/8) }

// next waits for a cut that is due. It returns nil at the tape's end.
func (t *tape) next() *cut {
	t.mu.Lock()
	defer t.mu.Unlock()
	for !t.due() {
		if t.ended {
			return nil
		}
		t.changed.Wait()
	}
	c := t.cuts[0]
	t.cuts[0], t.cuts, t.held = nil, t.cuts[1:], t.held-c.bytes
	t.changed.Broadcast()
	return c
}

func (c *cut) play() {
	var lanes errgroup.Group
	lanes.SetLimit(max(runtime.GOMAXPROCS(0)-1, 1)) // the feeds are still being timed
	for _, phase := range c.lanes {
		for _, lane := range phase {
			lanes.Go(func() error {
				for _, work := range lane {
					work()
				}
				return nil
			})
		}
		_ = lanes.Wait() // none fails
	}
	if c.last != nil {
		c.last()
	}
}

// release lets the audit catch up, and keep up from then on.
func (t *tape) release() {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.released = true
		t.changed.Broadcast()
	}
}

// catchUp releases the tape, and returns once all that has been added is done.
func (t *tape) catchUp() {
	t.release()
	done := make(chan struct{})
	t.look(func() { close(done) })
	<-done
}

// end returns once all work is done. None may be added afterwards.
func (t *tape) end() {
	if t != nil {
		t.mu.Lock()
		t.released, t.ended = true, true
		t.changed.Broadcast()
		t.mu.Unlock()
		t.playing.Wait()
	}
}
