package main

import (
	"bytes"
	"encoding/json"
	"net"
	"net/netip"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/station/semtech"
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
type server struct {
	conn    *net.UDPConn
	arrived func(phyPayload []byte, gateway uint64, tmst uint32)

	mu      sync.Mutex
	routes  map[uint64]netip.AddrPort
	uplinks map[onChannel]*uplink
	token   uint16
	inRX1   [1 << 16]*uplink // by token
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

func startServer(arrived func([]byte, uint64, uint32)) (*server, error) {
	const readers = 4
	conn, err := listen()
	if err != nil {
		return nil, err
	}
	s := &server{conn: conn, arrived: arrived, routes: map[uint64]netip.AddrPort{}, uplinks: map[onChannel]*uplink{}}
	for range readers {
		go receive(conn, s.handle)
	}
	return s, conn.SetReadBuffer(16 << 20)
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

func (s *server) handle(d semtech.Datagram, from netip.AddrPort) {
	const confirmedUp = 0x80
	if d.Kind == semtech.PushData {
		send(s.conn, d.Ack(), from)
		push, _ := semtech.ParsePush(d.JSON) // and then it has no uplinks
		for _, u := range push.Uplinks {
			r := u.Report
			if s.arrived(r.Frame, d.Gateway, r.Tmst); r.Frame[0] == confirmedUp {
				s.collect(uplink{onChannel{string(r.Frame), r.FrequencyHz}, d.Gateway, r.Tmst, r.RssiDbm})
			}
		}
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if d.Kind == semtech.PullData {
		s.routes[d.Gateway] = from
		send(s.conn, d.Ack(), from)
	} else if u := s.inRX1[d.Token]; u != nil && bytes.Equal(d.JSON, tooLate) {
		s.answer(u, rx2)
	}
}

func (s *server) collect(u uplink) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if best := s.uplinks[u.onChannel]; best == nil {
		s.uplinks[u.onChannel] = &u
		s.after(collectFor, func() { s.answer(new(u), rx1) })
		s.after(collectFor+coolDown, func() { delete(s.uplinks, u.onChannel) })
	} else if u.rssi > best.rssi {
		*best = u
	}
}

func (s *server) after(d time.Duration, f func()) {
	time.AfterFunc(d, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		f()
	})
}

func (s *server) answer(u *uplink, w window) {
	s.token++
	if s.inRX1[s.token] = nil; w == rx1 {
		s.inRX1[s.token] = u
	}
	body, _ := json.Marshal(pullResp{txpk{u.tmst + uint32(w.opensAfter().Microseconds()), flipDirection([]byte(u.phyPayload))}}) // it has no field that can fail
	send(s.conn, semtech.Datagram{Token: s.token, Kind: semtech.PullResp, JSON: body}, s.routes[u.gateway])
}
