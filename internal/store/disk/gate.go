package disk

import "sync"

// gateWidth writes at once keep a sound disk busy, and leave little in its queue
// if it suddenly turns slow.
const gateWidth = 4

// Gate keeps writes that can wait from crowding out the log. A disk serves its
// queue in order and a sync takes several operations in a row, so on a slow disk
// each write in flight makes every commit take that much longer again.
type Gate struct {
	slow func() bool
	head chan struct{} // held by the writer whose turn is next

	mu     sync.Mutex
	left   sync.Cond
	inside int
}

// NewGate returns a gate that lets in one writer at a time while slow holds.
func NewGate(slow func() bool) *Gate {
	g := &Gate{slow: slow, head: make(chan struct{}, 1)}
	g.left.L = &g.mu
	return g
}

// Slow says whether the log's syncs are slow. Writers should then make fewer, larger writes.
func (g *Gate) Slow() bool { return g.slow() }

// Enter waits for a turn, which Leave ends. Turns are given in order.
func (g *Gate) Enter() {
	g.head <- struct{}{}
	g.mu.Lock()
	for g.inside >= gateWidth || g.inside > 0 && g.slow() {
		g.left.Wait()
	}
	g.inside++
	g.mu.Unlock()
	<-g.head
}

// Leave ends a turn.
func (g *Gate) Leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.inside--
	g.left.Signal()
}
