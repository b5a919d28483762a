package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

const (
	// A gateway that has sent nothing for idleAfter is disconnected, so that the server shows it as down.
	idleAfter  = 5 * time.Minute
	dialWithin = 20 * time.Second
	// The waits between dials double from leastRest to mostRest.
	leastRest, mostRest = 500 * time.Millisecond, 10 * time.Second
	inboxDatagrams      = 64
)

var errIdle = errors.New("the gateway is silent, or has left the list")

type datagram struct {
	semtech.Datagram
	from netip.AddrPort
	came time.Time
}

// gateway is what outlasts one gateway's connections. Only its own goroutine uses the last two fields.
type gateway struct {
	*bridge
	eui     frame.EUI64
	inbox   chan datagram
	heardAt atomic.Pointer[time.Time]

	counter counter
	puller  datagram // the last PULL_DATA, whose source gets the downlinks
}

func newGateway(b *bridge, eui frame.EUI64) *gateway {
	g := &gateway{bridge: b, eui: eui, inbox: make(chan datagram, inboxDatagrams), counter: newCounter()}
	g.heardAt.Store(new(time.Now()))
	return g
}

func (g *gateway) isWanted() bool {
	_, listed := (*g.list.Load())[g.eui]
	return listed && time.Since(*g.heardAt.Load()) < idleAfter
}

// run keeps the gateway connected for as long as it sends.
func (g *gateway) run(ctx context.Context) {
	for rest := leastRest; g.isWanted(); rest = min(2*rest, mostRest) {
		began := time.Now()
		s, err := g.dial(ctx)
		if err == nil {
			g.connected.Add(1)
			err = s.run(ctx)
			g.connected.Add(-1)
			if time.Since(began) > mostRest {
				rest = leastRest
			}
		}
		if ctx.Err() != nil || errors.Is(err, errIdle) {
			return
		}
		g.dialNote.Do(func() {
			g.Log.Warn("a gateway has no connection to the network server; trying again", "gateway", g.eui, "error", err)
		})
		if !pause(ctx, rest/2+rand.N(rest/2)) {
			return
		}
	}
}

func (g *gateway) dial(ctx context.Context) (*session, error) {
	select {
	case g.dials <- struct{}{}:
		defer func() { <-g.dials }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	credential, err := g.Credential(g.eui)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialWithin)
	defer cancel()
	conn, plan, err := g.Server.Dial(ctx, g.eui, credential)
	if err != nil {
		return nil, err
	}
	return newSession(g, conn, plan), nil
}
