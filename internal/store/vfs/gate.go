package vfs

import (
	"sync"

	"fernmoor.example/reweave/internal/base/loop"
)

// gateWidth writes at once keep a sound disk busy, and leave little in its queue
// if it suddenly turns slow.
const gateWidth = 4

// Gate keeps writes that can wait from crowding out the log. A disk serves its
// queue in order and a sync takes several operations in a row, so on a slow disk
// each write in flight makes every commit take that much longer again.
type Gate struct {
	slow    func() bool
	process loop.Process
	head    loop.Lock // held by the writer whose turn is next

	mu     sync.Mutex
	left   loop.Cond
	inside int
	held   bool
}

// NewGate returns a gate that lets in one writer at a time while slow holds.
func NewGate(p loop.Process, slow func() bool) *Gate {
	return &Gate{slow: slow, process: p, head: loop.NewLock(1)}
}

// Slow says whether the log's syncs are slow. Writers should then make fewer, larger writes.
func (g *Gate) Slow() bool { return g.slow() }

// Hold lets nobody in until it is called again with false.
func (g *Gate) Hold(on bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.held != on {
		g.held = on
		g.left.Broadcast()
	}
}

// Enter waits for a turn, which Leave ends. Turns are given in order.
func (g *Gate) Enter() {
	loop.Await(g.process, g.head)
	g.mu.Lock()
	for g.held || g.inside >= gateWidth || g.inside > 0 && g.slow() {
		g.left.Wait(g.process, &g.mu)
	}
	g.inside++
	g.mu.Unlock()
	g.head.Release()
}

// Leave ends a turn.
func (g *Gate) Leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inside--
	g.left.Broadcast()
}
