package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// A node is outpaced while its disk is slow and it leaves leading to the others. They
// serve the consumers then, so its feeds and checkpoints can wait. Its log cannot:
// if another node fails, every verdict that is owed waits until that has caught up.

// pace decides when the log has the disk to itself.
type pace struct {
	// unsettled says that some group's leader has changed since the last tick.
	unsettled        atomic.Bool
	outpaced, hushed atomic.Bool
	// overlong says that the log would take too long to replay, so that feeds and checkpoints can wait no more.
	overlong atomic.Bool
	// overgrown says that it has gone on growing all the same, so that the followers stand aside.
	overgrown atomic.Bool
	hushEnds  time.Duration // the ticker's own
}

func (h *Host) tickPace() {
	p, now := &h.pace, h.cfg.Process.Now()
	outpaced := h.slow.Load() && h.shedding.Load()
	h.log.Stretch(outpaced)
	if p.unsettled.Swap(false) {
		p.hushEnds = now + timing.Hush
		h.log.Hurry()
	}
	hushed := outpaced && now < p.hushEnds
	p.outpaced.Store(outpaced)
	p.hushed.Store(hushed)
	// To hold other writes is no help to a log that has no room, or to a group that is waiting for them.
	log := h.log.Stats()
	logFirst := hushed || outpaced && !p.overlong.Load() && log.UnsyncedFor >= timing.LogFirst
	h.gate.Hold(logFirst && log.Stalled == nil && !slices.ContainsFunc(h.inOrder(), (*Group).blocked))
}

// blocked says whether a group has missed several turns.
func (g *Group) blocked() bool {
	return g.loaded.Load() && g.process.Awake()-time.Duration(g.statusAt.Load()) > timing.DiskLagging
}

// Backlogger is a Machine whose Apply may wait for its own writes.
type Backlogger interface {
	// Backlogged says that it soon would. A replica on a slow disk then applies later.
	Backlogged() bool
}

func (w world) Backlogged() bool {
	m, ok := w.machine.(Backlogger)
	return ok && m.Backlogged()
}
