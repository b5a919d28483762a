package station

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"

	"fernmoor.example/reweave/internal/station/semtech"
)

// relay is the way between the packet forwarder and the network server. Like
// the forwarder, it has a socket for each direction. The downlink socket is the
// only source of this gateway's PULL_DATA, so it also gets the answers to frames
// that `reweave forward` has sent in the gateway's name.
//
// A nil relay is that of a station with no network server.
type relay struct {
	up, down *semtech.Link
	puller   atomic.Pointer[netip.AddrPort] // the forwarder's downlink socket
	// The agent answers the forwarder itself, so only it can tell that the server is silent.
	unanswered atomic.Int32 // PULL_DATA in a row
	silent     func()
}

func newRelay(ctx context.Context, server string, local *net.UDPConn, counts *counters, log *slog.Logger) *relay {
	if server == "" {
		return nil
	}
	complaint := newComplaint()
	r := &relay{silent: func() {
		complaint.log(log, slog.LevelWarn, "the network server does not answer, so meters cannot join or be acknowledged", "address", server)
	}}
	// The server's acknowledgements stop here, since the agent has given its own.
	r.up = semtech.Dial(ctx, server, log, func(semtech.Datagram) {})
	r.down = semtech.Dial(ctx, server, log, func(d semtech.Datagram) {
		r.unanswered.Store(0)
		if to := r.puller.Load(); to != nil && d.Kind == semtech.PullResp {
			counts.downlinks.Add(1)
			_, _ = local.WriteToUDPAddrPort(d.Bytes(), *to) // UDP promises no more
		}
	})
	return r
}

// pass sends a datagram from the packet forwarder on to the server.
func (r *relay) pass(d semtech.Datagram, from netip.AddrPort) {
	switch {
	case r == nil:
	case d.Kind == semtech.PushData:
		r.up.Send(d)
	case d.Kind == semtech.PullData:
		if r.puller.Store(&from); r.unanswered.Add(1) > 3 {
			r.silent()
		}
		r.down.Send(d)
	case d.Kind == semtech.TxAck:
		r.down.Send(d)
	}
}

func (r *relay) wait() {
	if r != nil {
		r.up.Wait()
		r.down.Wait()
	}
}
