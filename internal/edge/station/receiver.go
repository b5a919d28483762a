package station

import (
	"net"
	"net/netip"
	"time"

	"fernmoor.example/reweave/internal/base/suspend"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// receiver reads one socket. It dates each datagram by its arrival, since one waits there while the agent is paused or lacks the CPU.
type receiver struct {
	socket       *net.UDPConn
	buf, control []byte
	last         time.Time // no datagram that is yet to be read came before it
	drops        uint32    // those that the socket has had no room for, if askForDrops has worked
}

// envelope is what the system says of a datagram. What it does not say is zero.
type envelope struct {
	stamp time.Time // of its arrival, by the wall clock
	drops uint32
}

func newReceiver(socket *net.UDPConn) *receiver {
	r := &receiver{socket: socket, buf: make([]byte, semtech.MaxDatagram), control: make([]byte, 128), last: time.Now()}
	_ = askForStamps(socket) // or else a datagram is dated when it is read
	return r
}

// next waits for a datagram, which is lent until the next call.
func (r *receiver) next() (datagram []byte, from netip.AddrPort, came time.Time, _ error) {
	n, controlBytes, _, from, err := r.socket.ReadMsgUDPAddrPort(r.buf, r.control)
	if err != nil {
		return nil, from, came, err
	}
	now, told := time.Now(), envelopeOf(r.control[:controlBytes])
	if came = now; !told.stamp.IsZero() {
		came = now.Add(-waited(now.Sub(told.stamp), suspend.Gained(r.last, now), now.Sub(r.last)))
	}
	if r.last = came; told.drops != 0 {
		r.drops = told.drops
	}
	return r.buf[:n], from, came, nil
}

// waited corrects a wait by the wall clock, which may have jumped before or during it. Where either is possible it gives the shorter.
func waited(byWallClock, jump, atMost time.Duration) time.Duration {
	if without := byWallClock - jump; without >= 0 && (without < byWallClock || byWallClock < 0) {
		byWallClock = without
	}
	return min(max(byWallClock, 0), atMost)
}
