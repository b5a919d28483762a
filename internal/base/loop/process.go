// Package loop is a program's clock and threads, behind an interface, so that a
// simulation can run the same code one step at a time and repeat it exactly.
//
// Code that is given a Process takes time, chance and threads only from it, and
// blocks only in its Wait or in what is built on that. It has no go statement, no
// select without a default, and no sync.Cond, sync.WaitGroup or context.AfterFunc.
// It holds no sync.Mutex across a wait or a file operation (Lock is for that),
// and what it does must not depend on the order of a map. Sending to a channel
// that has room, and closing one, are fine.
package loop

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// Forever is a timeout that never comes.
const Forever time.Duration = math.MaxInt64

// Process is one running program.
type Process interface {
	// Now is the monotonic time since the process began, and is never 0. Use it
	// for deadlines that others count on, which go on while this process is stopped.
	Now() time.Duration
	// Awake leaves out the process's own pauses: a stop of any length adds at most
	// two ticks. Use it to time the silence of others.
	Awake() time.Duration
	// Wall is the time of day, which may be stepped.
	Wall() time.Time
	// Uint64 makes it a source for math/rand/v2. It is not for secrets.
	Uint64() uint64

	// Go runs f beside its caller.
	Go(f func())
	// Wait reports whether it received from c, which may be closed or nil, before
	// the timeout passed and ctx ended. With a timeout of 0 it lets others run first.
	Wait(ctx context.Context, c <-chan struct{}, timeout time.Duration) bool
	// WithTimeout is that of package context, on this process's clock.
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
}

// System is the real process.
var System Process = system{}

type system struct{}

var start = time.Now()

func (system) Now() time.Duration   { return time.Since(start) + 1 }
func (system) Awake() time.Duration { return systemAwake().read() }
func (system) Wall() time.Time      { return time.Now() }
func (system) Uint64() uint64       { return rand.Uint64() }
func (system) Go(f func())          { go f() }

func (system) Wait(ctx context.Context, c <-chan struct{}, timeout time.Duration) bool {
	if timeout <= 0 {
		runtime.Gosched()
		return Try(c)
	}
	if Try(c) {
		return true
	}
	var expired <-chan time.Time
	if timeout != Forever {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-c:
		return true
	case <-expired:
	case <-ctx.Done():
	}
	return false
}

func (system) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

var systemAwake = sync.OnceValue(func() *awakeClock {
	c := &awakeClock{now: System.Now}
	go Every(context.Background(), System, timing.Tick, func() { c.read() })
	return c
})

// MostOfAPause is what one adds to Awake.
const MostOfAPause = 2 * timing.Tick

// awakeClock must be read at least every tick.
type awakeClock struct {
	now func() time.Duration

	mu            sync.Mutex
	readAt, awake time.Duration
}

func (c *awakeClock) read() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	c.awake += min(now-c.readAt, MostOfAPause)
	c.readAt = now
	return c.awake
}
