package virtual

import (
	"container/heap"
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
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
	// Slowness is the time that each unit of Work takes it.
	Slowness time.Duration
	worked   time.Duration
	// Expects, if set, is asked when a task panics. If it says yes, only that task ends.
	Expects func(cause any) bool

	began     time.Duration
	leapt     time.Duration
	busyUntil time.Duration
	// The last pause counts against Awake from lostFrom to lostTo, and lost is what the earlier ones did.
	lostFrom, lostTo, lost time.Duration
	runnable               []*task
	waiting                []waiter
	// expired is the task whose timeout has just come, if any.
	expired *task
}

var _ loop.Process = (*Process)(nil)

// NewProcess returns one with no tasks.
func (w *World) NewProcess() *Process { return &Process{world: w, began: w.now} }

type task struct {
	resume  func() (struct{}, bool)
	yield   func(struct{}) bool
	timeout event
	// received says that its wait ended by its channel.
	received bool
}

// waiter is a task, with the channel and the end of the context that it waits for.
type waiter struct {
	task    *task
	c, done <-chan struct{}
}

// Panic is what Run panics with when a task does.
type Panic struct {
	Cause any
	Stack []byte
}

func (p Panic) Error() string { return fmt.Sprintf("%v\n%s", p.Cause, p.Stack) }

// Now implements loop.Process.
func (p *Process) Now() time.Duration { return p.world.now - p.began + p.leapt + 1 }

// Awake implements loop.Process.
func (p *Process) Awake() time.Duration {
	return p.Now() - p.leapt - p.lost - max(0, min(p.world.now, p.lostTo)-p.lostFrom)
}

// Wall implements loop.Process.
func (p *Process) Wall() time.Time { return withMonotonic(Epoch.Add(p.world.now+p.Skew), p.Now()) }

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

// Work keeps the processor busy for some units of work, once the tasks that now run have come to their waits.
func (p *Process) Work(units int) {
	p.worked += time.Duration(units) * p.Slowness
	p.busyUntil = max(p.busyUntil, p.world.now) + time.Duration(units)*p.Slowness
}

// Worked returns all the time that Work has taken so far.
func (p *Process) Worked() time.Duration { return max(0, p.worked-max(0, p.busyUntil-p.world.now)) }

// Leap makes the process find that a long time has passed, as after its machine was suspended, while
// the world's clock stands still. Its timeouts come sooner by as much, and Awake leaves it out.
func (p *Process) Leap(d time.Duration) {
	p.leapt, p.Skew = p.leapt+d, p.Skew+d
	w := p.world
	for _, e := range w.agenda {
		if e.process == p && e.timeout {
			e.at = max(w.now, e.at-d)
		}
	}
	heap.Init(&w.agenda)
}

// Paused reports whether a Pause still lasts.
func (p *Process) Paused() bool { return p.world.now < p.lostTo }

// After calls f in the process, later, and once any pause is over. f must not wait.
func (p *Process) After(d time.Duration, f func()) {
	p.world.schedule(&event{at: p.world.now + d, process: p, run: f})
}

// Go implements loop.Process. It may also be called from outside the process.
func (p *Process) Go(f func()) {
	t := &task{timeout: event{index: -1}}
	p.world.tasks++
	t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			p.world.tasks--
			if cause := recover(); cause != nil && (p.Expects == nil || !p.Expects(cause)) {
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
	w.step()
	done := ctx.Done()
	if t.received = timeout > 0 && mayReceive(c) && loop.Try(c); t.received || timeout > 0 && mayReceive(done) {
		return t.received
	}
	if timeout != loop.Forever {
		t.timeout = event{at: w.now + max(timeout, 0), process: p, task: t, timeout: true}
		w.schedule(&t.timeout)
	}
	p.waiting = append(p.waiting, waiter{t, c, done})
	t.yield(struct{}{})
	return t.received
}

// WithTimeout implements loop.Process. The context's error is Canceled, and its cause DeadlineExceeded.
func (p *Process) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	expiry := p.world.schedule(&event{at: p.world.now + max(timeout, 0), process: p, timeout: true, run: func() { cancel(context.DeadlineExceeded) }})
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
		p.expired = e.task
	} else {
		e.run()
	}
	for p.wake() {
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

// wake looks at the oldest waiter first, so that a loop.Lock is fair. It takes more of a run's time than
// any other function, so it reads nothing but the list and the channels, and writes only once some task has left it.
func (p *Process) wake() (runnable bool) {
	waiting, expired, kept := p.waiting, p.expired, 0
	for i := range waiting {
		w := &waiting[i]
		if rung := mayReceive(w.c); rung || w.task == expired || mayReceive(w.done) {
			w.task.received = rung && loop.Try(w.c)
			p.world.cancel(&w.task.timeout)
			p.runnable = append(p.runnable, w.task)
			continue
		}
		if kept < i {
			waiting[kept] = *w
		}
		kept++
	}
	p.waiting, p.expired = waiting[:kept], nil
	return len(p.runnable) > 0
}
