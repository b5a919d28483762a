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
// will get: the cluster is told nothing of them, or has no forwarder. It keeps few, in memory until it stops.

// maxResent frames take a quarter of a megabyte.
const maxResent = 1024

func withoutJoins(uplinks []semtech.Uplink) []semtech.Uplink {
	return slices.DeleteFunc(uplinks, func(u semtech.Uplink) bool { return isJoin(u.Report.Frame) })
}

// resender tries frames until the server takes or refuses them.
type resender struct {
	pusher *semtech.Pusher
	counts *resendCounters
	closed chan struct{}

	mu      sync.Mutex
	waiting []*resent                 // oldest first, without those that are stored
	held    []*resent                 // from the pusher. While there are any, release is due
	latest  map[frame.DevAddr]*resent // of each meter
}

// newResender takes the relay's throttle, which a shared agent's gateways have in common.
func newResender(address string, gateway uint64, throttle *semtech.Throttle, counts *resendCounters, log *slog.Logger) *resender {
	return &resender{counts: counts, closed: make(chan struct{}), latest: map[frame.DevAddr]*resent{}, pusher: semtech.NewPusher(semtech.PusherConfig{
		Address: address, ResendAfter: 2 * serverPatience, ProbeAs: gateway, GatewayRate: semtech.SpooledRate, Throttle: throttle, Log: log})}
}

// offer counts the frame as lost if there is no room.
func (r *resender) offer(gateway uint64, rxpk string) {
	r.mu.Lock()
	full := len(r.waiting) >= maxResent
	r.mu.Unlock()
	if full {
		r.counts.turnedAway.Add(1)
		return
	}
	r.push(gateway, rxpk, false)
}

// push takes a frame whether or not there is room. One that is stored already is not saved again.
func (r *resender) push(gateway uint64, rxpk string, stored bool) *resent {
	f := &resent{by: r, gateway: gateway, rxpk: rxpk}
	r.counts.bytes.Add(int64(len(rxpk)))
	r.mu.Lock()
	defer r.mu.Unlock()
	if !stored {
		r.waiting = append(r.waiting, f)
	}
	if len(r.latest) >= 2*maxResent {
		maps.DeleteFunc(r.latest, func(_ frame.DevAddr, last *resent) bool { return last.hasMadeWay(time.Now()) })
	}
	if sender, known := semtech.SenderOf(rxpk); known {
		f.ahead, r.latest[sender] = r.latest[sender], f
	}
	if r.held = append(r.held, f); len(r.held) == 1 {
		time.AfterFunc(0, r.release)
	}
	return f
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
	f.by.counts.bytes.Add(-int64(len(f.rxpk)))
	f.handledAt.Store(new(time.Now().Add(semtech.MeterSpacing)))
	f.by.mu.Lock()
	defer f.by.mu.Unlock()
	f.by.waiting = slices.DeleteFunc(f.by.waiting, (*resent).isDone)
}

func (f *resent) RXPK() string        { return f.rxpk }
func (f *resent) Acked()              { f.end(&f.by.counts.acked) }
func (f *resent) Refused()            { f.end(&f.by.counts.rejected) }
func (*resent) Wanted(time.Time) bool { return true }
func (*resent) Sent(time.Time)        {}
func (*resent) Ignored()              {}
func (*resent) Delayed()              {}
