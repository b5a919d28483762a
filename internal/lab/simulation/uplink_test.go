package simulation

import (
	"context"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
)

const (
	segmentBytes = 4 << 10
	// socketBytes is about what Linux lets wait on one connection.
	socketBytes = 2 << 20
)

// uplink is a node's thin link to all its peers. Its connections get equal parts of it, as with TCP, and it drops nothing.
type uplink struct {
	c        *cluster
	byteTime time.Duration
	// sockets are those with something to send.
	sockets []*socket
}

type socket struct {
	*end
	unsent      []packet
	unsentBytes int
	// ahead is how many bytes it has sent beyond its part.
	ahead int
}

// throttle lets each node send so many Mbit/s to its peers.
func (c *cluster) throttle(mbits int) {
	if c.uplinks == nil {
		c.uplinks = map[uint32]*uplink{}
	}
	for _, id := range c.activeNodes() {
		if c.uplinks[id] == nil {
			c.uplinks[id] = &uplink{c: c}
		}
		c.uplinks[id].byteTime = 8 * time.Microsecond / time.Duration(mbits)
	}
}

func (u *uplink) socketOf(e *end) *socket {
	if i := slices.IndexFunc(u.sockets, func(s *socket) bool { return s.end == e }); i >= 0 {
		return u.sockets[i]
	}
	return nil
}

// write waits while the socket is full.
func (u *uplink) write(e *end, data []byte) {
	for segment := range slices.Chunk(slices.Clone(data), segmentBytes) {
		for s := u.socketOf(e); s != nil && s.unsentBytes > socketBytes && !e.closed; {
			loop.Sleep(context.Background(), e, 10*ms)
		}
		e.send(packet{data: segment})
	}
}

func (u *uplink) add(e *end, p packet) {
	s, idle := u.socketOf(e), len(u.sockets) == 0
	if s == nil {
		s = &socket{end: e}
		u.sockets = append(u.sockets, s)
	}
	s.unsent, s.unsentBytes = append(s.unsent, p), s.unsentBytes+len(p.data)
	if idle {
		u.sendNext()
	}
}

func (u *uplink) sendNext() {
	s := slices.MinFunc(u.sockets, func(a, b *socket) int { return a.ahead - b.ahead })
	p, least := s.unsent[0], s.ahead
	for _, each := range u.sockets {
		each.ahead -= least
	}
	u.c.clients.After(time.Duration(len(p.data))*u.byteTime, func() { // the clients are never paused
		s.unsent, s.unsentBytes, s.ahead = s.unsent[1:], s.unsentBytes-len(p.data), len(p.data)
		s.launch(p)
		if u.sockets = slices.DeleteFunc(u.sockets, func(s *socket) bool { return len(s.unsent) == 0 }); len(u.sockets) > 0 {
			u.sendNext()
		}
	})
}
