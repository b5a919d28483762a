package consensus

import (
	"fernmoor.example/reweave/internal/core/quorum"
	"fernmoor.example/reweave/internal/core/timing"
)

// A slow disk that a majority can do without costs nothing. Once it is needed,
// every vote and commit waits for it, so the rules here spend as few of its syncs
// as they can. They change only when things are tried, never what is allowed.

const (
	// slowFor is how long a disk that lagged counts as slow.
	slowFor = 3 * second
	// forbearFor is how long a leader puts off work that can wait, once it needs a
	// slow disk. By then the reports from before the trouble have their verdicts.
	forbearFor = ticks(timing.Forbear / TickInterval)
)

// Slow says whether the node's disk is slow. A group with nothing to write cannot tell.
func (c *Core) Slow(on bool) { c.slow = on }

// lagging says whether a write has been waiting for this replica's disk for a while.
func (c *Core) lagging() bool {
	return len(c.unsynced) > 0 && c.now-c.unsynced[0].since >= laggingAfter
}

// stalled says whether the disk has stopped or is being spared, rather than merely being slow.
func (c *Core) stalled() bool {
	return c.standsAside() || len(c.unsynced) > 0 && c.now-max(c.unsynced[0].since, c.syncedAt) > stalledAfter
}

// reachable gives the trust of each replica that could vote if its disk let it.
func (c *Core) reachable(id NodeID) (quorum.Trust, bool) {
	if id == c.opts.ID {
		return quorum.Weight(c.trust, c.intactBesideVoters()), true
	}
	p := c.peer(id)
	return quorum.Weight(p.trust, p.intact), !p.gone && c.now-p.heard < electionAfter
}

// present is reachable, with a disk that takes writes.
func (c *Core) present(id NodeID) (quorum.Trust, bool) {
	trust, ok := c.reachable(id)
	if id == c.opts.ID {
		return trust, !c.stalled()
	}
	return trust, ok && c.peer(id).flags&flagStalled == 0
}

func (c *Core) here(id NodeID) bool { _, ok := c.present(id); return ok }

// prompt is present, with no write held up just now.
func (c *Core) prompt(id NodeID) (quorum.Trust, bool) {
	trust, ok := c.present(id)
	if id == c.opts.ID {
		return trust, !c.lagging()
	}
	return trust, ok && c.peer(id).flags&flagLagging == 0
}

// brisk is present, with a disk that has not been slow lately.
func (c *Core) brisk(id NodeID) (quorum.Trust, bool) {
	trust, ok := c.present(id)
	lagged := c.laggedAt
	if id != c.opts.ID {
		lagged = c.peer(id).lagged
	}
	return trust, ok && c.now-lagged >= slowFor
}

// ballotAwaitsDisk says whether this term's election may yet be won by a vote that
// is being synced. A new round would cancel it, and then need the same disk.
func (c *Core) ballotAwaitsDisk() bool {
	return c.Term != c.ledTerm && !c.members.Elects(c.prompt) && c.members.Elects(c.reachable)
}

// forbearing says whether this leader should for now start no handover and no
// demotion, since each would take several syncs of a slow disk.
func (c *Core) forbearing() bool {
	return !c.members.Elects(c.brisk) && c.now-max(c.ledSince, c.briskAt) < forbearFor
}
