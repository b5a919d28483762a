package station

import (
	"errors"
	"log/slog"
	"slices"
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
}

func networkServer(address string, gateway uint64, log *slog.Logger) Connect {
	return func(answered func([]uint64, Answer)) (Uplink, error) {
		return resender{semtech.NewPusher(semtech.PusherConfig{Address: address, ResendAfter: serverPatience, ProbeAs: gateway, Log: log}), answered}, nil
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
	if err == nil {
		r.Push(d.Gateway, resent{string(d.JSON), func(answer Answer) { r.answered([]uint64{report.Id}, answer) }})
	}
	return err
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

// resent is a semtech.Outbound that is tried until the server takes or refuses it.
type resent struct {
	rxpk     string
	answered func(Answer)
}

func (f resent) RXPK() string        { return f.rxpk }
func (f resent) Acked()              { f.answered(Acked) }
func (f resent) Refused()            { f.answered(Rejected) }
func (resent) Wanted(time.Time) bool { return true }
func (resent) Ready(time.Time) bool  { return true }
func (resent) Sent(time.Time)        {}
func (resent) Ignored()              {}
func (resent) Delayed()              {}
