// Package virtual runs many loop.Processes on one thread and a simulated clock.
// Each task is a coroutine that runs until it waits, and the seed picks which
// goes next, so the same seed gives the same run.
package virtual

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

// Epoch is the time of day at which every world begins.
var Epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// World is a clock, and the events that are due on it. It is not safe for concurrent use.
type World struct {
	*rand.Rand
	now     time.Duration
	agenda  agenda
	seq     uint64
	current *task
	tasks   int
	// steps counts the waits and events since the clock last moved, which was to steppedAt.
	steps     int
	steppedAt time.Duration
}

// mostSteps is far more than any sound run takes in one instant.
const mostSteps = 1 << 20

// step panics once the clock stands still. Work takes no time here, so a loop that never really
// waits would otherwise hang its run, and with it a whole sweep of seeds.
func (w *World) step() {
	if w.now != w.steppedAt {
		w.steps, w.steppedAt = 0, w.now
	}
	if w.steps++; w.steps > mostSteps {
		panic("virtual: the clock stands still, since something loops and never waits")
	}
}

// NewWorld returns one with no processes, at time 0.
func NewWorld(seed uint64) *World { return &World{Rand: rand.New(rand.NewPCG(seed, 0))} }

// Now is the time since the world began.
func (w *World) Now() time.Duration { return w.now }

// Tasks counts those that have not returned. Each keeps its stack until it does.
func (w *World) Tasks() int { return w.tasks }

// Events counts those scheduled so far. Two runs that differ seldom agree on it.
func (w *World) Events() uint64 { return w.seq }

// After calls f later, outside any process. f must not wait, and reaches a process only through its After.
func (w *World) After(d time.Duration, f func()) { w.schedule(&event{at: w.now + d, run: f}) }

// Run lets time pass until done holds, which it reports, or the limit has passed. done may be nil.
func (w *World) Run(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for done == nil || !done() {
		if len(w.agenda) == 0 || w.agenda[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.agenda).(*event)
		w.now = e.at
		w.step()
		if e.process == nil {
			e.run()
		} else {
			e.process.handle(e)
		}
	}
	return true
}

// event is a call, or else the timeout of a task's wait.
type event struct {
	at      time.Duration
	seq     uint64
	process *Process
	run     func()
	task    *task
	timeout bool // it is set by the process's own clock
	index   int  // in the agenda, or -1
}

func (w *World) schedule(e *event) *event {
	w.seq++
	e.seq = w.seq
	heap.Push(&w.agenda, e)
	return e
}

func (w *World) cancel(e *event) {
	if e.index >= 0 {
		heap.Remove(&w.agenda, e.index)
	}
}

type agenda []*event

func (a agenda) Len() int { return len(a) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].seq < a[j].seq
}

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].index, a[j].index = i, j
}

func (a *agenda) Push(x any) {
	e := x.(*event)
	e.index = len(*a)
	*a = append(*a, e)
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	e := (*a)[last]
	(*a)[last], *a, e.index = nil, (*a)[:last], -1
	return e
}
