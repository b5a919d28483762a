package consensus

import "fernmoor.example/reweave/internal/cluster/quorum"

// rollCall judges the members by what they have lately said.
type rollCall struct{ core *Core }

// reachable gives the trust of each replica that could vote if its disk let it.
func (r *rollCall) reachable(id NodeID) (quorum.Trust, bool) {
	c := r.core
	if id == c.opts.ID {
		return quorum.Weight(c.trust, c.intactBesideVoters()), true
	}
	p := c.peer(id)
	return quorum.Weight(p.trust, p.intact), !p.gone && c.now-p.heard < electionAfter
}

// present is reachable, with a disk that takes writes.
func (r *rollCall) present(id NodeID) (quorum.Trust, bool) {
	c := r.core
	trust, ok := r.reachable(id)
	if id == c.opts.ID {
		return trust, !c.disk.stalled()
	}
	return trust, ok && c.peer(id).flags&flagStalled == 0
}

func (r *rollCall) here(id NodeID) bool { _, ok := r.present(id); return ok }

// prompt is present, with no write held up just now.
func (r *rollCall) prompt(id NodeID) (quorum.Trust, bool) {
	c := r.core
	trust, ok := r.present(id)
	if id == c.opts.ID {
		return trust, !c.disk.lagging()
	}
	return trust, ok && c.peer(id).flags&flagLagging == 0
}

// brisk is present, with a disk that has not been slow lately.
func (r *rollCall) brisk(id NodeID) (quorum.Trust, bool) {
	c := r.core
	trust, ok := r.present(id)
	lagged := c.laggedAt
	if id != c.opts.ID {
		lagged = c.peer(id).lagged
	}
	return trust, ok && c.now-lagged >= slowFor
}

// hasLog is false only for a peer that has just said that its log is empty.
func (r *rollCall) hasLog(id NodeID) bool {
	c := r.core
	return id == c.opts.ID || c.now-c.peer(id).greeted >= second || c.peer(id).last.Index > 0
}

// missed says whether to give up on a node that this group last heard at since. The group's own ticks
// must agree with the node's verdict, since they leave out the time for which this process was held up.
func (r *rollCall) missed(node NodeID, since, timeout ticks) bool {
	silence := r.core.now - since
	return silence >= timeout && (silence >= patientFor || r.core.env.Lost(node))
}

func (r *rollCall) answering(id NodeID) bool {
	c := r.core
	since, timeout := max(c.peer(id).answered, c.ledSince), abdicateAfter
	if since-c.quickAt >= second { // commits were slow already: one lost packet takes longer than the timeout, and so would an election
		timeout = patientFor
	}
	return id == c.opts.ID || !r.missed(id, since, timeout) && !c.skipper.outOfReach(id)
}

// deserted says that a majority of five has fallen silent together. They could elect another leader,
// but if this one has only gone deaf, its heartbeats keep them from it.
func (r *rollCall) deserted() bool {
	c := r.core
	return !c.members.Small() && c.members.Majority(func(id NodeID) bool {
		since := max(c.peer(id).answered, c.ledSince)
		return id != c.opts.ID && since-c.quickAt < second && c.now-since < abdicateAfter && r.missed(id, since, desertedAfter)
	})
}

// confirming is answering with no allowance for slow commits or late nodes. The others may have elected
// another by now, so a leader that still waits for them must not keep its consumers waiting too.
func (r *rollCall) confirming(id NodeID) bool {
	c := r.core
	return id == c.opts.ID || c.now-max(c.peer(id).answered, c.ledSince) < abdicateAfter
}

// working says whether a member follows this leader just now, with a disk that takes writes.
func (r *rollCall) working(id NodeID) bool {
	c := r.core
	if id == c.opts.ID {
		return !c.disk.stalled()
	}
	p := c.peer(id)
	return !p.gone && p.worked >= c.ledSince && p.worked == p.answered && c.now-p.worked < leaseFor
}

// dead says whether a member should leave its vote to another.
func (r *rollCall) dead(id NodeID) bool {
	c := r.core
	if id == c.opts.ID {
		return false
	}
	p := c.peer(id)
	return !p.gone && c.now-max(p.heard, c.ledSince) >= demoteSilent || c.now-max(p.worked, c.ledSince) >= demoteAfter
}

// current says whether a member is Trusted, whole, working, and holds what was committed lag ago.
func (r *rollCall) current(id NodeID, lag ticks) bool {
	c := r.core
	if trust, _ := r.present(id); trust != quorum.Trusted || !r.working(id) || id != c.opts.ID && c.peer(id).gapped {
		return false
	}
	then := c.commits[max(c.now-lag, c.ledSince+1)%ticks(len(c.commits))]
	if c.now == c.ledSince {
		then = c.commit
	}
	return id == c.opts.ID || c.progress(id).Match >= then
}

// usable says whether another voter could take over at once.
func (r *rollCall) usable(id NodeID) bool {
	c := r.core
	return id != c.opts.ID && c.members.Votes(id) && r.current(id, 2) && c.peer(id).flags&flagShedding == 0
}
