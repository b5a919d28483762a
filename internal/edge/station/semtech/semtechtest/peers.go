// Package semtechtest has both ends of the Semtech UDP protocol, for tests. They
// read and write its bytes themselves, so as not to share package semtech's
// mistakes.
package semtechtest

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/await"
)

// Listen opens a loopback socket that lasts as long as the test.
func Listen(t testing.TB) *net.UDPConn { return listenAt(t, "127.0.0.1") }

func listenAt(t testing.TB, host string) *net.UDPConn {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(host)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// Packet is an rxpk or a txpk.
type Packet struct {
	Tmst uint32  `json:"tmst"`
	Freq float64 `json:"freq"`
	Stat int     `json:"stat"`
	Modu string  `json:"modu"`
	Datr any     `json:"datr"`
	Codr string  `json:"codr"`
	RSSI int     `json:"rssi"`
	Size int     `json:"size"`
	Data []byte  `json:"data"`
}

// Heard is a frame received at SF7 with a CRC status of 1, 0 or -1.
func Heard(frame []byte, stat int, tmst uint32, freq float64) Packet {
	return Packet{tmst, freq, stat, "LORA", "SF7BW125", "4/5", -100, len(frame), frame}
}

// Gateway is a packet forwarder, with a socket for each direction.
type Gateway struct {
	EUI      uint64
	t        testing.TB
	server   *net.UDPAddr
	up, down *net.UDPConn
	token    uint16
}

// NewGateway returns a gateway that talks to the server at an address.
func NewGateway(t testing.TB, eui uint64, address string) *Gateway {
	server, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		t.Fatal(err)
	}
	return &Gateway{EUI: eui, t: t, server: server, up: Listen(t), down: Listen(t)}
}

// From returns a gateway with the same EUI that sends from another address of this machine.
func (g *Gateway) From(host string) *Gateway {
	return &Gateway{EUI: g.EUI, t: g.t, server: g.server, up: listenAt(g.t, host), down: listenAt(g.t, host)}
}

// IsAnswered sends one PUSH_DATA with some packets and one PULL_DATA, and reports whether either is soon acknowledged.
func (g *Gateway) IsAnswered(packets ...Packet) bool {
	body, _ := json.Marshal(map[string]any{"rxpk": packets})
	g.send(g.up, 0, 0, string(body))
	g.send(g.down, 0, 2, "")
	pushed, pulled := receive(g.up, 1, 100*time.Millisecond), receive(g.down, 4, 100*time.Millisecond)
	return pushed != nil || pulled != nil
}

// RefuseAsLate waits for a PULL_RESP, and answers that its time has passed.
func (g *Gateway) RefuseAsLate() {
	if d := receive(g.down, 3, await.Patience); d == nil {
		g.t.Error("no downlink came")
	} else {
		g.send(g.down, binary.BigEndian.Uint16(d[1:]), 5, `{"txpk_ack":{"error":"TOO_LATE"}}`)
	}
}

func (g *Gateway) send(from *net.UDPConn, token uint16, kind byte, body string) {
	header := binary.BigEndian.AppendUint64([]byte{2, byte(token >> 8), byte(token), kind}, g.EUI)
	if _, err := from.WriteToUDP(append(header, body...), g.server); err != nil {
		g.t.Error(err)
	}
}

// receive gives nil if no datagram of that kind comes in time.
func receive(conn *net.UDPConn, kind byte, patience time.Duration) []byte {
	_ = conn.SetReadDeadline(time.Now().Add(patience)) // fails only if closed, as Read then does
	for buf := make([]byte, 1000); ; {
		if n, err := conn.Read(buf); err != nil {
			return nil
		} else if n >= 4 && buf[3] == kind {
			return buf[:n]
		}
	}
}

// Push sends packets in one PUSH_DATA, and requires its PUSH_ACK.
func (g *Gateway) Push(packets ...Packet) {
	body, _ := json.Marshal(map[string]any{"rxpk": packets})
	g.PushJSON(string(body))
}

// PushJSON is Push for any content.
func (g *Gateway) PushJSON(body string) {
	g.token++
	g.send(g.up, g.token, 0, body)
	if ack := receive(g.up, 1, await.Patience); len(ack) != 4 || binary.BigEndian.Uint16(ack[1:]) != g.token {
		g.t.Errorf("PUSH_DATA %04x was answered with %x", g.token, ack)
	}
}

// Pull sends PULL_DATA until one is acknowledged.
func (g *Gateway) Pull() {
	await.Until(g.t, "a PULL_ACK", func() bool {
		g.send(g.down, 0, 2, "")
		return receive(g.down, 4, 100*time.Millisecond) != nil
	})
}

// Downlink waits for a PULL_RESP, and answers it with a TX_ACK.
func (g *Gateway) Downlink(patience time.Duration) (txpk Packet, came bool) {
	d := receive(g.down, 3, patience)
	if d == nil {
		return Packet{}, false
	}
	var body struct{ Txpk Packet }
	if err := json.Unmarshal(d[4:], &body); err != nil {
		g.t.Error(err)
	}
	g.send(g.down, binary.BigEndian.Uint16(d[1:]), 5, "")
	return body.Txpk, true
}

// Uplink is a packet as a network server got it.
type Uplink struct {
	Gateway uint64
	Packet
	// Resent says that it came before, in a datagram with the same source and token, whose PUSH_ACK must have been late.
	Resent bool
	At     time.Time
}

// Record is what a NetworkServer has been sent.
type Record struct {
	Uplinks  []Uplink
	Statuses int
	TxAcks   int
	Unheard  int // datagrams that it was deaf to
	Routes   int // how often a gateway's downlink address has been set or changed
}

// Used returns the data uplinks that a server would pass on to its applications. It has acknowledged the others too:
// ChirpStack and The Things Stack both drop a frame unless its counter is above its meter's latest. They tell
// meters at one address apart by their keys, for which meterOf stands.
func Used(uplinks []Uplink, meterOf func(Uplink) uint32) (used []Uplink) {
	next := map[uint32]uint32{}
	for _, u := range uplinks {
		if u.Stat != 1 || len(u.Data) < 12 {
			continue
		}
		if meter, fcnt := meterOf(u), uint32(binary.LittleEndian.Uint16(u.Data[6:])); fcnt >= next[meter] {
			next[meter], used = fcnt+1, append(used, u)
		}
	}
	return used
}

// Uncrowded leaves out the uplinks that The Things Stack would drop before that. It has 32 workers for each
// gateway and no queue, and each frame holds one while its copies are collected. A stall of the test's machine looks like a crowd.
func Uncrowded(uplinks []Uplink) (handled []Uplink) {
	const workers, collectFor = 32, 200 * time.Millisecond
	busy := map[uint64][]time.Time{}
	for _, u := range uplinks {
		working := slices.DeleteFunc(busy[u.Gateway], func(since time.Time) bool { return u.At.Sub(since) >= collectFor })
		if len(working) < workers {
			working, handled = append(working, u.At), append(handled, u)
		}
		busy[u.Gateway] = working
	}
	return handled
}

// ReceiveDelay is how long after an uplink the server's answer goes on air.
const ReceiveDelay = 5_000_000 // microseconds

// A NetworkServer cannot parse a datagram with either of these, and does not answer it.
const (
	OddMember = `"rsig":[{"ftime":-1}]`
	OddTmst   = 0xfffffffe
)

// OddCodingRate makes a NetworkServer drop all the frames of a datagram that it has acknowledged, as ChirpStack's gateway bridge does.
const OddCodingRate = "2/3"

// NetworkServer behaves as ChirpStack's gateway bridge and The Things Stack do:
// it takes PUSH_DATA from any address, and sends a gateway's downlinks to the
// source of its last PULL_DATA. It answers each join request and confirmed
// uplink whose CRC is good, once in 200 ms, with a downlink that echoes it.
type NetworkServer struct {
	conn *net.UDPConn

	mu         sync.Mutex
	record     Record
	routes     map[uint64]*net.UDPAddr
	answered   map[string]time.Time
	pushed     map[string]bool
	deaf       bool
	ignored    map[uint64]bool
	registered []uint64
	delay      time.Duration
}

// NewNetworkServer starts a server that lasts as long as the test.
func NewNetworkServer(t testing.TB) *NetworkServer {
	s := &NetworkServer{conn: Listen(t), routes: map[uint64]*net.UDPAddr{}, answered: map[string]time.Time{}, pushed: map[string]bool{}}
	go func() {
		for buf := make([]byte, 1<<16); ; {
			n, from, err := s.conn.ReadFromUDP(buf)
			if err != nil {
				return
			}
			if err := s.handle(buf[:n], from); err != nil {
				t.Errorf("the network server got %q: %v", buf[:n], err)
			}
		}
	}()
	return s
}

// Address is the server's host:port.
func (s *NetworkServer) Address() string { return s.conn.LocalAddr().String() }

// SetDeaf makes the server ignore all datagrams, or hear again.
func (s *NetworkServer) SetDeaf(deaf bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deaf = deaf
}

// Ignore makes the server deaf to just these gateways.
func (s *NetworkServer) Ignore(gateways ...uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ignored = map[uint64]bool{}
	for _, gateway := range gateways {
		s.ignored[gateway] = true
	}
}

// Register makes the server deaf to all other gateways, as The Things Stack is.
func (s *NetworkServer) Register(gateways ...uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.registered = gateways
}

// SetDelay holds back all that the server sends.
func (s *NetworkServer) SetDelay(delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delay = delay
}

// Record returns what has come so far.
func (s *NetworkServer) Record() Record {
	s.mu.Lock()
	defer s.mu.Unlock()
	record := s.record
	record.Uplinks = slices.Clip(record.Uplinks)
	return record
}

// TakeUplinks returns the uplinks so far, and forgets them.
func (s *NetworkServer) TakeUplinks() (uplinks []Uplink) {
	s.mu.Lock()
	defer s.mu.Unlock()
	uplinks, s.record.Uplinks = s.record.Uplinks, nil
	return uplinks
}

func (s *NetworkServer) send(b []byte, to *net.UDPAddr) {
	write := func() { _, _ = s.conn.WriteToUDP(b, to) } // fails once the test is over
	if s.delay > 0 {
		time.AfterFunc(s.delay, write)
	} else {
		write()
	}
}

func (s *NetworkServer) handle(d []byte, from *net.UDPAddr) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(d) < 12 || d[0] != 2 {
		return fmt.Errorf("a bad header")
	}
	switch gateway := binary.BigEndian.Uint64(d[4:]); {
	case s.deaf || s.ignored[gateway] || s.registered != nil && !slices.Contains(s.registered, gateway):
		s.record.Unheard++
	case d[3] == 0:
		return s.push(d, gateway, from)
	case d[3] == 2:
		if s.routes[gateway].String() != from.String() {
			s.record.Routes++
		}
		s.routes[gateway] = from
		s.send([]byte{2, d[1], d[2], 4}, from)
	case d[3] == 5:
		s.record.TxAcks++
	default:
		return fmt.Errorf("a datagram of kind %d", d[3])
	}
	return nil
}

func (s *NetworkServer) push(d []byte, gateway uint64, from *net.UDPAddr) error {
	var body struct {
		Rxpk []Packet
		Stat map[string]any
	}
	if err := json.Unmarshal(d[12:], &body); err != nil {
		return err
	}
	if bytes.Contains(d[12:], []byte(OddMember)) || slices.ContainsFunc(body.Rxpk, func(p Packet) bool { return p.Tmst == OddTmst }) {
		return nil
	}
	s.send([]byte{2, d[1], d[2], 1}, from)
	if body.Stat != nil {
		s.record.Statuses++
	}
	if slices.ContainsFunc(body.Rxpk, func(p Packet) bool { return p.Codr == OddCodingRate }) {
		return nil
	}
	for _, p := range body.Rxpk {
		pushed := from.String() + string(d[:12]) + string(p.Data)
		s.record.Uplinks = append(s.record.Uplinks, Uplink{gateway, p, s.pushed[pushed], time.Now()})
		s.pushed[pushed] = true
		joinOrConfirmed := p.Data[0] == 0x00 || p.Data[0] == 0x80
		if p.Stat == 1 && joinOrConfirmed && s.routes[gateway] != nil && time.Since(s.answered[string(p.Data)]) > 200*time.Millisecond {
			s.answered[string(p.Data)] = time.Now()
			p.Tmst += ReceiveDelay
			txpk, _ := json.Marshal(map[string]any{"txpk": p})
			s.send(append([]byte{2, 7, 7, 3}, txpk...), s.routes[gateway])
		}
	}
	return nil
}
