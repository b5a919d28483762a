package routing

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

// A node passes its clients' calls on under its own credential, so no other node can refuse a revoked one.
// But a node that was stopped, paused or cut off has an old topology. It therefore has nothing
// committed for a client, and answers none with what its peers have sent, until it has their topology.

const (
	// newsWithin is how old a node's word from its peers may be when a call comes. A sound link gives such word at once.
	newsWithin = 500 * time.Millisecond
	// beaconWithin is ample for the first one on a new link.
	beaconWithin = 10 * timing.Watch
	lookEvery    = 5 * time.Millisecond
)

// caller is the client for whom a context's commands are executed.
type caller struct {
	cameAt time.Duration
	check  func() error
}

type callerKey struct{}

// OnBehalf marks a client's call that has just come. check says why this node's topology bars that client, if it does.
func (r *Router) OnBehalf(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, callerKey{}, caller{r.cfg.Process.Now(), check})
}

// vet returns once the client of a context, if it has one, is known to have been valid when its call came.
// A group's sole voter has nobody to ask.
func (r *Router) vet(ctx context.Context, group int) error {
	c, ok := ctx.Value(callerKey{}).(caller)
	if !ok {
		return nil
	}
	informed := func() bool {
		return r.compared(func(peer uint32) bool { return r.answeredFor(c, peer) }) == current || r.cfg.SoleVoter(group)
	}
	if err := r.await(ctx, informed, errNoLeader(group)); err != nil {
		return err
	}
	return c.check()
}

// answeredFor reports whether a peer has answered a probe that is recent enough for a call.
func (r *Router) answeredFor(c caller, peer uint32) bool {
	return r.mesh.Echoed(peer) <= r.cfg.Process.Now()-c.cameAt+newsWithin
}

// clearance returns what says whether a context's command may go to some leader now, or nil if it is for no client.
// The peer whose word let it pass vet may have been away too, and a command can wait for its leader until both are back.
func (r *Router) clearance(ctx context.Context) func(leader uint32) bool {
	c, ok := ctx.Value(callerKey{}).(caller)
	if !ok {
		return nil
	}
	return func(leader uint32) bool {
		s := r.compared(func(peer uint32) bool { return peer == leader && r.answeredFor(c, peer) })
		return (s == current || leader == r.self && s != behind) && c.check() == nil
	}
}

// CatchUp returns once this node has the topology of the peers that it hears. One that hears none goes by its own,
// and so does one whose peers send no beacons, or else a stuck peer would shut its operator out.
func (r *Router) CatchUp(ctx context.Context) error {
	return r.await(ctx, func() bool {
		s := r.compared(func(uint32) bool { return true })
		return s == alone || s == current
	}, errBehind)
}

var errBehind = status.Error(codes.Unavailable, "this node has yet to learn which credentials were revoked while it was away: try again")

func (r *Router) await(ctx context.Context, done func() bool, late error) error {
	for deadline := r.cfg.Process.Now() + timing.Execute; !done(); {
		if r.cfg.Process.Now() > deadline {
			return late
		}
		if !loop.Sleep(ctx, r.cfg.Process, lookEvery) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}

// standing is how a node's topology compares with its peers'.
type standing int

const (
	alone   standing = iota // it hears none
	untold                  // by those that it hears
	current                 // by the word of some peer that counts
	behind
)

// greeting is when a link was first found to lack a beacon.
type greeting struct {
	epoch uint32
	since time.Duration
}

// compared goes only by beacons that came since the last break of their links, as an earlier one may be of any age.
func (r *Router) compared(counts func(peer uint32) bool) standing {
	v := r.View
	v.mu.Lock()
	defer v.mu.Unlock()
	top, s := v.topology(), alone
	for _, n := range top.Nodes {
		switch beacon, epoch := v.beacons[n.Id], v.mesh.Epoch(n.Id); {
		case !v.mesh.Alive(n.Id):
		case beacon.GetTopologyVersion() > top.Version:
			return behind
		case beacon == nil || v.heardIn[n.Id] != epoch:
			now := r.cfg.Process.Now()
			if g, known := v.awaited[n.Id]; !known || g.epoch != epoch {
				v.awaited[n.Id] = greeting{epoch, now}
			}
			if now-v.awaited[n.Id].since < beaconWithin {
				s = max(s, untold)
			}
		case counts(n.Id):
			s = current
		}
	}
	return s
}
