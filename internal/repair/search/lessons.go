package search

import (
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/repair/trellis"
	"fernmoor.example/reweave/internal/shard/record"
)

const (
	// lessonsPerSecond bounds the copies that are looked at again, at some
	// ten microseconds each. It renews the damage prior in a few seconds.
	lessonsPerSecond = 160
	// turnEvery is how many lessons pass before a station may give another, so
	// that no one station decides what is searched for.
	turnEvery = 8
	// turnLasts ends that wait, or a node with so few stations would never learn again.
	turnLasts    = 2 * time.Second
	lessonPlaces = 1 << 10
)

// lessons samples this node's copies, to learn from those that get explained.
type lessons struct {
	queue
	turns [turnEvery]turn // of the last copies taken
	taken int
	next  time.Duration
	// explained are those that came with their findings, and so need not wait in the queue.
	explained []*Copy
	plain     trellis.Learner
	offered   atomic.Int32 // since renew
}

type turn struct {
	station uint64
	ends    time.Duration
}

// sample takes the first copies of an inbox, however bad their damage. It is safe for concurrent use.
func (l *lessons) sample() bool { return l.offered.Add(1) <= lessonsPerSecond/8 }

// wanted reports whether sample would take another. It is safe for concurrent use.
func (l *lessons) wanted() bool { return l.offered.Load() < lessonsPerSecond/8 }

// renew lets sample take more, once a lesson is due.
func (l *lessons) renew(now time.Duration) {
	if now >= l.next {
		l.offered.Store(0)
	}
}

func (l *lessons) consider(c *Copy, now time.Duration) {
	hadTurn := func(t turn) bool { return t.station == c.Report.Station() && now < t.ends }
	if now < l.next || !c.sampled || c.again() || slices.ContainsFunc(l.turns[:], hadTurn) {
		return
	}
	const burst = 100 * time.Millisecond // copies come in pulses
	l.next = max(l.next, now-burst) + time.Second/lessonsPerSecond
	l.turns[l.taken%turnEvery], l.taken = turn{c.Report.Station(), now + turnLasts}, l.taken+1
	if c.group == nil {
		l.explained = append(l.explained, c)
	} else {
		l.push(now+patience, c)
	}
}

// learn updates the damage prior from the lessons that are due. w.mu must be held.
func (w *Worker) learn(now time.Duration) {
	for _, c := range w.lessons.explained {
		w.learnFrom(c, c.finding())
	}
	w.lessons.explained = nil
	for c := range w.lessons.due(now, &w.index) {
		if w.settled(c) {
			w.learnFrom(c, c.group.finding)
		}
	}
}

func (w *Worker) learnFrom(c *Copy, finding []byte) {
	f, err := record.ParseFinding(finding)
	if c.plain && err == nil {
		w.lessons.plain.Learn(c.forTrellis(), f.Frame, c.usualOf(&f))
		w.lore.Store(w.lessons.plain.Lore())
		return
	}
	prior, l := *w.Pool.prior.Load(), c.Report.Layout(w.cfg.Format)
	if equations, usual := w.equations(l, c.Report.SF()); usual && err == nil {
		w.solver.Learn(&prior, equations, c.forRepair(l), f.Frame)
		w.Pool.prior.Store(&prior)
	}
}
