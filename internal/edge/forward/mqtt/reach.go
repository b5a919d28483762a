package mqtt

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sync/semaphore"

	"fernmoor.example/reweave/internal/edge/forward"
)

// allLogins is the weight of a login that must have no other beside it.
const allLogins = math.MaxInt32

// logins keeps a look at the broker from ending the forwarder's own connections. A broker may take the user's
// name for the client id, or have no room, and only a forwarder that has two connections at once knows better.
type logins struct {
	underWay *semaphore.Weighted
	sessions atomic.Int32 // the forwarder's own that are open
	roomy    atomic.Bool  // it has all the connections that it wants, and more than one
	failed   atomic.Bool  // the last login did
}

// SoleLogin reports whether another process must keep from logging in. It may once the forwarder has nothing to lose.
func (b *Broker) SoleLogin() bool {
	return !b.logins.roomy.Load() && (b.logins.sessions.Load() > 0 || !b.logins.failed.Load())
}

// Reach sees whether the broker takes a login. If that could end one of this forwarder's own, a connection must do.
func (b *Broker) Reach(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, forward.ReachWithin)
	defer cancel()
	if err := b.logins.underWay.Acquire(ctx, allLogins); err != nil {
		return fmt.Errorf("the broker at %s does not answer a login: %w", b.address, err)
	}
	if b.logins.sessions.Load() > 0 && !b.logins.roomy.Load() {
		b.logins.underWay.Release(allLogins)
		return b.Knock(ctx)
	}
	defer b.logins.underWay.Release(allLogins)
	s, err := b.logIn(ctx, randomClientID(), func(*packets.Publish) {})
	if b.logins.failed.Store(err != nil); err == nil {
		s.close()
	}
	return err
}

// Knock sees whether the broker takes a connection.
func (b *Broker) Knock(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, forward.ReachWithin)
	defer cancel()
	socket, err := b.dial(ctx)
	if err == nil {
		socket.Close()
	}
	return err
}

// open begins one of the forwarder's own sessions.
func (b *Broker) open(ctx context.Context, clientID string, received func(*packets.Publish)) (*session, error) {
	if err := b.logins.underWay.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.logins.underWay.Release(1)
	s, err := b.logIn(ctx, clientID, received)
	if b.logins.failed.Store(err != nil); err == nil {
		b.logins.sessions.Add(1)
		context.AfterFunc(s.alive, func() { b.logins.sessions.Add(-1) })
	}
	return s, err
}
