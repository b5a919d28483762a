package netserver

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/station/semtech"
)

const (
	// window is few enough datagrams to fit a default socket buffer at the server.
	window = 64
	// datagramBytes of rxpk objects fit one packet on any path.
	datagramBytes = 1200
	// The Things Stack drops a gateway's datagrams beyond ten in 10 ms. This
	// leaves half of that to the agent.
	gatewaySpacing = 2 * time.Millisecond
	resendAfter    = 300 * time.Millisecond
	tries          = 8
)

// outbound is a standard frame, and the reception that it is to pass for.
type outbound struct {
	phyPayload []byte
	heard      *api.Reception
	acked      bool
}

func (f *outbound) rxpk() string {
	r := f.heard.Report
	return semtech.RXPK(&api.Report{Frame: f.phyPayload, Crc: api.RadioCRC_RADIO_CRC_GOOD,
		FrequencyHz: r.FrequencyHz, DataRate: r.DataRate, RssiDbm: r.RssiDbm, SnrQuarterDb: r.SnrQuarterDb, Tmst: r.Tmst})
}

// datagram is some of one gateway's frames.
type datagram struct {
	semtech.Datagram
	frames []*outbound
	rxpks  []string
	bytes  int
	tries  int
	sentAt time.Time
	acks   chan<- *datagram // with room for it
}

func newDatagram(gateway uint64, acks chan<- *datagram) *datagram {
	return &datagram{Datagram: semtech.Datagram{Version: semtech.Version, Kind: semtech.PushData, Gateway: gateway}, acks: acks}
}

// pack puts frames in as few datagrams as it can, in order for each gateway.
func pack(frames []outbound, acks chan<- *datagram) (datagrams []*datagram) {
	open := map[uint64]*datagram{}
	for i := range frames {
		gateway, rxpk := frames[i].heard.Station, frames[i].rxpk()
		d := open[gateway]
		if d == nil || d.bytes+len(rxpk) > datagramBytes {
			d = newDatagram(gateway, acks)
			open[gateway], datagrams = d, append(datagrams, d)
		}
		d.frames, d.rxpks, d.bytes = append(d.frames, &frames[i]), append(d.rxpks, rxpk), d.bytes+len(rxpk)
	}
	for _, d := range datagrams {
		d.JSON = semtech.PushJSON(d.rxpks, "")
	}
	return datagrams
}

// sender pushes frames in gateways' names. It is safe for concurrent use.
//
// It never sends PULL_DATA. Servers send a gateway's downlinks to wherever its
// last PULL_DATA came from, and that must stay the agent beside the gateway.
type sender struct {
	link   *semtech.Link
	hangUp context.CancelFunc

	mu      sync.Mutex
	token   uint16
	waiting map[uint16]*datagram
	lastFor map[uint64]time.Time // one for each station that the cluster has admitted
}

func newSender(address string, log *slog.Logger) *sender {
	ctx, hangUp := context.WithCancel(context.Background())
	s := &sender{hangUp: hangUp, token: uint16(rand.Uint32()), waiting: map[uint16]*datagram{}, lastFor: map[uint64]time.Time{}}
	s.link = semtech.Dial(ctx, address, log, func(ack semtech.Datagram) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if d := s.waiting[ack.Token]; d != nil && ack.Kind == semtech.PushAck {
			delete(s.waiting, ack.Token)
			d.acks <- d
		}
	})
	return s
}

func (s *sender) close() {
	s.hangUp()
	s.link.Wait()
}

// push sends frames until the server has acknowledged each, and notes which it has.
func (s *sender) push(ctx context.Context, frames []outbound) error {
	acks := make(chan *datagram, min(window, len(frames)))
	return s.deliver(ctx, pack(frames, acks), acks)
}

func (s *sender) deliver(ctx context.Context, queue []*datagram, acks chan *datagram) error {
	inFlight := map[*datagram]struct{}{}
	defer s.forget(inFlight)
	ticker := time.NewTicker(gatewaySpacing)
	defer ticker.Stop()
	for len(queue)+len(inFlight) > 0 {
		now := time.Now()
		if len(acks) == 0 {
			queue = s.fill(queue, inFlight, now)
		}
		select {
		case d := <-acks:
			delete(inFlight, d)
			for _, f := range d.frames {
				f.acked = true
			}
		case <-ticker.C:
			if err := s.resend(inFlight, now); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// fill sends what the window and the gateways' spacing allow, and returns the rest.
func (s *sender) fill(queue []*datagram, inFlight map[*datagram]struct{}, now time.Time) []*datagram {
	rest := queue[:0]
	for i, d := range queue {
		if len(inFlight) == window {
			return append(rest, queue[i:]...)
		}
		if s.send(d, now) {
			inFlight[d] = struct{}{}
		} else {
			rest = append(rest, d)
		}
	}
	return rest
}

func (s *sender) resend(inFlight map[*datagram]struct{}, now time.Time) error {
	for d := range inFlight {
		if now.Sub(d.sentAt) < resendAfter || len(d.acks) > 0 {
			continue
		}
		if d.tries == tries {
			return fmt.Errorf("the network server does not acknowledge frames from gateway %v", frame.EUI64(d.Gateway))
		}
		s.send(d, now)
	}
	return nil
}

// send gives false if it is too soon after the gateway's last datagram.
func (s *sender) send(d *datagram, now time.Time) bool {
	s.mu.Lock()
	if now.Sub(s.lastFor[d.Gateway]) < gatewaySpacing {
		s.mu.Unlock()
		return false
	}
	if d.tries == 0 {
		for s.token++; s.waiting[s.token] != nil; {
			s.token++
		}
		d.Token, s.waiting[s.token] = s.token, d
	}
	d.tries, d.sentAt, s.lastFor[d.Gateway] = d.tries+1, time.Now(), time.Now()
	s.mu.Unlock()
	s.link.Send(d.Datagram)
	return true
}

func (s *sender) forget(inFlight map[*datagram]struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for d := range inFlight {
		if s.waiting[d.Token] == d {
			delete(s.waiting, d.Token)
		}
	}
}
