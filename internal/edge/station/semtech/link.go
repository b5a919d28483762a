package semtech

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// Once an answer is overdue, every address of the server gets an empty datagram so often, and so many times for each real one.
	rivalEvery, rivalRounds = 250 * time.Millisecond, 4
	// While an answer has been owed for lookUpAfter, the name is looked up again after each lookUpEvery.
	lookUpAfter, lookUpEvery = 2 * time.Second, 10 * time.Second
	// A NAT may hold on to a dead path for as long as its port is in use. So a datagram goes from a new port if an answer has been owed for so long.
	newPortAfter = 20 * time.Second
	// answersBytes of buffer hold the answers to a wide window. Each that is lost has its frames sent twice.
	answersBytes = 2 << 20
	// probeToken is that of the empty datagrams which only ask for a sign of life.
	probeToken = 0
	// ProbeGateway is a locally administered EUI, "REWEAVE", for probes after which no real gateway must seem to be up.
	ProbeGateway = 0x02_52_45_57_45_41_56_45
)

func probe(gateway uint64) Datagram {
	return Datagram{Version, probeToken, PushData, gateway, PushJSON(nil, "")}
}

// NextToken returns the token to use after another.
func NextToken(last uint16) uint16 { return max(last+1, probeToken+1) }

// Listener is told what happens on a Link. Its functions may be called at the same time.
type Listener struct {
	// Receive gets each datagram from the server. The JSON is only lent.
	Receive func(Datagram)
	// Moved, if set, returns what to send again because it went to an address that does not answer, or to none.
	Moved func() []Datagram
}

// Link is the way to a network server. It outlives outages, failures of DNS and changes of either end's address.
//
// Its socket is not connected, so each datagram goes from the address that the gateway has then. Nothing
// is closed for being idle, since the server sends downlinks to the port of the last PULL_DATA, however old.
type Link struct {
	Listener
	lookUp  LookUp
	log     *slog.Logger
	running sync.WaitGroup

	mu             sync.Mutex
	closed         bool
	socket, former *net.UDPConn // the second is still read
	openedAt       time.Time
	server         addresses
	trips          roundTrips
	askedAt        time.Time
	gateways       []uint64 // in whose names other addresses are tried
	onlyProbed     bool     // in those
	roundsLeft     int      // of that
}

// Dial opens a link that lasts until ctx ends.
func Dial(ctx context.Context, lookUp LookUp, log *slog.Logger, listener Listener) *Link {
	l := &Link{Listener: listener, lookUp: lookUp, log: log, server: addresses{rivals: map[netip.AddrPort]int{}}}
	firstTry, stop := context.WithTimeout(ctx, lookUpAfter)
	defer stop()
	if named, err := lookUp(firstTry); err == nil { // so that the first Send has an address; followName reports failure
		l.server.learn(named)
	}
	l.running.Go(func() { l.followName(ctx) })
	l.running.Go(func() {
		defer l.close()
		for pause(ctx, l.untilRivals()) {
			l.tryRivals(time.Now())
		}
	})
	return l
}

// pause reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// followName looks the server up while it has no address, or does not answer what is sent. A failure changes nothing.
func (l *Link) followName(ctx context.Context) {
	var lookedAt time.Time
	for warned := false; pause(ctx, lookUpAfter); {
		l.mu.Lock()
		due := !l.server.current.IsValid() || l.server.silence(time.Now()) >= lookUpAfter && l.askedAt.Sub(lookedAt) >= lookUpEvery
		l.mu.Unlock()
		if !due {
			continue
		}
		lookedAt = time.Now()
		named, err := l.lookUp(ctx)
		if err != nil && !warned && ctx.Err() == nil {
			l.log.Warn("cannot reach the network server; still trying", "error", err)
		}
		warned = err != nil
		l.mu.Lock()
		moved := err == nil && l.server.learn(named)
		l.mu.Unlock()
		if moved {
			l.sendAgain()
		}
	}
}

// untilRivals is long while the server has one address, since a shared agent has thousands of links.
func (l *Link) untilRivals() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.server.others()) == 0 {
		return lookUpAfter
	}
	return rivalEvery
}

// tryRivals sends no frame, since two addresses may well be one server's.
func (l *Link) tryRivals(now time.Time) {
	overdueAfter := l.Patience(rivalEvery)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.roundsLeft == 0 || l.server.silence(now) < overdueAfter {
		return
	}
	if others := l.server.others(); len(others) > 0 {
		l.roundsLeft--
		for _, gateway := range l.gateways {
			write(l.socket, probe(gateway), l.server.current)
			for _, address := range others {
				write(l.socket, probe(gateway), address)
			}
		}
	}
}

func (l *Link) sendAgain() {
	if l.Moved != nil {
		for _, d := range l.Moved() {
			l.Send(d)
		}
	}
}

// Send sends a datagram, or loses it as the network might.
func (l *Link) Send(d Datagram) { l.send(d, time.Now()) }

// Probe asks for a sign of life in a gateway's name. The answer has a token that NextToken never gives.
func (l *Link) Probe(gateway uint64) { l.Send(probe(gateway)) }

// send writes without mu, which would keep a busy link's answers from being read.
func (l *Link) send(d Datagram, now time.Time) {
	socket, to := l.prepare(d, now)
	write(socket, d, to)
}

// prepare notes a datagram, and says where it goes.
func (l *Link) prepare(d Datagram, now time.Time) (*net.UDPConn, netip.AddrPort) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, netip.AddrPort{}
	}
	if d.Kind != TxAck { // which gets no answer
		if l.socket == nil || min(l.server.silence(now), now.Sub(l.openedAt)) >= newPortAfter {
			l.open(now)
		}
		l.noteGateway(d)
		l.askedAt, l.roundsLeft = now, rivalRounds
		l.server.asked(now)
		l.trips.sent(d.Token, now)
	}
	return l.socket, l.server.current
}

// noteGateway keeps the last real datagram's gateway, or until there is one the probes', since a server may answer only those that it knows. It needs mu.
func (l *Link) noteGateway(d Datagram) {
	const mostProbed = 32
	switch {
	case d.Token != probeToken:
		l.gateways, l.onlyProbed = append(l.gateways[:0], d.Gateway), false
	case (l.onlyProbed || len(l.gateways) == 0) && !slices.Contains(l.gateways, d.Gateway):
		l.gateways, l.onlyProbed = append(l.gateways[max(0, len(l.gateways)+1-mostProbed):], d.Gateway), true
	}
}

func write(socket *net.UDPConn, d Datagram, to netip.AddrPort) {
	if socket != nil && to.IsValid() {
		_, _ = socket.WriteToUDPAddrPort(d.Bytes(), to) // a failure is one more way of getting no answer
	}
}

// open needs mu.
func (l *Link) open(now time.Time) {
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return // the next datagram tries again, and the caller reports the silence
	}
	_ = socket.SetReadBuffer(answersBytes) // the system may give less
	if l.former != nil {
		l.former.Close()
	}
	l.socket, l.former, l.openedAt = socket, l.socket, now
	l.running.Go(func() {
		for buf := make([]byte, MaxDatagram); ; {
			n, from, err := socket.ReadFromUDPAddrPort(buf)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if d, bad := Parse(buf[:max(n, 0)]); err == nil && bad == nil {
				l.take(d, unmapped(from))
			}
		}
	})
}

// take drops whatever is not from the server, since the gateway would transmit it.
func (l *Link) take(d Datagram, from netip.AddrPort) {
	l.mu.Lock()
	known := l.server.has(from)
	moved := known && l.server.answered(from)
	if moved {
		l.trips = roundTrips{}
	} else if from == l.server.current && d.Kind != PullResp {
		l.trips.answered(d.Token, time.Now())
	}
	l.mu.Unlock()
	if known {
		l.Receive(d)
	}
	if moved {
		l.sendAgain()
	}
}

// Patience returns how long to wait for an answer: a given time, or longer if the server has been slow.
func (l *Link) Patience(least time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(least, 2*l.trips.usual)
}

func (l *Link) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	for _, socket := range []*net.UDPConn{l.socket, l.former} {
		if socket != nil {
			socket.Close()
		}
	}
}

// Wait returns once the link's context has ended and its sockets are closed.
func (l *Link) Wait() { l.running.Wait() }
