package admit

import (
	"sync/atomic"
	"time"
)

// reportsPerSearch is about what a storm needs, when copies wait for their siblings.
const reportsPerSearch = 8

// ration divides a busy node's CPU between reports and searches. Left to the scheduler
// they take it in turns: the search starves until it is seconds late, and the reports then do.
// So each acknowledgement earns a part of a search. What is earned is owed, and a node that
// refuses live reports allows no more.
type ration struct {
	earned  atomic.Int64 // in reports
	refused atomic.Bool  // a live report, since the last update
	binds   atomic.Bool

	acked      uint64
	bindsUntil time.Duration
}

// update takes all that was ever acknowledged, and how much of it may be saved up.
func (r *ration) update(now time.Duration, acked uint64, most int64) {
	if r.refused.Swap(false) {
		r.bindsUntil = now + fullLasts
	}
	r.binds.Store(now < r.bindsUntil)
	r.earned.Store(min(r.earned.Load()+int64(acked-r.acked), most))
	r.acked = acked
}

// Turn is a search's claim on the CPU.
type Turn int

const (
	// Spare lets it have what the reports leave.
	Spare Turn = iota
	// Owed puts it ahead of them.
	Owed
	// Withheld makes it wait until more have been acknowledged.
	Withheld
)

// NextSearch counts one search, unless it is Withheld.
func (g *Gauge) NextSearch() Turn {
	r := &g.ration
	switch {
	case g.Busy() && r.earned.Load() > 0:
		r.earned.Add(-reportsPerSearch)
		return Owed
	case r.binds.Load():
		return Withheld
	}
	return Spare
}
