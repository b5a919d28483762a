package virtual

import (
	"container/heap"
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"fernmoor.example/reweave/internal/loop"
)

// Process is a loop.Process in a World. Its waiting tasks are looked at only after
// one of its own events, so another process must reach its channels and contexts
// through After. It cannot be killed: cut it off from its disk and network, and end its context.
type Process struct {
	world *World
	// Skew is how far its time of day is ahead.
	Skew time.Duration
	// StepCost is the time that it takes to run a task until its next wait. Its other events are late by that.
	StepCost time.Duration

	began     time.Duration
	busyUntil time.Duration
	// The last pause counts against Awake from lostFrom to lostTo, and lost is what the earlier ones did.
	lostFrom, lostTo, lost time.Duration
	runnable, waiting      []*task
}

var _ loop.Process = (*Process)(nil)

// NewProcess returns one with no tasks.
func (w *World) NewProcess() *Process { return &Process{world: w, began: w.now} }

type task struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	// What it waits for, and whether that was c.
	c, done  <-chan struct{}
	timeout  *event
	expired  bool
	received bool
}

// Panic is what Run panics with when a task does.
type Panic struct {
	Cause any
	Stack []byte
}

func (p Panic) Error() string { return fmt.Sprintf("%v\n%s", p.Cause, p.Stack) }

// Now implements loop.Process.
func (p *Process) Now() time.Duration { return p.world.now - p.began + 1 }

// Awake implements loop.Process.
func (p *Process) Awake() time.Duration {
	return p.Now() - p.lost - max(0, min(p.world.now, p.lostTo)-p.lostFrom)
}

// Wall implements loop.Process.
func (p *Process) Wall() time.Time { return Epoch.Add(p.world.now + p.Skew) }

// Uint64 implements loop.Process.
func (p *Process) Uint64() uint64 { return p.world.Uint64() }

// Pause stops the process for a while, as SIGSTOP does.
func (p *Process) Pause(d time.Duration) {
	now := p.world.now
	if now >= p.lostTo {
		p.lost += max(0, p.lostTo-p.lostFrom)
		p.lostFrom = now + loop.MostOfAPause
	}
	p.lostTo, p.busyUntil = max(p.lostTo, now+d), max(p.busyUntil, now+d)
}

// Paused reports whether a Pause still lasts.
func (p *Process) Paused() bool { return p.world.now < p.lostTo }

// After calls f in the process, later, and once any pause is over. f must not wait.
func (p *Process) After(d time.Duration, f func()) {
	p.world.schedule(event{at: p.world.now + d, process: p, run: f})
}

// Go implements loop.Process. It may also be called from outside the process.
func (p *Process) Go(f func()) {
	t := &task{}
	p.world.tasks++
	t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			p.world.tasks--
			if cause := recover(); cause != nil {
				panic(Panic{cause, debug.Stack()})
			}
		}()
		t.yield = yield
		f()
	})
	p.After(0, func() { p.runnable = append(p.runnable, t) })
}

// Wait implements loop.Process. Only one of this process's tasks may call it.
func (p *Process) Wait(ctx context.Context, c <-chan struct{}, timeout time.Duration) bool {
	w := p.world
	t := w.current
	if t == nil {
		panic("virtual: a wait outside any task")
	}
	t.c, t.done, t.timeout, t.expired = c, ctx.Done(), nil, false
	if timeout > 0 && (t.rung() || t.ended()) {
		return t.received
	}
	if timeout != loop.Forever {
		t.timeout = w.schedule(event{at: w.now + max(timeout, 0), process: p, task: t})
	}
	p.waiting = append(p.waiting, t)
	t.yield(struct{}{})
	return t.received
}

func (t *task) rung() bool {
	t.received = t.c != nil && loop.Try(t.c)
	return t.received || t.expired
}

func (t *task) ended() bool { return t.done != nil && loop.Try(t.done) }

// WithTimeout implements loop.Process. The context's error is Canceled, and its cause DeadlineExceeded.
func (p *Process) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	expiry := p.world.schedule(event{at: p.world.now + max(timeout, 0), process: p, run: func() { cancel(context.DeadlineExceeded) }})
	return ctx, func() {
		p.world.cancel(expiry)
		cancel(nil)
	}
}

// handle takes an event, and runs tasks until all wait.
func (p *Process) handle(e *event) {
	w := p.world
	if p.busyUntil > w.now {
		e.at = p.busyUntil
		heap.Push(&w.agenda, e)
		return
	}
	if e.task != nil {
		e.task.expired = true
	} else {
		e.run()
	}
	// Contexts seldom end, so they are looked at only when nothing else is left to do.
	for p.wake(false) || p.wake(true) {
		for len(p.runnable) > 0 {
			i, last := w.IntN(len(p.runnable)), len(p.runnable)-1
			w.current = p.runnable[i]
			p.runnable[i], p.runnable = p.runnable[last], p.runnable[:last]
			w.current.resume()
			w.current = nil
			p.busyUntil = max(p.busyUntil, w.now) + p.StepCost
		}
	}
}

// wake looks at the oldest waiter first, so that a loop.Lock is fair.
func (p *Process) wake(contexts bool) (runnable bool) {
	still := p.waiting[:0]
	for _, t := range p.waiting {
		if contexts && t.ended() || !contexts && t.rung() {
			p.world.cancel(t.timeout)
			p.runnable = append(p.runnable, t)
		} else {
			still = append(still, t)
		}
	}
	p.waiting = still
	return len(p.runnable) > 0
}
