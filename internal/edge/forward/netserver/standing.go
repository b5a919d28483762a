package netserver

import (
	"context"
	"time"

	"fernmoor.example/reweave/api"
)

// A server drops a meter's late frames once it has had the next, which an agent would give it directly. So the forwarder tells
// the agents, through the nodes, while it has late frames. They then hand it those meters' next frames too, and it sends all in order.

const (
	// A reading that has waited for so long since it was heard makes the forwarder behind.
	behindAfter = 2 * time.Second
	// It stays so for behindLinger after the last, since more may be on their way from the stations.
	behindLinger = 2 * time.Second
)

// announce keeps telling how the forwarder stands, until ctx ends.
func (s *Server) announce(ctx context.Context, tell func(api.Forwarding)) {
	defer tell(api.Forwarding_FORWARDING_NONE)
	var behindAt time.Time
	for ticks := time.Tick(probeEvery); ctx.Err() == nil; <-ticks {
		s.pusher.Probe()
		now := time.Now()
		s.mu.Lock()
		silent, caughtUp := s.watch.isSilent(now), s.gatherer.isCaughtUp()
		s.mu.Unlock()
		if silent || !caughtUp || s.hasLate(now) {
			behindAt = now
		}
		switch {
		case silent:
			tell(api.Forwarding_FORWARDING_WAITING)
		case now.Sub(behindAt) < behindLinger:
			tell(api.Forwarding_FORWARDING_BEHIND)
		default:
			tell(api.Forwarding_FORWARDING_CURRENT)
		}
	}
}

func (t *gatherer) isCaughtUp() bool {
	for _, caughtUp := range t.caughtUp {
		if !caughtUp {
			return false
		}
	}
	return true
}

// hasLate leaves out the readings of gateways that the server ignores, for which no meter is to wait.
func (s *Server) hasLate(now time.Time) bool {
	s.fates.Lock()
	defer s.fates.Unlock()
	for _, last := range s.lines {
		for d := last; d != nil; d = d.ahead {
			if now.Sub(time.UnixMilli(d.item.Reading.TimeUnixMs)) > behindAfter {
				return true
			}
		}
	}
	return false
}
