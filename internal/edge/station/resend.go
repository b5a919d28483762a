package station

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// A frame that the network server has missed is the forwarder's to send. The agent tries again only those that no forwarder
// will get: the cluster is told nothing of them, or has no forwarder. Those that linger go to a spool of their own.

const (
	// maxResent frames are tried at a time, and take a quarter of a megabyte.
	maxResent = 1024
	// maxFresh frames wait for the disk.
	maxFresh = 4096
)

func withoutJoins(uplinks []semtech.Uplink) []semtech.Uplink {
	return slices.DeleteFunc(uplinks, func(u semtech.Uplink) bool { return isJoin(u.Report.Frame) })
}

// resender tries frames until the server takes or refuses them.
type resender struct {
	pusher  *semtech.Pusher
	counts  *resendCounters
	closed  chan struct{}
	offered chan struct{} // wakes keep

	mu         sync.Mutex
	fresh      []*resent                 // which the spool has yet to see, oldest first
	hasBacklog bool                      // some frames have not been begun, so no new one is
	begun      int                       // and not yet ended
	held       []*resent                 // from the pusher. While there are any, release is due
	latest     map[frame.DevAddr]*resent // of each meter
}

// newResender takes the relay's throttle, which a shared agent's gateways have in common.
func newResender(address string, gateway uint64, throttle *semtech.Throttle, counts *resendCounters, log *slog.Logger) *resender {
	return &resender{counts: counts, closed: make(chan struct{}), offered: make(chan struct{}, 1), latest: map[frame.DevAddr]*resent{}, pusher: semtech.NewPusher(semtech.PusherConfig{
		Address: address, ResendAfter: 2 * serverPatience, ProbeAs: gateway, GatewayRate: semtech.SpooledRate, Throttle: throttle, Log: log})}
}

// offer begins on a frame, unless many are ahead of it. It counts the frame as lost if the disk has long taken none.
func (r *resender) offer(gateway uint64, rxpk string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.fresh) >= maxFresh {
		r.counts.turnedAway.Add(1)
		return
	}
	f := &resent{by: r, gateway: gateway, rxpk: rxpk}
	r.fresh = append(r.fresh, f)
	if r.hasBacklog = r.hasBacklog || r.begun >= maxResent; !r.hasBacklog {
		r.begin(f)
	}
	select {
	case r.offered <- struct{}{}:
	default:
	}
}

// takeFresh returns the unanswered frames that have been offered since its last call. It is told whether earlier ones wait on disk for their turn.
func (r *resender) takeFresh(anyParked bool) (unanswered []*resent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.fresh {
		if anyParked = anyParked || !f.begun; !f.isDone() {
			unanswered = append(unanswered, f)
		}
	}
	r.fresh, r.hasBacklog = nil, anyParked
	return unanswered
}

// beginIfRoom is for a frame that cannot wait on disk.
func (r *resender) beginIfRoom(f *resent) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.begun < maxResent {
		r.begin(f)
	}
	return f.begun
}

func (r *resender) beginStored(gateway uint64, rxpk string) *resent {
	f := &resent{by: r, gateway: gateway, rxpk: rxpk}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.begin(f)
	return f
}

// begin needs mu.
func (r *resender) begin(f *resent) {
	f.begun = true
	r.begun++
	if len(r.latest) >= 2*maxResent {
		maps.DeleteFunc(r.latest, func(_ frame.DevAddr, last *resent) bool { return last.hasMadeWay(time.Now()) })
	}
	if sender, known := semtech.SenderOf(f.rxpk); known {
		f.ahead, r.latest[sender] = r.latest[sender], f
	}
	if r.held = append(r.held, f); len(r.held) == 1 {
		time.AfterFunc(0, r.release)
	}
}

// release waits for a sign of life, lest a server whose answers are being lost get each frame again and again.
func (r *resender) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-r.closed:
		return
	default:
	}
	switch {
	case !r.pusher.AnsweredSince(time.Now().Add(-r.pusher.Patience())):
		r.pusher.Probe()
		time.AfterFunc(tick, r.release)
	default:
		for _, f := range r.held {
			r.pusher.Push(f.gateway, semtech.Backlog, f)
		}
		r.held = nil
	}
}

func (r *resender) close() {
	r.pusher.Close()
	close(r.closed)
}

// resent is a semtech.Outbound. A server drops a frame that its meter's next one
// has overtaken, so each waits until the server has handled its meter's last.
type resent struct {
	by        *resender
	gateway   uint64
	rxpk      string
	begun     bool
	ahead     *resent // the pusher's goroutine owns it
	handledAt atomic.Pointer[time.Time]
}

func (f *resent) isDone() bool { return f.handledAt.Load() != nil }

func (f *resent) hasMadeWay(now time.Time) bool {
	at := f.handledAt.Load()
	return at != nil && !now.Before(*at)
}

func (f *resent) Ready(now time.Time) bool {
	if f.ahead != nil && f.ahead.hasMadeWay(now) {
		f.ahead = nil
	}
	return f.ahead == nil
}

func (f *resent) end(outcome *atomic.Uint64) {
	outcome.Add(1)
	f.handledAt.Store(new(time.Now().Add(semtech.MeterSpacing)))
	f.by.mu.Lock()
	defer f.by.mu.Unlock()
	f.by.begun--
}

func (f *resent) RXPK() string        { return f.rxpk }
func (f *resent) Acked()              { f.end(&f.by.counts.acked) }
func (f *resent) Refused()            { f.end(&f.by.counts.rejected) }
func (*resent) Wanted(time.Time) bool { return true }
func (*resent) Sent(time.Time)        {}
func (*resent) Ignored()              {}
func (*resent) Delayed()              {}
