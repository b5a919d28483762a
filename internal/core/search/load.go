package search

import (
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/timing"
)

// A search that starts at once is prompt, but two in five prove needless, since
// a clean copy was on its way, and the rest are repeated as siblings come. That
// is worth it while there is CPU to spare. A pool that is pressed has its leaders
// keep each copy back until its siblings have come, and searches it once.
//
// It tries a short wait first, which saves three quarters of what the long one does.
var siblingWaits = [...]time.Duration{0, 100 * time.Millisecond, patience}

const (
	weighEvery = 100 * time.Millisecond
	// The shares of the workers' time at which a pool begins to wait, and stops.
	// The short wait saves a third at most, so one change seldom brings on the other.
	pressedAbove, easyBelow = 0.85, 0.55
	// A wait has tryFor to show that it is enough, and lasts for pressedFor at least.
	tryFor, pressedFor = 500 * time.Millisecond, 2 * time.Second
	// Before a pool takes cores from the reports, it does without the foreign copies
	// that are alone at their address. They cost ten times as much for each reading as the rest.
	lateAfter = overdueAfter / 4
	// overdueAfter outlasts the rush after a failover, and leaves time for a copy's verdict.
	overdueAfter = timing.SearchOverdue
	// A pool that is still further behind will have to shed searches. So it leaves out the
	// copies that show no meter, which are mostly noise, before it has spent anything on them.
	swampedAfter = overdueAfter + time.Second
)

// load follows how hard the workers are driven. Their waits for a core count as work.
type load struct {
	step                             atomic.Int32 // in siblingWaits
	backedUp, late, overdue, swamped atomic.Bool

	// The pool's lock guards these.
	worked          time.Duration // since weighedAt
	weighedAt       time.Duration
	share           float64
	raisedAt, until time.Duration
	behind          time.Duration // the wait for a Quick search
}

// lag takes the wait for a Quick search, and the longest for any that often succeeds.
func (l *load) lag(behind, longest time.Duration) {
	set(&l.backedUp, behind > lateAfter || l.short() && longest > takeMoreAfter)
	l.behind = behind
	set(&l.late, behind > lateAfter)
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
	const last = int32(len(siblingWaits) - 1)
	// The long wait is only for a pool that falls behind. It saves little, and makes every rebuilt reading late.
	step := l.step.Load()
	needsLong := l.share > pressedAbove && l.behind > takeMoreAfter
	switch {
	case step < last && busy:
		l.step.Store(last)
	case (step == 0 && l.share > pressedAbove || step < last && needsLong) && now >= l.raisedAt+tryFor:
		l.step.Store(step + 1)
		l.raisedAt = now
	case busy || needsLong || step < last && l.share > easyBelow:
	case step > 0 && now >= l.until:
		l.step.Store(step - 1)
		l.until = now + tryFor
		return
	default:
		return
	}
	l.until = now + pressedFor
}

func (l *load) pressed() bool { return l.step.Load() > 0 }

// Short reports whether the short wait is not enough, so that the search does only what it must.
func (p *Pool) Short() bool { return p.load.short() }

func (l *load) short() bool { return int(l.step.Load()) == len(siblingWaits)-1 }

// Pace returns what the pool asks of leaders.
func (p *Pool) Pace() shard.Pace {
	return shard.Pace{Wait: siblingWaits[p.load.step.Load()], Choosy: p.load.late.Load()}
}

// Pressed reports whether the search is short of CPU.
func (p *Pool) Pressed() bool { return p.load.pressed() }

// Behind reports whether searches that often succeed are piling up, so that any idle core should help.
func (p *Pool) Behind() bool { return p.load.backedUp.Load() }

// Overdue reports whether even the cheapest searches are falling behind. They give more
// readings for their time than further reports would, so they should then keep their cores.
func (p *Pool) Overdue() bool { return p.load.overdue.Load() }
