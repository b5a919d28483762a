package consensus

import "go.etcd.io/raft/v3"

// A replica that has just started, or has been away, may have minutes of entries to apply. Its group
// needs only its log: to elect a leader after a power cut, or to commit beside a second failure. So it
// votes and stores at once, and applies when its host calls Replay. It does not campaign until it is done.

// How many committed entries a replica applies as they come: one that has yet to be trusted, and any other.
// The second is what makes it no longer Current, so that a busy follower stays in step with its leader.
const fewAtStart, fewInService = 16, farBehind

// Urgency says how much a group needs this replica to finish its replay.
type Urgency int32

const (
	// NoReplay means that Replay would do nothing just now.
	NoReplay Urgency = iota
	// Unneeded replicas have a leader.
	Unneeded
	// Needed ones have none.
	Needed
	// Awaited ones are meant to lead, or have a log that another voter cannot win against.
	Awaited
)

// noteBacklog begins or ends a replay.
func (c *Core) noteBacklog() {
	few := uint64(fewInService)
	if c.trust != Trusted {
		few = fewAtStart
	}
	switch far := max(c.commit, c.leaderCommit) > c.applied.Index+few; {
	case c.role == raft.StateLeader, c.gap != nil, c.applied.Index >= c.commit:
		c.replaying = false
	case far:
		c.replaying, c.deferring = true, true
	}
}

// replaysFirst says whether a campaign must wait. If the disk holds up the replay of the only
// log that can win, this replica leads just long enough to pass that log on.
func (c *Core) replaysFirst() bool {
	if c.gap != nil {
		return !c.couldPassOn()
	}
	return c.replaying && (!c.outranks || !c.env.Backlogged())
}

// Urgency says whether to call Replay, and for which group first.
func (c *Core) Urgency() Urgency {
	switch {
	case !c.replaying || c.halted || c.receiving || c.env.Backlogged():
		return NoReplay
	case c.leader != 0:
		return Unneeded
	case c.preferred == c.opts.ID || c.outranks:
		return Awaited
	}
	return Needed
}

// Replay applies about a message's worth of entries.
func (c *Core) Replay() {
	if c.halted {
		return
	}
	c.Flush()
	c.apportioned = len(c.unapplied)
	c.applyWhatFits()
	c.apportioned = 0
	c.Flush()
}
