package loop

import (
	"context"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// NewBell returns a channel for Signal and Wait.
func NewBell() chan struct{} { return make(chan struct{}, 1) }

// Signal wakes whoever waits on a bell. It never blocks, and several calls may cause one wake.
func Signal(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

// Try receives from c if it can without blocking.
func Try(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Await blocks until it has received from c, whatever else happens.
func Await(p Process, c <-chan struct{}) { p.Wait(context.Background(), c, Forever) }

// Sleep reports whether ctx still lives.
func Sleep(ctx context.Context, p Process, d time.Duration) bool {
	p.Wait(ctx, nil, d)
	return ctx.Err() == nil
}

// Ticker keeps a steady beat, and drops the beats that its owner was too late for.
type Ticker struct {
	p              Process
	interval, next time.Duration
}

// NewTicker returns one whose first beat is an interval from now. If that is a multiple of timing.Tick, the beats are moved
// by up to a tick, to round times of day. They then fall together with those of other tickers, here and
// on other nodes, which matters because waking a thread costs more than most of them do.
func NewTicker(p Process, interval time.Duration) *Ticker {
	first := p.Now() + interval
	if interval%timing.Tick == 0 {
		wall := p.Wall().Round(0)
		first += wall.Round(min(interval, 2*timing.Tick)).Sub(wall)
	}
	return &Ticker{p, interval, first}
}

// Wait returns true at the next beat, and false if c or the end of ctx comes first.
func (t *Ticker) Wait(ctx context.Context, c <-chan struct{}) (beat bool) {
	left := t.next - t.p.Now()
	if left > 0 && t.p.Wait(ctx, c, left) || ctx.Err() != nil {
		return false
	}
	t.next += t.interval * (1 + max(0, t.p.Now()-t.next)/t.interval)
	return true
}

// Every calls f at once and then at an interval, until ctx ends.
func Every(ctx context.Context, p Process, interval time.Duration, f func()) {
	ticker := NewTicker(p, interval)
	for more := true; more; more = ticker.Wait(ctx, nil) {
		f()
	}
}

// AfterFunc calls f once ctx ends, unless stop has been called by then.
func AfterFunc(ctx context.Context, p Process, f func()) (stop func()) {
	stopped := NewBell()
	p.Go(func() {
		if !p.Wait(ctx, stopped, Forever) {
			f()
		}
	})
	return func() { Signal(stopped) }
}

// Lock has a number of places, and may be held across waits. Receiving from it takes one.
type Lock chan struct{}

// NewLock returns one whose places are all free.
func NewLock(places int) Lock {
	l := make(Lock, places)
	for range places {
		l.Release()
	}
	return l
}

// Release frees a place.
func (l Lock) Release() { l <- struct{}{} }

// Cond is sync.Cond for a Process. Its zero value is ready, and both methods need the caller's mutex.
type Cond struct{ changed chan struct{} }

// Wait unlocks mu until the next Broadcast.
func (c *Cond) Wait(p Process, mu sync.Locker) {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	mu.Unlock()
	defer mu.Lock()
	Await(p, changed)
}

// Broadcast wakes all who wait.
func (c *Cond) Broadcast() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// Group runs tasks, and waits for them all.
type Group struct {
	p      Process
	cancel context.CancelFunc

	mu      sync.Mutex
	ended   Cond
	running int
	err     error
}

// NewGroup returns an empty group.
func NewGroup(p Process) *Group { return &Group{p: p, cancel: func() {}} }

// WithGroup also returns a context, which ends at the group's first error or when Wait returns.
func WithGroup(ctx context.Context, p Process) (*Group, context.Context) {
	g := NewGroup(p)
	ctx, g.cancel = context.WithCancel(ctx)
	return g, ctx
}

// Go starts a task.
func (g *Group) Go(task func()) { g.Try(func() error { task(); return nil }) }

// Try starts a task that may fail.
func (g *Group) Try(task func() error) {
	g.mu.Lock()
	g.running++
	g.mu.Unlock()
	g.p.Go(func() {
		err := task()
		g.mu.Lock()
		defer g.mu.Unlock()
		if err != nil && g.err == nil {
			g.err = err
			g.cancel()
		}
		g.running--
		g.ended.Broadcast()
	})
}

// Wait returns the first error, once no task runs.
func (g *Group) Wait() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.running > 0 {
		g.ended.Wait(g.p, &g.mu)
	}
	g.cancel()
	return g.err
}
