package search

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/shard/record"
)

const (
	// lessonsPerSecond bounds the copies that are looked at again, at a few
	// microseconds each. It renews the damage prior in a few seconds.
	lessonsPerSecond = 400
	// turnEvery is how many lessons pass before a station may give another, so
	// that no one station decides what is searched for.
	turnEvery    = 8
	lessonPlaces = 1 << 10
)

// lessons samples this node's copies, to learn from those that get explained.
type lessons struct {
	queue
	stations [turnEvery]uint64 // of the last copies taken
	taken    int
	next     time.Duration
}

func (l *lessons) consider(c *Copy, now time.Duration) {
	if now < l.next || c.Request == nil || c.again() || slices.Contains(l.stations[:], c.Report.Station()) {
		return
	}
	const burst = 100 * time.Millisecond // copies come in pulses
	l.next = max(l.next, now-burst) + time.Second/lessonsPerSecond
	l.stations[l.taken%turnEvery], l.taken = c.Report.Station(), l.taken+1
	l.push(now+patience, c)
}

// learn updates the damage prior from the lessons that are due. p.mu must be held.
func (p *Pool) learn(solver *repair.Solver, now time.Duration) {
	for c := range p.lessons.due(now, &p.index) {
		if p.settled(c) {
			if f, err := record.ParseFinding(c.group.finding); err == nil {
				prior, l := *p.prior.Load(), c.Report.Layout(p.cfg.Format)
				if equations, usual := p.equations(l, c.Report.SF()); usual {
					solver.Learn(&prior, equations, c.forRepair(l), f.Frame)
					p.prior.Store(&prior)
				}
			}
		}
	}
}
