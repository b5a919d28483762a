package consensus

import (
	"time"

	"fernmoor.example/reweave/internal/core/timing"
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

// tickChoked counts while a majority could do better, and the queue has grown nearly as fast as time has passed.
// A leader whose link is only a little too thin hands over by itself, and its load would fill the next one's too.
func (c *Core) tickChoked() {
	trip, leader := c.opts.RoundTrip, c.lastLeader
	if trip == nil || leader == 0 || leader == c.opts.ID || trip(leader) < timing.Fresh && !c.starved(leader) {
		c.choke = choke{clearAt: c.now}
		return
	}
	quick := func(id NodeID) bool {
		return id == c.opts.ID || !c.env.Lost(id) && trip(id) < timing.Fresh && !c.starved(id)
	}
	passed := time.Duration(c.now-c.choke.clearAt) * TickInterval
	if c.choke.lasted++; trip(leader) < max(timing.Patience, passed*3/4) && !c.starved(leader) || !c.members.Majority(quick) {
		c.choke.lasted = 0
	}
}

// leaderIsChoked waits out the long round trips that follow a pause of this process.
// A starved leader has been late for a second already. So the follower that should lead gives it just the time for a handover that works.
func (c *Core) leaderIsChoked() bool {
	return c.leader != 0 && c.choke.lasted >= second || c.leaderIsStarved() && c.choke.lasted >= handoverTimeout && c.preferred == c.opts.ID
}

func (c *Core) leaderIsStarved() bool {
	return c.leader != 0 && c.choke.lasted > 0 && c.starved(c.leader)
}

func (c *Core) starved(id NodeID) bool { return c.opts.Starved != nil && c.opts.Starved(id) }
