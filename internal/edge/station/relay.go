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

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// serverPatience is how long the network server has to acknowledge, unless it has been slow.
const serverPatience = time.Second

// relay is the way between the packet forwarder and the network server. Like
// the forwarder, it has a socket for each direction. The downlink socket is the
// only source of this gateway's PULL_DATA, so it also gets the answers to frames
// that `reweave forward` has sent in the gateway's name.
//
// It sends each frame once. The report of one with a good CRC goes to the cluster when the server has answered or
// its time is up, and says which. That is the forwarder's only evidence, and makes a missed frame the forwarder's.
//
// A nil relay is that of a station with no network server.
type relay struct {
	relayConfig
	up, down   *semtech.Link
	puller     atomic.Pointer[netip.AddrPort] // the forwarder's downlink socket
	addressees semtech.Addressees
	// The agent answers the forwarder itself, so only it can tell that the server is silent.
	unanswered atomic.Int32 // PULL_DATA in a row
	silent     func()

	stop   chan struct{}
	hangUp context.CancelFunc // the links, which last until close
	expiry sync.WaitGroup

	mu       sync.Mutex
	token    uint16
	pushes   []push             // oldest first
	pull     []semtech.Datagram // the last PULL_DATA, if any
	arrears  arrears
	probedAt time.Time
}

type relayConfig struct {
	server     semtech.LookUp
	local      *net.UDPConn
	report     func(heard)
	resend     func(gateway uint64, rxpk string)
	forwarding func() (_ api.Forwarding, fresh bool)
	throttle   *semtech.Throttle // of what is resent
	counts     *counters
}

// push is a PUSH_DATA that the server has yet to acknowledge.
type push struct {
	semtech.Datagram
	sentAt time.Time
	heard           // the reports that await its answer
	frames []passed // but for joins: a server would take an old one for a new one, and end the session that the meter has made since
}

// passed is a frame for the network server.
type passed struct {
	semtech.Uplink
	// meter is valid if the frame is reported, with a good CRC. The relay then has its report.
	meter    frame.DevAddr
	reported bool
}

// isForwarders reports whether a forwarder will send the frame, if the server misses it.
func (f passed) isForwarders(stands api.Forwarding) bool {
	return f.reported && stands != api.Forwarding_FORWARDING_NONE
}

func newRelay(ctx context.Context, config relayConfig, log *slog.Logger) *relay {
	complaint := newComplaint()
	r := &relay{relayConfig: config, stop: make(chan struct{}), silent: func() {
		complaint.log(log, slog.LevelWarn, "the network server does not answer, so meters cannot join or be acknowledged")
	}}
	ctx, r.hangUp = context.WithCancel(context.WithoutCancel(ctx))
	// The server's acknowledgements stop here, since the agent has given its own.
	r.up = semtech.Dial(ctx, r.server, log, semtech.Listener{Moved: r.unacknowledged, Receive: r.acknowledged})
	r.down = semtech.Dial(ctx, r.server, log, semtech.Listener{Moved: r.lastPull, Receive: func(d semtech.Datagram) {
		r.unanswered.Store(0)
		if to := r.puller.Load(); to != nil && d.Kind == semtech.PullResp {
			r.counts.downlinks.Add(1)
			r.addressees.Note(d)
			_, _ = r.local.WriteToUDPAddrPort(d.Bytes(), *to) // UDP promises no more
		}
	}})
	r.expiry.Go(func() {
		// The keep-alives show that a link is slow before its first frame does.
		due := time.NewTimer(serverPatience)
		each(due.C, r.stop, func() { due.Reset(max(r.expire(r.up.Patience(r.down.Patience(serverPatience))), tick)) })
	})
	return r
}

func (r *relay) acknowledged(d semtech.Datagram) {
	if d.Kind != semtech.PushAck {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arrears.answered(time.Now())
	i := slices.IndexFunc(r.pushes, func(p push) bool { return p.Token == d.Token })
	if i < 0 {
		return
	}
	p, relay := r.pushes[i], api.Relay_RELAY_ANSWERED
	if time.Since(p.at) > liveFor { // as after a pause, in which another gateway may have passed on the meter's next frame
		relay = api.Relay_RELAY_OWED
	}
	r.throttle.Relayed(len(p.frames), 0, time.Now())
	r.release(p.heard, relay)
	r.pushes = slices.Delete(r.pushes, i, i+1)
}

// release needs mu, so that no report follows close.
func (r *relay) release(h heard, relay api.Relay) {
	for _, report := range h.reports {
		report.SetRelay(relay)
	}
	if len(h.reports) > 0 {
		r.report(h)
	}
}

// unacknowledged leaves out what is so old that a join in it could do harm.
func (r *relay) unacknowledged() (all []semtech.Datagram) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.pushes {
		if time.Since(p.sentAt) < semtech.LongestRoundTrip {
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
func (r *relay) push(d semtech.Datagram, frames []passed, stat string, came time.Time) {
	if r == nil {
		return
	}
	for frames = r.withhold(d, frames, came); len(frames) > 0 || stat != ""; stat = "" {
		together := len(frames)
		if odd := slices.IndexFunc(frames, func(f passed) bool { return !semtech.IsUsual(f.RXPK) }); odd >= 0 {
			together = max(odd, 1)
		}
		r.pushTogether(d, frames[:together], stat, came)
		frames = frames[together:]
	}
}

// withhold reports the frames that are left to the forwarder, and returns the others.
func (r *relay) withhold(d semtech.Datagram, frames []passed, came time.Time) []passed {
	reachable := func() api.Forwarding {
		if stands, fresh := r.forwarding(); fresh {
			return stands
		}
		return api.Forwarding_FORWARDING_NONE
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	left, now := heard{at: came}, time.Now()
	frames = slices.DeleteFunc(frames, func(f passed) bool {
		withheld := f.reported && r.arrears.withholds(f.meter, reachable, now)
		if withheld {
			left.reports = append(left.reports, f.Report)
		}
		return withheld
	})
	r.counts.handedOver.Add(uint64(len(left.reports)))
	r.release(left, api.Relay_RELAY_OWED)
	if len(left.reports) > 0 && r.arrears.isSilent() && now.Sub(r.probedAt) >= tick { // or nothing would show the server's return
		r.probedAt = now
		r.up.Probe(d.Gateway)
	}
	return frames
}

func (r *relay) pushTogether(d semtech.Datagram, frames []passed, stat string, came time.Time) {
	p := push{sentAt: time.Now(), heard: heard{at: came}}
	var rxpks []string
	stands, _ := r.forwarding()
	for _, f := range frames {
		if rxpks = append(rxpks, f.RXPK); f.reported {
			p.reports = append(p.reports, f.Report)
		}
		if isJoin(f.Report.Frame) {
			continue
		}
		if p.frames = append(p.frames, f); !f.isForwarders(stands) {
			r.counts.server.unaidedBytes.Add(bytesToResend(f.RXPK))
		}
	}
	r.mu.Lock()
	if r.arrears.isSilent() { // the cluster's readings do not wait for a server that is down
		r.release(p.heard, api.Relay_RELAY_OWED)
		p.reports = nil
	}
	r.token = semtech.NextToken(r.token) // the forwarder's tokens are random, and may repeat
	d.Token, d.JSON = r.token, semtech.PushJSON(rxpks, stat)
	p.Datagram = d
	r.pushes = append(r.pushes, p)
	r.mu.Unlock()
	r.up.Send(d)
}

// expire gives up the datagrams that have waited for at least so long. It returns how soon the next can have.
func (r *relay) expire(patience time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.arrears.sweep(now)
	for ; len(r.pushes) > 0 && now.Sub(r.pushes[0].sentAt) >= patience; r.pushes[0], r.pushes = (push{}), r.pushes[1:] {
		r.miss(r.pushes[0], now)
	}
	if len(r.pushes) == 0 {
		return serverPatience
	}
	return min(patience-now.Sub(r.pushes[0].sentAt), serverPatience)
}

// miss needs mu. A forwarder that was there when the agent last heard of it will be there when the report arrives.
func (r *relay) miss(p push, now time.Time) {
	r.arrears.unanswered(p.sentAt)
	stands, _ := r.forwarding()
	for _, f := range p.frames {
		if f.reported {
			r.arrears.owe(f.meter, now)
		}
		if f.isForwarders(stands) {
			r.counts.handedOver.Add(1)
		} else {
			r.throttle.Relayed(0, 1, now)
			r.resend(p.Gateway, f.RXPK)
		}
	}
	r.release(p.heard, api.Relay_RELAY_OWED)
}

// close follows the last push. It gives the last answers a moment, so that a working server's frames are not sent twice.
func (r *relay) close() {
	for range lastAnswers / tick {
		if len(r.unacknowledged()) > 0 {
			time.Sleep(tick)
		}
	}
	r.hangUp()
	close(r.stop)
	r.expiry.Wait()
	r.expire(0)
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
