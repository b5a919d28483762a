package main

import (
	"bytes"
	"encoding/json"
	"net"
	"net/netip"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/edge/station/semtech"
)

// The server chooses a gateway from the copies of collectFor, and discards those of coolDown more.
const collectFor, coolDown = 200 * time.Millisecond, time.Second

// txpk is a downlink. It names the uplink that it answers by repeating it.
type txpk struct {
	Tmst uint32 `json:"tmst"`
	Data []byte `json:"data"`
}

// flipDirection turns a confirmed data uplink into such a downlink, and back.
func flipDirection(phyPayload []byte) []byte {
	phyPayload[0] ^= 0x20
	return phyPayload
}

type pullResp struct {
	Txpk txpk `json:"txpk"`
}

var tooLate = []byte(`{"txpk_ack":{"error":"TOO_LATE"}}`)

// server is a mock network server. It answers each transmission of a confirmed
// frame, as The Things Stack does, and tries RX2 if it was too late for RX1, as ChirpStack does.
//
// One goroutine reads and acknowledges, several parse, and one decides. They share no lock, since the queue
// for one would hold up the acknowledgements, and a forwarder sends only as fast as it gets those.
type server struct {
	conn *net.UDPConn

	// The rest belongs to run.
	routes              map[uint64]netip.AddrPort
	uplinks             map[onChannel]*uplink
	collecting, cooling []timed // oldest first
	token               uint16
	inRX1               [1 << 16]*uplink // by token
}

type timed struct {
	*uplink
	firstAt time.Time
}

// message is a datagram on its way through the server.
type message struct {
	semtech.Datagram
	from netip.AddrPort
	push semtech.Push
}

type onChannel struct {
	phyPayload  string
	frequencyHz uint32
}

// uplink is the best copy so far.
type uplink struct {
	onChannel
	gateway uint64
	tmst    uint32
	rssi    int32
}

func newServer() (*server, error) {
	conn, err := listen()
	if err != nil {
		return nil, err
	}
	return &server{conn: conn, routes: map[uint64]netip.AddrPort{}, uplinks: map[onChannel]*uplink{}}, conn.SetReadBuffer(16 << 20)
}

func listen() (*net.UDPConn, error) {
	return net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
}

// receive returns once the socket is closed.
func receive(conn *net.UDPConn, handle func(semtech.Datagram, netip.AddrPort)) {
	for buf := make([]byte, 4096); ; {
		n, from, err := conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		if d, err := semtech.Parse(buf[:n]); err == nil {
			handle(d, from)
		}
	}
}

func send(conn *net.UDPConn, d semtech.Datagram, to netip.AddrPort) {
	d.Version = semtech.Version
	_, _ = conn.WriteToUDPAddrPort(d.Bytes(), to) // UDP promises no more
}

func (s *server) address() string { return s.conn.LocalAddr().String() }

func (s *server) close() { s.conn.Close() }

// run tells arrived of each copy, and returns once the server is closed.
func (s *server) run(arrived func(arrival)) {
	messages, ticks := s.read(), time.Tick(time.Millisecond)
	for {
		select {
		case m, open := <-messages:
			if !open {
				return
			}
			s.handle(m, arrived)
		case now := <-ticks:
			s.advance(now)
		}
	}
}

func (s *server) read() <-chan message {
	const parsers, queued = 4, 1 << 14
	raw, parsed := make(chan message, queued), make(chan message, queued)
	var parsing sync.WaitGroup
	for range parsers {
		parsing.Go(func() {
			for m := range raw {
				if m.Kind == semtech.PushData {
					m.push, _ = semtech.ParsePush(m.JSON) // and then it has no uplinks
				}
				parsed <- m
			}
		})
	}
	go func() {
		receive(s.conn, func(d semtech.Datagram, from netip.AddrPort) {
			if d.Kind != semtech.TxAck {
				send(s.conn, d.Ack(), from)
			}
			d.JSON = bytes.Clone(d.JSON)
			raw <- message{Datagram: d, from: from}
		})
		close(raw)
		parsing.Wait()
		close(parsed)
	}()
	return parsed
}

func (s *server) handle(m message, arrived func(arrival)) {
	const confirmedUp = 0x80
	switch m.Kind {
	case semtech.PushData:
		now := time.Now()
		for _, u := range m.push.Uplinks {
			r := u.Report
			if arrived(arrival{r.Frame, m.Gateway, r.Tmst, now.UnixNano()}); r.Frame[0] == confirmedUp {
				s.collect(uplink{onChannel{string(r.Frame), r.FrequencyHz}, m.Gateway, r.Tmst, r.RssiDbm}, now)
			}
		}
	case semtech.PullData:
		s.routes[m.Gateway] = m.from
	default:
		if u := s.inRX1[m.Token]; u != nil && bytes.Equal(m.JSON, tooLate) {
			s.answer(u, rx2)
		}
	}
}

func (s *server) collect(u uplink, now time.Time) {
	if best := s.uplinks[u.onChannel]; best == nil {
		s.uplinks[u.onChannel], s.collecting = &u, append(s.collecting, timed{&u, now})
	} else if u.rssi > best.rssi {
		*best = u
	}
}

func (s *server) advance(now time.Time) {
	for ; len(s.collecting) > 0 && now.Sub(s.collecting[0].firstAt) >= collectFor; s.collecting = s.collecting[1:] {
		s.answer(new(*s.collecting[0].uplink), rx1)
		s.cooling = append(s.cooling, s.collecting[0])
	}
	for ; len(s.cooling) > 0 && now.Sub(s.cooling[0].firstAt) >= collectFor+coolDown; s.cooling = s.cooling[1:] {
		delete(s.uplinks, s.cooling[0].onChannel)
	}
}

func (s *server) answer(u *uplink, w window) {
	s.token++
	if s.inRX1[s.token] = nil; w == rx1 {
		s.inRX1[s.token] = u
	}
	body, _ := json.Marshal(pullResp{txpk{u.tmst + uint32(w.opensAfter().Microseconds()), flipDirection([]byte(u.phyPayload))}}) // it has no field that can fail
	send(s.conn, semtech.Datagram{Token: s.token, Kind: semtech.PullResp, JSON: body}, s.routes[u.gateway])
}
