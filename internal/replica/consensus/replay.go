package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A replica that has just started, or has been away, may have a large machine to load and minutes of entries to apply.
// Its group needs only its log: to elect a leader after a power cut, or to commit beside a second failure. So it
// votes and stores at once, and applies when its host calls Replay. It does not campaign until it is done,
// unless a voter that is done cannot win without its log. It then leads just long enough to pass that on.

// How many committed entries a replica applies as they come: one that has yet to be trusted, and any other.
// The second is what makes it no longer Current, so that a busy follower stays in step with its leader.
const fewAtStart, fewInService = 16, farBehind

// passOnAfter is how long such a voter waits for this replica's replay, which may end sooner than two elections would.
const passOnAfter = second / 2

// Urgency says how much a group needs this replica to finish loading and replaying.
type Urgency int32

const (
	// NoReplay means that Replay would do nothing just now.
	NoReplay Urgency = iota
	// Unneeded replicas have a leader.
	Unneeded
	// Needed ones have none.
	Needed
	// NeededSooner ones are also second in their placement. So after a power cut the
	// nodes begin with different groups, and each group waits for only one replay.
	NeededSooner
	// Awaited ones are meant to lead, or have a log that another voter cannot win against.
	Awaited
)

// noteBacklog begins or ends a replay.
func (a *applier) noteBacklog() {
	c := a.core
	few := uint64(fewInService)
	if c.trust != quorum.Trusted {
		few = fewAtStart
	}
	switch far := max(c.commit, c.leaderCommit) > c.applied.Index+few; {
	case c.gap != nil, c.applied.Index >= c.commit && !a.loading:
		a.replaying = false
	case a.loading, far && c.role != raft.StateLeader:
		a.replaying, a.deferring = true, true
	}
}

// Loaded says that the machine has reached the point that New was given. See Options.Loading.
func (c *Core) Loaded() {
	c.applier.loading = false
	c.applier.noteBacklog()
}

// replaysFirst says whether a campaign must wait.
func (a *applier) replaysFirst() bool {
	c := a.core
	if c.gap != nil {
		return !c.skipper.couldPassOn()
	}
	return a.replaying && (!c.outranks() || a.awaitedFor < passOnAfter && (a.loading || !c.env.Backlogged()))
}

func (a *applier) tickReplay() {
	if a.awaitedFor++; !a.core.outranks() {
		a.awaitedFor = 0
	}
}

// Urgency says whether to load the machine or call Replay, and for which group first.
func (c *Core) Urgency() Urgency {
	const meeting = 2 // ticks in which the node starts its other groups, and they hear of their leaders
	if c.applier.loading && !c.halted && c.now < c.startedAt+meeting || !c.applier.loading && (!c.applier.replaying || c.halted || c.receiving || c.env.Backlogged()) {
		return NoReplay
	}
	switch rank := slices.Index(c.placement().Nodes, c.opts.ID); {
	case c.leader != 0 && c.leader != c.opts.ID:
		return Unneeded
	case c.preferred == c.opts.ID || c.preferred == 0 && rank == 0 || c.outranks() || c.leader != 0:
		return Awaited
	case rank <= 1:
		return NeededSooner
	}
	return Needed
}

// Replay applies about a message's worth of entries.
func (c *Core) Replay() {
	if c.halted || c.applier.loading {
		return
	}
	c.Flush()
	c.applier.apportioned = len(c.applier.unapplied)
	c.applier.applyWhatFits()
	c.applier.apportioned = 0
	c.Flush()
}
