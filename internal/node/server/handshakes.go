package server

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/fitness"
)

const (
	// A station's handshake costs as much as a hundred reports. Unpaced, the stations of a node that falters all
	// dial again, take the CPU from replication, time out and dial once more. So each holds a core's turn across
	// a sleep of handshakeTakes. On a busy node, waking from it waits for the other work, so the pace falls by itself.
	handshakeTakes = 500 * time.Microsecond
	// Stations that were turned away come back bookedApart for each core, which leaves most of it to other work.
	bookedApart = 4 * handshakeTakes
	// After stationWaits a station has turned to another node.
	stationWaits = time.Second
	// helloComes is ample for a caller to say who it is, which takes no round trip.
	helloComes = 100 * time.Millisecond
	// A node that takes no stations still tells so many a second where the other nodes are, and whom not to trust.
	toldWhileShut = 100
)

var errNoRoom = errors.New("this node has no room for a station's handshake now")

// lobby has the connections whose handshakes are under way. However many stations dial, none keeps a peer
// or an operator waiting: a station leaves the entrance as soon as its hello is read, for a place of its own or for good.
type lobby struct {
	// Each of these has a token for each place that is taken.
	entrance, stations, turns chan struct{}
	// Until mustered is closed, the node would only send each station away, and it would dial again.
	mustered <-chan struct{}
	door     func() fitness.Door
	told     *rate.Limiter

	mu     sync.Mutex
	silent list.List // of each *visitor whose hello has yet to come, oldest first
	// bookedUntil is when the stations that were turned away will all have had their turns.
	bookedUntil time.Time
}

// visitor is a connection in the lobby.
type visitor struct {
	conn   net.Conn
	cameAt time.Time
	silent *list.Element
	place  chan struct{} // in which it has a token, if any
}

type visitorKey struct{}

func newLobby(places int, mustered <-chan struct{}, door func() fitness.Door) *lobby {
	return &lobby{
		entrance: make(chan struct{}, places), stations: make(chan struct{}, places), turns: make(chan struct{}, cores),
		mustered: mustered, door: door, told: rate.NewLimiter(toldWhileShut, 2*toldWhileShut),
	}
}

// enter returns once a connection has a place. If none is free, it gets that of one which has not said who it is.
func (l *lobby) enter(conn net.Conn) *visitor {
	for placed := takePlace(l.entrance); !placed; {
		l.dismissSilent()
		select {
		case l.entrance <- struct{}{}:
			placed = true
		case <-time.After(helloComes / 10):
		}
	}
	v := &visitor{conn: conn, cameAt: time.Now(), place: l.entrance}
	l.mu.Lock()
	defer l.mu.Unlock()
	v.silent = l.silent.PushBack(v)
	return v
}

func takePlace(places chan struct{}) bool {
	select {
	case places <- struct{}{}:
		return true
	default:
		return false
	}
}

func (v *visitor) moveTo(place chan struct{}) {
	if v.place != nil {
		<-v.place
	}
	v.place = place
}

func (l *lobby) dismissSilent() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if oldest := l.silent.Front(); oldest != nil && time.Since(oldest.Value.(*visitor).cameAt) >= helloComes {
		go l.turnAway(l.silent.Remove(oldest).(*visitor))
	}
}

// turnAway fails a visitor's handshake.
func (l *lobby) turnAway(v *visitor) {
	_, _ = v.conn.Write(api.Busy(l.book())) // an empty socket has room for it
	_ = v.conn.Close()                      // ahead of the alert that TLS would add
}

func (l *lobby) heard(v *visitor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silent.Remove(v.silent)
}

// shake makes a visitor's handshake, and frees its place. The connection's config must ask pass.
func (l *lobby) shake(ctx context.Context, v *visitor, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, visitorKey{}, v), handshakeTimeout)
	defer cancel()
	defer v.moveTo(nil)
	defer l.heard(v)
	return conn.HandshakeContext(ctx)
}

// pass wraps a tls.Config's GetConfigForClient, which runs before the key exchange.
func (l *lobby) pass(usual configForClient) configForClient {
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		v := hello.Context().Value(visitorKey{}).(*visitor)
		l.heard(v)
		if !slices.Contains(hello.SupportedProtos, api.StationProtocol) {
			return usual(hello)
		}
		if v.moveTo(nil); takePlace(l.stations) {
			if v.moveTo(l.stations); l.awaitTurn(hello.Context(), v) {
				return usual(hello)
			}
		}
		l.turnAway(v)
		return nil, errNoRoom
	}
}

func (l *lobby) awaitTurn(ctx context.Context, v *visitor) bool {
	ctx, cancel := context.WithTimeout(ctx, stationWaits)
	defer cancel()
	select {
	case <-l.mustered:
	case <-ctx.Done():
		return false
	}
	if l.door() != fitness.Open && !l.told.Allow() {
		return false
	}
	select {
	case l.turns <- struct{}{}:
		defer func() { <-l.turns }()
	case <-ctx.Done():
		return false
	}
	// A station that waits dials other nodes too, and resets this connection once one of them has taken it.
	if _, err := v.conn.Write(nil); err != nil {
		return false
	}
	time.Sleep(handshakeTakes)
	return true
}

// book says how long a station should stay away, so that those which were turned away come back no faster than they can be let in.
func (l *lobby) book() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	wait := max(l.bookedUntil.Sub(now), 0)
	if wait >= api.MostBusy {
		return api.MostBusy/2 + rand.N(api.MostBusy/2)
	}
	l.bookedUntil = now.Add(wait + bookedApart/time.Duration(cap(l.turns)))
	return wait
}
