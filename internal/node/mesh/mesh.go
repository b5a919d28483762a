// Package mesh carries messages between nodes, and tells which are alive.
//
// Each node dials every other and only writes on that connection. A message is
//
//	| length of the rest (4, little-endian) | kind (1) | body |
//
// Messages keep their order, and are dropped when a peer is down. Kind 0 is the
// mesh's own, and any body but these says only that the sender is there:
//
//	ping   | 1 if the sender hears the receiver, or 0 (1) |
//	probe  | 2 (1) | the sender's clock (8) |
//	echo   | 3 (1) | the clock in the probe (8) |
//	clocks | 4 (1) | the sender's monotonic clock (8) | its time of day in Unix nanoseconds (8) |
//
// A write costs both ends far more than the messages in it, and a node has a peer for every other node.
// So a message says how long it can wait: not at all (Send), until the groups' round ends (Queue and
// Flush), or until the next pulse (Enclose and Seal). Each write takes along all that waits for its peer.
package mesh

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/suspend"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
)

// Protocol is the ALPN name of a mesh connection.
var Protocol = levels.Level(levels.Newest).Formats().Mesh

// maxQueued bytes may wait for one peer.
const maxQueued = 64 << 20

// MaxBody is the size of the largest message. A larger one ends its connection.
const MaxBody = 8 << 20

// Kind tells the receiver what a message is. 0 is taken.
type Kind uint8

// Config connects a Mesh to its node.
type Config struct {
	// Process defaults to the real one.
	Process loop.Process
	// Suspended says how long the machine has been suspended so far. It defaults to the real one's answer.
	Suspended func() time.Duration
	// Dial opens an authenticated connection that speaks Protocol.
	Dial func(ctx context.Context, peer uint32) (net.Conn, error)
	// Deliver is given each message, to keep. It must not block for long.
	Deliver func(from uint32, kind Kind, body []byte)
	// Gone hears that nothing listens at a peer's address, so its process is dead.
	Gone func(peer uint32)
}

// Mesh is one node's links to the others. It is safe for concurrent use.
type Mesh struct {
	cfg     Config
	mu      sync.Mutex                       // for writers of links
	links   atomic.Pointer[map[uint32]*link] // never changed in place
	inbound sync.Map                         // of *inbound, by peer
	patient atomic.Bool                      // as of the last Seal
	// agreedZero is the zeroOf a time of day that the peers did not outvote at their last message, or 0.
	agreedZero atomic.Int64
}

// New returns a mesh with no peers.
func New(cfg Config) *Mesh {
	cfg.Process = cmp.Or(cfg.Process, loop.System)
	if cfg.Suspended == nil {
		cfg.Suspended = suspend.Total
	}
	m := &Mesh{cfg: cfg}
	m.links.Store(&map[uint32]*link{})
	return m
}

func (m *Mesh) now() time.Duration     { return m.cfg.Process.Now() + timing.Redial }
func (m *Mesh) link(peer uint32) *link { return (*m.links.Load())[peer] }

// SetPeers connects to the given nodes, and to no others.
func (m *Mesh) SetPeers(peers []uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old, links := maps.Clone(*m.links.Load()), map[uint32]*link{}
	for _, peer := range peers {
		links[peer] = old[peer]
		if old[peer] == nil {
			links[peer] = startLink(m, peer)
		}
		delete(old, peer)
	}
	m.links.Store(&links)
	for _, l := range old {
		l.stop()
	}
}

// Reconnect ends the connections to and from a peer, so that it must be admitted again.
func (m *Mesh) Reconnect(peer uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	links := maps.Clone(*m.links.Load())
	if old := links[peer]; old != nil {
		m.inboundFrom(peer).open()
		links[peer] = startLink(m, peer)
		m.links.Store(&links)
		old.stop()
	}
}

// Send queues a message made of the given parts. It never blocks.
func (m *Mesh) Send(to uint32, kind Kind, parts ...[]byte) {
	if l := m.link(to); l != nil {
		l.send(kind, parts...)
	}
}

// Queue is Send, but the message may wait for the next Flush or Send, and share its write.
func (m *Mesh) Queue(to uint32, kind Kind, parts ...[]byte) {
	if l := m.link(to); l != nil {
		l.enqueue(true, kind, parts...)
	}
}

// Enclose is Queue, but a Flush need not send the message, if the last Seal was patient.
// It goes with the next write to that peer, which is a ping's at the latest.
func (m *Mesh) Enclose(to uint32, kind Kind, parts ...[]byte) {
	if l := m.link(to); l != nil {
		l.enqueue(!m.patient.Load(), kind, parts...)
	}
}

// Hasten has the next Flush send what is enclosed for a peer.
func (m *Mesh) Hasten(to uint32) {
	if l := m.link(to); l != nil {
		l.hasten()
	}
}

// QueueBacklog is Queue, but drops the message if it would hold up others on a slow link.
func (m *Mesh) QueueBacklog(to uint32, kind Kind, body []byte) {
	if l := m.link(to); l != nil && l.admitsBacklog(len(body)) {
		l.enqueue(true, kind, body)
	}
}

// Flush sends what is queued. It never blocks.
func (m *Mesh) Flush() {
	for _, l := range *m.links.Load() {
		l.flush()
	}
}

// Seal sends all that is queued or enclosed, with any ping that would be due before the next
// Seal, a period from now. If it is not patient, Enclose is the same as Queue until then.
func (m *Mesh) Seal(period time.Duration, patient bool) {
	m.patient.Store(patient)
	// An idle pulse is as long as the time between pings, so a link's own timer may have sent this one a moment ago.
	within := min(period, timing.Ping*3/4)
	for _, l := range *m.links.Load() {
		l.pingIfDue(within)
		l.hasten()
		l.flush()
	}
}

// Broadcast queues a message for every peer. Unless it is urgent, it waits for a Seal or a ping even
// if the mesh is not patient, since writes of its own would grow with the square of the nodes.
func (m *Mesh) Broadcast(kind Kind, body []byte, urgent bool) {
	for _, l := range *m.links.Load() {
		l.enqueue(urgent, kind, body)
	}
}

// Alive is the node's verdict on a peer: whether messages have lately passed both ways.
func (m *Mesh) Alive(peer uint32) bool {
	l := m.link(peer)
	return l != nil && !l.broken()
}

// Silence is the time since messages last passed both ways. It is under 100 ms
// or so on a sound link, and counts a pause of this process too.
func (m *Mesh) Silence(peer uint32) time.Duration {
	if l := m.link(peer); l != nil {
		return l.since(&l.hearsUs)
	}
	return m.now()
}

// RoundTrip is how long a message to a peer and its answer take just now, with
// their waits in queues and for lost packets. It is false for a peer that has
// never answered a probe.
func (m *Mesh) RoundTrip(peer uint32) (time.Duration, bool) {
	l := m.link(peer)
	if l == nil || l.echoed.Load() == 0 {
		return 0, false
	}
	return max(time.Duration(l.trip.Load()), l.since(&l.echoed)-m.probeEvery()), true
}

// Echoed is how long ago the last probe that a peer has answered was sent. All that the peer
// had sent on this connection by then has been delivered, even if this process was paused.
func (m *Mesh) Echoed(peer uint32) time.Duration {
	if l := m.link(peer); l != nil && l.echoed.Load() != 0 {
		return l.since(&l.echoed)
	}
	return loop.Forever
}

// probeEvery is the longest time between two probes of a link. Each echo takes a write
// of its own, so a node with many peers probes about eight of them with each round of pings.
func (m *Mesh) probeEvery() time.Duration {
	return timing.Ping * time.Duration(max(1, (len(*m.links.Load())+7)/8))
}

// Epoch changes whenever messages to or from a peer may have been lost.
func (m *Mesh) Epoch(peer uint32) uint32 {
	if l := m.link(peer); l != nil {
		return l.epoch.Load()
	}
	return 0
}

// Serve delivers what a peer sends on a connection, until it breaks, is silent or is replaced.
func (m *Mesh) Serve(from uint32, conn net.Conn) error {
	l := m.link(from)
	if l == nil {
		return fmt.Errorf("node %d is not a peer", from)
	}
	order := m.inboundFrom(from)
	serial := order.open()
	l.epoch.Add(1)
	l.hurry()
	l.mu.Lock()
	l.clock = peerClock{} // it may be another process
	l.mu.Unlock()
	in := bufio.NewReaderSize(arrivals{conn, l}, 2<<10) // only for small messages: it would copy a large one once more
	var head [5]byte
	for renewed := time.Duration(0); ; {
		now := m.now()
		if now-renewed > timing.Ping {
			renewed = now
			if err := conn.SetReadDeadline(m.cfg.Process.Wall().Add(3 * timing.Redial)); err != nil {
				return err
			}
		}
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return err
		}
		size := binary.LittleEndian.Uint32(head[:])
		if size == 0 || size-1 > MaxBody {
			return fmt.Errorf("node %d sent a message of %d bytes", from, size)
		}
		body := make([]byte, size-1)
		if _, err := io.ReadFull(in, body); err != nil {
			return err
		}
		// The mesh's own messages count only on the newest connection too. A former process's clock would pass for this one's for hours.
		if !order.ifNewest(serial, func() {
			if kind := Kind(head[4]); kind != 0 {
				m.cfg.Deliver(from, kind, body)
			} else if l.hear(body); len(body) == clocksBytes {
				m.compareClocks()
			}
		}) {
			return fmt.Errorf("node %d has opened a newer connection", from)
		}
	}
}
