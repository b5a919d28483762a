package bridge

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/bridge/lns"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

const (
	// A connection is given up if a write or a ping takes answerWithin.
	answerWithin = 10 * time.Second
	// A frame that has waited for staleAfter is dropped unanswered. Its sender has given it up or sent it again, and a late join does harm.
	staleAfter = time.Second
	// Repeats and unconfirmed downlinks are remembered for one to two times tidyEvery.
	tidyEvery = 5 * time.Second
)

// session is one connection of a gateway. One goroutine runs it, and two wait for the server on its behalf.
type session struct {
	*gateway
	conn    *lns.Conn
	plan    lns.Plan
	muxTime float64 // the server's clock at muxAt
	muxAt   time.Time

	// A datagram is unpinged, then pinged, and then acknowledged.
	unpinged, pinged []datagram
	sent             map[sending]sendingState

	token     uint16
	downlinks map[uint16]downlink // by the token of their PULL_RESP
}

// sending tells a datagram that is sent again from a new one.
type sending struct {
	from  netip.AddrPort
	token uint16
	hash  uint64
}

type sendingState struct {
	at    time.Time
	whole bool // the server was sent every frame that it could use
}

// downlink awaits its TX_ACK for the first of its windows.
type downlink struct {
	lns.Downlink
	windows []lns.Window
	sentAt  time.Time
}

func newSession(g *gateway, conn *lns.Conn, plan lns.Message) *session {
	return &session{gateway: g, conn: conn, plan: plan.Plan, muxTime: plan.MuxTime, muxAt: time.Now(),
		sent: map[sending]sendingState{}, token: uint16(time.Now().UnixMicro()), downlinks: map[uint16]downlink{}}
}

// run returns why the connection has ended.
func (s *session) run(ctx context.Context) (err error) {
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer s.conn.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	messages, pongs, tidying := make(chan lns.Message, inboxDatagrams), make(chan error, 1), time.Tick(tidyEvery)
	waiting.Go(func() { fail(s.receive(ctx, messages)) })
	for err == nil {
		select {
		case d := <-s.inbox:
			err = s.fromGateway(ctx, d)
		case m := <-messages:
			err = s.fromServer(ctx, m)
		case err = <-pongs:
			for i := 0; i < len(s.pinged) && err == nil; i++ {
				s.write(s.pinged[i].Ack(), s.pinged[i].from)
			}
			s.pinged = nil
		case now := <-tidying:
			err = s.tidy(now)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if err == nil && s.pinged == nil && len(s.unpinged) > 0 {
			s.pinged, s.unpinged = s.unpinged, nil
			waiting.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, answerWithin)
				defer cancel()
				pongs <- s.conn.Confirm(ctx)
			})
		}
	}
	return err
}

func (s *session) receive(ctx context.Context, messages chan<- lns.Message) error {
	for {
		m, err := s.conn.Receive(ctx)
		if errors.Is(err, lns.ErrMalformed) {
			s.noteLostDownlink(err)
			continue
		} else if err != nil {
			return err
		}
		select {
		case messages <- m:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *session) tidy(now time.Time) error {
	maps.DeleteFunc(s.sent, func(_ sending, state sendingState) bool { return now.Sub(state.at) > tidyEvery })
	maps.DeleteFunc(s.downlinks, func(_ uint16, d downlink) bool { return now.Sub(d.sentAt) > tidyEvery })
	if !s.isWanted() {
		return errIdle
	}
	return nil
}

func (s *session) send(ctx context.Context, message []byte) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	return s.conn.Send(ctx, message)
}

func (s *session) fromGateway(ctx context.Context, d datagram) (err error) {
	answered := false
	switch d.Kind {
	case semtech.PullData:
		s.puller, answered = d, true
	case semtech.TxAck:
		err = s.transmitted(ctx, d)
	case semtech.PushData:
		if time.Since(d.came) < staleAfter {
			answered, err = s.push(ctx, d)
		}
	}
	if answered {
		d.JSON = nil
		s.unpinged = append(s.unpinged, d)
	}
	return err
}

// push sends a datagram's frames, unless it has before. A datagram is not whole if a frame has no data rate. It then gets
// no answer, or that reading would count as delivered. Its sender soon tries the other frames apart.
func (s *session) push(ctx context.Context, d datagram) (whole bool, _ error) {
	key := sending{d.from, d.Token, xxhash.Sum64(d.JSON)}
	if before, repeated := s.sent[key]; repeated {
		return before.whole, nil
	}
	push, err := semtech.ParsePush(d.JSON)
	if whole = err == nil; len(push.Uplinks) == 0 {
		return whole, nil
	}
	for _, u := range push.Uplinks {
		if u.Report.Crc == api.RadioCRC_RADIO_CRC_BAD {
			continue
		}
		heard := lns.Reception{Report: u.Report, XTime: s.counter.extend(u.Report.Tmst, d.came), Now: d.came}
		if s.muxTime != 0 {
			heard.RefTime = s.muxTime + time.Since(s.muxAt).Seconds()
		}
		message, err := s.plan.Uplink(heard)
		if errors.Is(err, lns.ErrNoDataRate) {
			whole = false
			s.rateNote.Do(func() {
				s.Log.Warn("a gateway hears frames at a data rate that the network server's plan for it lacks", "gateway", s.eui, "region", s.plan.Region, "modulation", semtech.ModulationOf(u.Report))
			})
		}
		if err != nil {
			s.unusable.Inc()
		} else if err := s.send(ctx, message); err != nil {
			return false, err
		} else {
			s.uplinks.Inc()
		}
	}
	s.sent[key] = sendingState{d.came, whole}
	return whole, nil
}

func (s *session) fromServer(ctx context.Context, m lns.Message) error {
	if m.MuxTime != 0 {
		s.muxTime, s.muxAt = m.MuxTime, time.Now()
	}
	var all []lns.Downlink
	switch m.Type {
	case lns.TypePlan:
		s.plan = m.Plan
	case lns.TypeDownlink:
		all = []lns.Downlink{m.Downlink}
	case lns.TypeSchedule:
		all = m.Schedule
	}
	for _, d := range all {
		if windows, err := s.plan.Windows(d); err != nil {
			s.noteLostDownlink(err)
		} else if err := s.transmit(ctx, downlink{Downlink: d, windows: windows}); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) noteLostDownlink(why error) {
	s.downNote.Do(func() { s.Log.Warn("a message of the network server is lost", "gateway", s.eui, "error", why) })
}

// transmit offers the gateway a downlink's next window. The protocol has no word for a downlink that was not sent.
func (s *session) transmit(ctx context.Context, d downlink) error {
	if !s.isAgentOf(s.eui, s.puller.from) {
		s.noteLostDownlink(errors.New("the gateway's agent has not asked for downlinks"))
		return nil
	}
	s.token, d.sentAt = semtech.NextToken(s.token), time.Now()
	s.write(semtech.Datagram{Version: s.puller.Version, Token: s.token, Kind: semtech.PullResp, JSON: d.windows[0].TXPK}, s.puller.from)
	if s.puller.Version == 1 { // which has no TX_ACK
		return s.confirm(ctx, d)
	}
	s.downlinks[s.token] = d
	return nil
}

func (s *session) transmitted(ctx context.Context, txAck datagram) error {
	d, awaited := s.downlinks[txAck.Token]
	delete(s.downlinks, txAck.Token)
	switch refusal := semtech.RefusalIn(txAck.JSON); {
	case !awaited:
	case refusal == "":
		return s.confirm(ctx, d)
	case len(d.windows) > 1:
		d.windows = d.windows[1:]
		return s.transmit(ctx, d)
	default:
		s.noteLostDownlink(errors.New("the gateway refuses a downlink: " + refusal))
	}
	return nil
}

func (s *session) confirm(ctx context.Context, d downlink) error {
	s.bridge.downlinks.Inc()
	at := d.windows[0].XTime
	if at == 0 {
		at = s.counter.at(time.Now())
	}
	if message := d.Confirmation(at); message != nil {
		return s.send(ctx, message)
	}
	return nil
}
