package station

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/station/semtech"
	"fernmoor.example/reweave/internal/station/spool"
)

// The agent acknowledges each PUSH_DATA itself, so a gateway's own store and
// forward never sees an outage. The agent does that job instead: what the network
// server leaves unacknowledged goes through a second outbox. Each report there
// holds, as its frame, a PUSH_DATA header and one rxpk as the forwarder wrote it.

// serverPatience is how long the network server has to acknowledge, unless it has been slow.
const serverPatience = 2 * time.Second

// toResend gives nil for a frame that must not come late. A server would take an
// old join for a new one, and end the session that the meter has made since.
func toResend(gateway uint64, u semtech.Uplink) *api.Report {
	stored := semtech.Datagram{Version: semtech.Version, Gateway: gateway, JSON: []byte(u.RXPK)}.Bytes()
	if isJoin(u.Report.Frame) || len(stored) > spool.MaxFrameBytes {
		return nil
	}
	return &api.Report{Frame: stored}
}

func withoutJoins(uplinks []semtech.Uplink) []semtech.Uplink {
	return slices.DeleteFunc(uplinks, func(u semtech.Uplink) bool { return isJoin(u.Report.Frame) })
}

// resender is the Uplink of that outbox, which withdraws nothing.
type resender struct {
	*semtech.Pusher
	answered func(ids []uint64, answer Answer)
	latest   map[frame.DevAddr]*resent // of each meter. The outbox's mu guards it
}

// networkServer takes the relay's throttle, which a shared agent's gateways have in common.
func networkServer(address string, gateway uint64, throttle *semtech.Throttle, log *slog.Logger) Connect {
	return func(answered func([]uint64, Answer)) (Uplink, error) {
		return resender{semtech.NewPusher(semtech.PusherConfig{Address: address, ResendAfter: serverPatience, ProbeAs: gateway,
			GatewayRate: semtech.SpooledRate, Throttle: throttle, Log: log}), answered, map[frame.DevAddr]*resent{}}, nil
	}
}

var errServerSilent = errors.New("the network server does not answer")

// Offer waits for a sign of life, lest a server whose answers are being lost
// get each frame again and again.
func (r resender) Offer(report *api.Report, _ time.Time) error {
	if !r.AnsweredSince(time.Now().Add(-r.Patience())) {
		r.Probe()
		return errServerSilent
	}
	d, err := semtech.Parse(report.Frame)
	if err != nil {
		return errors.Join(client.ErrMalformed, err)
	}
	f := &resent{rxpk: string(d.JSON), answered: func(answer Answer) { r.answered([]uint64{report.Id}, answer) }}
	if len(r.latest) >= 2*maxBacklog {
		maps.DeleteFunc(r.latest, func(_ frame.DevAddr, last *resent) bool { return last.hasMadeWay(time.Now()) })
	}
	if sender, known := semtech.SenderOf(f.rxpk); known {
		f.ahead, r.latest[sender] = r.latest[sender], f
	}
	r.Push(d.Gateway, semtech.Backlog, f)
	return nil
}

// OfferUncertain is no different, since the server is told no time but the gateway's own.
func (r resender) OfferUncertain(report *api.Report, guess time.Time) error {
	return r.Offer(report, guess)
}

func (resender) Withdraw(uint64) bool         { return false }
func (resender) SetPosition(*api.Position)    {}
func (resender) NoteLateAnswer(frame.DevAddr) {}
func (resender) SetSpool(*api.Spool)          {}
func (resender) SetBacklog(client.Backlog)    {}
func (resender) Turn() (time.Time, bool)      { return time.Time{}, false }

// resent is a semtech.Outbound that is tried until the server takes or refuses it. A server drops a frame that
// its meter's next one has overtaken, so each waits until the server has handled its meter's last.
type resent struct {
	rxpk      string
	answered  func(Answer)
	ahead     *resent // the pusher's goroutine owns it
	handledAt atomic.Pointer[time.Time]
}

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

func (f *resent) end(answer Answer) {
	f.handledAt.Store(new(time.Now().Add(semtech.MeterSpacing)))
	f.answered(answer)
}

func (f *resent) RXPK() string        { return f.rxpk }
func (f *resent) Acked()              { f.end(Acked) }
func (f *resent) Refused()            { f.end(Rejected) }
func (*resent) Wanted(time.Time) bool { return true }
func (*resent) Sent(time.Time)        {}
func (*resent) Ignored()              {}
func (*resent) Delayed()              {}
