package search

import (
	"sync/atomic"
	"time"
)

// A search that starts at once is prompt, but two in five prove needless, since
// a clean copy was on its way, and the rest are repeated as siblings come. That
// is worth it while there is CPU to spare. A pool that is pressed has its leaders
// keep each copy back until its siblings have come, and searches it once.
const (
	weighEvery = 100 * time.Millisecond
	// The shares of the workers' time at which a pool becomes pressed, and stops.
	// Waiting saves about two fifths, so one change seldom brings on the other.
	pressedAbove, easyBelow = 0.85, 0.5
	// pressedFor is the least time for which it lasts.
	pressedFor = 2 * time.Second
)

// load follows how hard the workers are driven. Their waits for a core count as work.
type load struct {
	pressed atomic.Bool

	// The pool's lock guards these.
	worked    time.Duration // since weighedAt
	weighedAt time.Duration
	share     float64
	until     time.Duration
}

func (l *load) weigh(now time.Duration, workers int, busy bool) {
	if elapsed := now - l.weighedAt; elapsed >= weighEvery {
		l.share = (l.share + l.worked.Seconds()/elapsed.Seconds()/float64(workers)) / 2
		l.worked, l.weighedAt = 0, now
	}
	if busy || l.share > pressedAbove || l.share > easyBelow && now < l.until {
		l.until = now + pressedFor
	}
	if pressed := now < l.until; pressed != l.pressed.Load() {
		l.pressed.Store(pressed)
	}
}

// Pressed reports whether the search is short of CPU.
func (p *Pool) Pressed() bool { return p.load.pressed.Load() }
