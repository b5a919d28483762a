package consensus

import (
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A leader behind a full queue is never silent, however old its messages are, and its peers' news of that waits in the
// same queue. So its followers give it up. Each still takes all that it sends, and follows it again with every message:
// one that only catches up over a thin link loses nothing, since an election needs a majority that sees the same.

// They do the same with a leader on a starved node. That has begun to hand over, but each step of it takes a turn, and its turns are rare.

// choke is what a follower has seen of its last leader's round trips.
type choke struct {
	clearAt ticks // the last time that they were short
	lasted  ticks
}

// tickChoked counts while the others could elect a better leader, and the queue has grown nearly as fast as time has passed.
// A follower with no leader serves no consumers, so it must not give one up for an election that cannot be won.
// A leader whose link is only a little too thin hands over by itself, and its load would fill the next one's too.
func (s *steward) tickChoked() {
	c := s.core
	trip, leader := c.opts.RoundTrip, c.lastLeader
	if trip == nil || leader == 0 || leader == c.opts.ID || trip(leader) < timing.Fresh && !s.starved(leader) {
		s.choke = choke{clearAt: c.now}
		return
	}
	quick := func(id NodeID) (quorum.Trust, bool) {
		trust, _ := c.rollCall.reachable(id)
		return trust, id == c.opts.ID || !c.env.Lost(id) && trip(id) < timing.Fresh && !s.starved(id)
	}
	passed := time.Duration(c.now-s.choke.clearAt) * TickInterval
	if s.choke.lasted++; trip(leader) < max(timing.Patience, passed*3/4) && !s.starved(leader) || !c.members.Elects(quick) {
		s.choke.lasted = 0
	}
}

// leaderIsChoked waits out the long round trips that follow a pause of this process.
// A starved leader has been late for a second already. So the follower that should lead gives it just the time for a handover that works.
func (s *steward) leaderIsChoked() bool {
	c := s.core
	return c.leader != 0 && s.choke.lasted >= second || s.leaderIsStarved() && s.choke.lasted >= handoverTimeout && c.preferred == c.opts.ID
}

func (s *steward) leaderIsStarved() bool {
	return s.core.leader != 0 && s.choke.lasted > 0 && s.starved(s.core.leader)
}

func (s *steward) starved(id NodeID) bool {
	return s.core.opts.Starved != nil && s.core.opts.Starved(id)
}
