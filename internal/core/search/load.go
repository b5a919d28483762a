package search

import (
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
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
	// overdueAfter outlasts the rush after a failover, and leaves time for a copy's verdict.
	overdueAfter = timing.SearchOverdue
	// A pool that is still further behind will have to shed searches. So it leaves out the
	// copies that show no meter, which are mostly noise, before it has spent anything on them.
	swampedAfter = overdueAfter + time.Second
)

// load follows how hard the workers are driven. Their waits for a core count as work.
type load struct {
	pressed, overdue, swamped atomic.Bool

	// The pool's lock guards these.
	worked    time.Duration // since weighedAt
	weighedAt time.Duration
	share     float64
	until     time.Duration
	behind    time.Duration // the wait for a Quick search
}

func (l *load) lag(behind time.Duration) {
	l.behind = behind
	set(&l.overdue, behind > overdueAfter)
	set(&l.swamped, behind > swampedAfter)
}

// set spares the readers' caches if nothing changes.
func set(flag *atomic.Bool, to bool) {
	if flag.Load() != to {
		flag.Store(to)
	}
}

func (l *load) weigh(now time.Duration, workers int, busy bool) {
	if elapsed := now - l.weighedAt; elapsed >= weighEvery {
		l.share = (l.share + l.worked.Seconds()/elapsed.Seconds()/float64(workers)) / 2
		l.worked, l.weighedAt = 0, now
	}
	if busy || l.share > pressedAbove || l.share > easyBelow && now < l.until {
		l.until = now + pressedFor
	}
	set(&l.pressed, now < l.until)
}

// Pressed reports whether the search is short of CPU.
func (p *Pool) Pressed() bool { return p.load.pressed.Load() }

// Overdue reports whether even the cheapest searches are falling behind. They give more
// readings for their time than further reports would, so they should then have more cores.
func (p *Pool) Overdue() bool { return p.load.overdue.Load() }
