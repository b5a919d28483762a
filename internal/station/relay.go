package station

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/station/semtech"
)

// relay is the way between the packet forwarder and the network server. Like
// the forwarder, it has a socket for each direction. The downlink socket is the
// only source of this gateway's PULL_DATA, so it also gets the answers to frames
// that `reweave forward` has sent in the gateway's name.
//
// A nil relay is that of a station with no network server.
type relay struct {
	up, down   *semtech.Link
	puller     atomic.Pointer[netip.AddrPort] // the forwarder's downlink socket
	addressees semtech.Addressees
	// The agent answers the forwarder itself, so only it can tell that the server is silent.
	unanswered atomic.Int32 // PULL_DATA in a row
	silent     func()

	toResend inlet
	throttle *semtech.Throttle // of what is resent
	stop     chan struct{}
	hangUp   context.CancelFunc // the links, which last until close
	mu       sync.Mutex
	token    uint16
	pushes   []push             // oldest first
	pull     []semtech.Datagram // the last PULL_DATA, if any
	expiry   sync.WaitGroup
}

// push is a PUSH_DATA that the server has yet to acknowledge.
type push struct {
	semtech.Datagram
	heard
}

func newRelay(ctx context.Context, server semtech.LookUp, local *net.UDPConn, toResend inlet, throttle *semtech.Throttle, counts *counters, log *slog.Logger) *relay {
	complaint := newComplaint()
	r := &relay{toResend: toResend, throttle: throttle, stop: make(chan struct{}), silent: func() {
		complaint.log(log, slog.LevelWarn, "the network server does not answer, so meters cannot join or be acknowledged")
	}}
	ctx, r.hangUp = context.WithCancel(context.WithoutCancel(ctx))
	// The server's acknowledgements stop here, since the agent has given its own.
	r.up = semtech.Dial(ctx, server, log, semtech.Listener{Moved: r.unacknowledged, Receive: func(d semtech.Datagram) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if i := slices.IndexFunc(r.pushes, func(p push) bool { return p.Token == d.Token }); i >= 0 && d.Kind == semtech.PushAck {
			throttle.Relayed(len(r.pushes[i].reports), 0, time.Now())
			r.pushes = slices.Delete(r.pushes, i, i+1)
		}
	}})
	r.down = semtech.Dial(ctx, server, log, semtech.Listener{Moved: r.lastPull, Receive: func(d semtech.Datagram) {
		r.unanswered.Store(0)
		if to := r.puller.Load(); to != nil && d.Kind == semtech.PullResp {
			counts.downlinks.Add(1)
			r.addressees.Note(d)
			_, _ = local.WriteToUDPAddrPort(d.Bytes(), *to) // UDP promises no more
		}
	}})
	r.expiry.Go(func() {
		// The keep-alives show that a link is slow before its first frame does.
		due := time.NewTimer(serverPatience)
		each(due.C, r.stop, func() { due.Reset(max(r.expire(r.up.Patience(r.down.Patience(serverPatience))), tick)) })
	})
	return r
}

// unacknowledged leaves out what is so old that a join in it could do harm.
func (r *relay) unacknowledged() (all []semtech.Datagram) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.pushes {
		if time.Since(p.at) < semtech.LongestRoundTrip {
			all = append(all, p.Datagram)
		}
	}
	return all
}

func (r *relay) lastPull() []semtech.Datagram {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pull
}

// push sends on the part of a PUSH_DATA that is for the server, if there is any.
func (r *relay) push(d semtech.Datagram, uplinks []semtech.Uplink, stat string) {
	for ; r != nil && (len(uplinks) > 0 || stat != ""); stat = "" {
		together := len(uplinks)
		if odd := slices.IndexFunc(uplinks, func(u semtech.Uplink) bool { return !semtech.IsUsual(u.RXPK) }); odd >= 0 {
			together = max(odd, 1)
		}
		r.pushTogether(d, uplinks[:together], stat)
		uplinks = uplinks[together:]
	}
}

func (r *relay) pushTogether(d semtech.Datagram, uplinks []semtech.Uplink, stat string) {
	kept := heard{at: time.Now()}
	var rxpks []string
	for _, u := range uplinks {
		rxpks = append(rxpks, u.RXPK)
		if report := toResend(d.Gateway, u); report != nil {
			kept.reports = append(kept.reports, report)
		}
	}
	r.mu.Lock()
	r.token = semtech.NextToken(r.token) // the forwarder's tokens are random, and may repeat
	d.Token, d.JSON = r.token, semtech.PushJSON(rxpks, stat)
	r.pushes = append(r.pushes, push{d, kept})
	r.mu.Unlock()
	r.up.Send(d)
}

// expire has the frames resent that have waited for at least so long. It returns how soon the next can have.
func (r *relay) expire(patience time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; len(r.pushes) > 0 && time.Since(r.pushes[0].at) >= patience; r.pushes = r.pushes[1:] {
		if len(r.pushes[0].reports) > 0 {
			r.throttle.Relayed(0, len(r.pushes[0].reports), time.Now())
			r.toResend.put(r.pushes[0].heard)
		}
	}
	if len(r.pushes) == 0 {
		return serverPatience
	}
	return min(patience-time.Since(r.pushes[0].at), serverPatience)
}

// close follows the last push. It gives the last answers a moment, so that a working server's frames are not spooled and sent twice.
func (r *relay) close() {
	if r != nil {
		for range lastAnswers / tick {
			if len(r.unacknowledged()) > 0 {
				time.Sleep(tick)
			}
		}
		r.hangUp()
		close(r.stop)
		r.expiry.Wait()
		r.expire(0)
		close(r.toResend.queue)
	}
}

// pass sends any other datagram from the packet forwarder on to the server.
func (r *relay) pass(d semtech.Datagram, from netip.AddrPort) {
	switch {
	case r == nil:
	case d.Kind == semtech.PullData:
		r.puller.Store(&from)
		d.JSON = slices.Clone(d.JSON) // which is only lent
		r.mu.Lock()
		r.pull = []semtech.Datagram{d}
		r.mu.Unlock()
		if r.unanswered.Add(1) > 3 {
			r.silent()
		}
		r.down.Send(d)
	case d.Kind == semtech.TxAck:
		r.down.Send(d)
	}
}

// confine ends the downlinks to an address from which the gateway may no longer send.
func (r *relay) confine(to binding) {
	if r == nil {
		return
	}
	if puller := r.puller.Load(); puller != nil && !to.allows(*puller) {
		r.puller.CompareAndSwap(puller, nil)
	}
}

func (r *relay) wait() {
	if r != nil {
		r.up.Wait()
		r.down.Wait()
	}
}
