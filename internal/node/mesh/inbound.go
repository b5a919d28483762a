package mesh

import "sync"

// inbound lets only a peer's newest connection deliver. What comes late on an old
// one would follow its own repetition on the new one, and all that came after that.
type inbound struct {
	mu     sync.Mutex
	newest uint64
}

// open returns the serial number of a new connection.
func (in *inbound) open() uint64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.newest++
	return in.newest
}

// ifNewest calls deliver and reports true, unless a later connection has been opened.
func (in *inbound) ifNewest(serial uint64, deliver func()) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if serial == in.newest {
		deliver()
	}
	return serial == in.newest
}

func (m *Mesh) inboundFrom(peer uint32) *inbound {
	in, _ := m.inbound.LoadOrStore(peer, new(inbound))
	return in.(*inbound)
}
