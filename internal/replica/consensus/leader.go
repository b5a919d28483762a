package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"fernmoor.example/reweave/internal/core/quorum"
	"fernmoor.example/reweave/internal/core/timing"
)

const (
	settleFor = second / 2 // before a leader hands over merely by preference
	// If commits take slowCommit, it waits for the verdicts that its own election held up.
	slowCommit, settleSlowlyFor = 3, ticks((timing.HoldAtMost + timing.CommitWait) / TickInterval)
	handoverTimeout             = 6
	handoverPause               = 2 * second // after one that timed out
)

// reign is the state of one term as leader.
type reign struct {
	ledSince ticks
	briskAt  ticks // when an election could last have been won without a slow disk
	// The last tick at which a commit had waited for slowCommit, and the last at which none had.
	sluggishAt, quickAt ticks
	committedAt         ticks // the last at which the commit index had risen, or had no entry to rise to
	review              bool  // something has changed that govern should see
	changing            bool  // a membership change is proposed and not yet applied
	// commits and ends hold the commit index and the last index at each recent tick.
	commits, ends [second + 1]uint64

	// successor is who leads next, perhaps this replica again. While it is set,
	// proposals are refused, so that those already made can finish.
	successor    NodeID
	handoverEnds ticks
	nextHandover ticks
}

func (c *Core) tickLeader(heartbeat bool) {
	if c.commit == c.log.lastIndex() || c.commit > c.commits[(c.now-1)%ticks(len(c.commits))] {
		c.committedAt = c.now
	}
	c.commits[c.now%ticks(len(c.commits))], c.ends[c.now%ticks(len(c.ends))] = c.commit, c.log.lastIndex()
	if !c.members.Majority(c.answering) || c.deserted() {
		c.explain(majoritySilent)
		c.restartRaft()
		c.helloAll() // followers that can still hear this need not wait
		return
	}
	if c.commitTakes() >= slowCommit {
		c.sluggishAt = c.now
	} else {
		c.quickAt = c.now
	}
	if c.members.Elects(c.brisk) {
		c.briskAt = c.now
	}
	if heartbeat {
		c.orderSkips()
		c.stir().Tick()
	}
	c.review = true
}

func (c *Core) onFollowerReply(from NodeID, m *Message) {
	if m.Kind == AppendReply && m.Log.Index == 0 && m.Term == c.Term {
		// It answers a message of an earlier term. Raft would take it for an empty log, and send a snapshot.
		return
	}
	led := c.role == raft.StateLeader
	if p := c.peer(from); led && m.Term == c.Term {
		p.answered, p.blank = c.now, m.has(flagBlank)
		if m.Kind == HeartbeatReply {
			p.full, p.bridge = m.has(flagFull), m.has(flagBridge)
			c.hearOfThird(from, m)
		}
		if m.Kind == HeartbeatReply || m.has(flagReject) {
			p.termInDoubt = m.Config.Term
		}
		if !m.has(flagStalled) {
			p.worked, p.served = c.now, c.now
		}
		c.noteWhole(from, m)
	}
	c.mute = m.Kind == AppendReply && !m.has(flagReject)
	c.step(from, m)
	c.drain()
	if led && c.role != raft.StateLeader {
		// The newer term is often only that of a failed campaign.
		c.campaignAt = c.now + c.jitter(2)
	}
}

// maybeLead starts the machine leading. It acknowledges nothing on one disk
// unless one is all that the group is meant to have.
func (c *Core) maybeLead() {
	alone := len(c.members.Voters) == 1 && len(c.placement().Nodes) > 1
	if c.role == raft.StateLeader && c.applied.Term == c.Term && c.members.Votes(c.opts.ID) && !alone && c.narrow == nil && c.gap == nil && !c.leading {
		c.assert(c.fencedAt != 0 && c.mark.roster.Told >= c.Term, "a leader is not fenced, or has no roster")
		c.leading, c.review = true, true
		c.env.Lead()
	}
}

func (c *Core) answering(id NodeID) bool {
	since, timeout := max(c.peer(id).answered, c.ledSince), abdicateAfter
	if since-c.quickAt >= second { // commits were slow already: one lost packet takes longer than the timeout, and so would an election
		timeout = patientFor
	}
	return id == c.opts.ID || !c.missed(id, since, timeout) && !c.outOfReach(id)
}

// deserted says that a majority of five has fallen silent together. They could elect another leader,
// but if this one has only gone deaf, its heartbeats keep them from it.
func (c *Core) deserted() bool {
	return !c.members.Small() && c.members.Majority(func(id NodeID) bool {
		since := max(c.peer(id).answered, c.ledSince)
		return id != c.opts.ID && since-c.quickAt < second && c.now-since < abdicateAfter && c.missed(id, since, desertedAfter)
	})
}

// confirming is answering with no allowance for slow commits or late nodes. The others may have elected
// another by now, so a leader that still waits for them must not keep its consumers waiting too.
func (c *Core) confirming(id NodeID) bool {
	return id == c.opts.ID || c.now-max(c.peer(id).answered, c.ledSince) < abdicateAfter
}

// working says whether a member follows this leader just now, with a disk that takes writes.
func (c *Core) working(id NodeID) bool {
	if id == c.opts.ID {
		return !c.stalled()
	}
	p := c.peer(id)
	return !p.gone && p.worked >= c.ledSince && p.worked == p.answered && c.now-p.worked < leaseFor
}

// dead says whether a member should leave its vote to another.
func (c *Core) dead(id NodeID) bool {
	if id == c.opts.ID {
		return false
	}
	p := c.peer(id)
	return !p.gone && c.now-max(p.heard, c.ledSince) >= demoteSilent || c.now-max(p.worked, c.ledSince) >= demoteAfter
}

// current says whether a member is Trusted, whole, working, and holds what was committed lag ago.
func (c *Core) current(id NodeID, lag ticks) bool {
	if trust, _ := c.present(id); trust != quorum.Trusted || !c.working(id) || id != c.opts.ID && c.peer(id).gapped {
		return false
	}
	then := c.commits[max(c.now-lag, c.ledSince+1)%ticks(len(c.commits))]
	if c.now == c.ledSince {
		then = c.commit
	}
	return id == c.opts.ID || c.progress(id).Match >= then
}

func (c *Core) progress(id NodeID) (found tracker.Progress) {
	c.raft.WithProgress(func(member uint64, _ raft.ProgressType, p tracker.Progress) {
		if member == uint64(id) {
			found = p
		}
	})
	return found
}

// govern does the most urgent of the leader's duties.
func (c *Core) govern() {
	c.maybeLead()
	c.drain()
	switch {
	case c.role != raft.StateLeader:
	case c.successor != 0:
		c.handOver()
	case c.mustFence() && !c.servesFirst():
		c.beginHandover(c.opts.ID)
	case c.relief() != 0:
		c.beginHandover(c.relief())
	case c.changing || c.applied.Term != c.Term:
	case c.narrow != nil:
		c.ratify()
	case c.members.Joint():
		if c.backed() >= c.members.id.Index {
			c.change(pb.ConfChangeTransitionAuto)
		}
	case c.gap != nil:
	case c.converge():
	default:
		c.beginHandover(c.betterLeader())
	}
}

// mustFence says whether a member has started since this leader's campaign, and
// a new election could be won now. If nothing commits anyway, it is enough that
// it could be won by one more sync of a stalled disk.
func (c *Core) mustFence() bool {
	restarted := quorum.First(c.members.All, func(id NodeID) bool {
		_, here := c.present(id)
		return id != c.opts.ID && here && c.peer(id).trust == quorum.Suspect && c.peer(id).boot != c.peer(id).fence
	})
	return restarted != 0 && (c.members.Elects(c.present) || !c.members.Majority(c.working) && c.members.Elects(c.reachable))
}

// servesFirst puts that election off until this one's backlog is through, if the group can do without the member meanwhile.
// Among five, two members may return a moment apart, and reports would wait out both elections.
func (c *Core) servesFirst() bool {
	return !c.members.Small() && c.now-c.ledSince < second && c.members.Majority(func(id NodeID) bool {
		trust, here := c.present(id)
		return here && trust == quorum.Trusted
	})
}

// usable says whether another voter could take over at once.
func (c *Core) usable(id NodeID) bool {
	return id != c.opts.ID && c.members.Votes(id) && c.current(id, 2) && c.peer(id).flags&flagShedding == 0
}

func (c *Core) settled() bool {
	led := c.now - c.ledSince
	return led >= settleSlowlyFor || led >= settleFor && c.now-c.sluggishAt >= settleFor
}

// betterLeader returns the voter that should lead in place of this one, if any.
func (c *Core) betterLeader() NodeID {
	wanted := c.view().Wanted()
	leave := c.shedding || c.stalled() || !slices.Contains(wanted, c.opts.ID)
	if !leave && (c.preferred == 0 || c.preferred == c.opts.ID || !c.relieved && !c.settled()) ||
		c.now < c.nextHandover || !c.members.Elects(c.present) || c.forbearing() {
		return 0
	}
	if c.usable(c.preferred) && slices.Contains(wanted, c.preferred) {
		return c.preferred
	}
	if !leave {
		return 0
	}
	if n := len(wanted); n > 0 {
		turn := int(c.opts.Spread % uint32(n))
		if id := quorum.First(slices.Concat(wanted[turn:], wanted[:turn]), c.usable); id != 0 {
			return id
		}
	}
	// That one is leaving. A newcomer gets a moment to answer first, so that this leader can give it that vote.
	if id := quorum.First(c.members.Voters, c.usable); id != 0 && (c.shedding && c.now-c.ledSince >= second || c.stalled()) {
		return id
	}
	return c.reluctantLeader(wanted)
}

// reluctantLeader returns a voter that must lead though it would rather not, since only a successor can give this leader's vote
// to the newcomer that is ready for it. A node that is starting sheds until it has its votes, so no other may ever come.
// The successor may only hand back, so each term first gets time for its verdicts.
func (c *Core) reluctantLeader(wanted []NodeID) NodeID {
	if slices.Contains(wanted, c.opts.ID) || c.now-c.ledSince < settleSlowlyFor {
		return 0
	}
	ready := quorum.Every(wanted, func(id NodeID) bool { return !c.members.Votes(id) && c.current(id, second) })
	if c.view().Exchange(ready, []NodeID{c.opts.ID}) == (quorum.Change{}) {
		return 0
	}
	return quorum.First(wanted, func(id NodeID) bool { return c.members.Votes(id) && c.current(id, 2) && !c.peer(id).full })
}

func (c *Core) beginHandover(to NodeID) {
	if to != 0 {
		c.successor, c.handoverEnds = to, c.now+handoverTimeout
		if !c.shedding && !c.relieved && c.members.Elects(c.brisk) {
			c.handoverEnds += c.commitTakes()
		}
		c.handOver()
	}
}

// commitTakes is how long the oldest entry that is not committed has waited, up to a second.
func (c *Core) commitTakes() (waited ticks) {
	for waited < second && c.ends[(c.now-waited)%ticks(len(c.ends))] > c.commit {
		waited++
	}
	return waited
}

// handOver steps down once all proposals are applied and the successor holds them.
func (c *Core) handOver() {
	to, last := c.successor, c.log.lastIndex()
	done, late := c.applied.Index == last || c.deferring && c.commit == last, c.now >= c.handoverEnds
	switch {
	case to == c.opts.ID && (done || late || !c.members.Majority(c.answering)):
		c.noteSuccession()
		c.restartRaft()
		c.quietUntil, c.cause = c.now+leaseFor, memberRestarted
		c.step(to, &Message{Kind: TimeoutNow, Term: c.Term})
	case to != c.opts.ID && (done && c.progress(to).Match == last || late && (c.shedding || c.relieved) && c.working(to)):
		// One that must go does not wait out a slow link: what it has sent arrives first.
		c.stir().Tick() // the successor learns of the last commit
		c.drain()
		c.explain(handoverCause(c))
		c.send(to, Message{Kind: TimeoutNow, Term: c.Term})
		c.noteSuccession()
		c.restartRaft()
		c.quietUntil = c.now + leaseFor
	case late:
		c.successor, c.nextHandover = 0, c.now+handoverPause
	}
}

func (c *Core) offer(to NodeID, m Message) {
	c.stamp(&m)
	m.Config = c.endOf(c.peer(to).termInDoubt)
	c.peer(to).streaming = true
	c.env.SendSnapshot(to, m)
}

// SnapshotSent ends a stream that Env.SendSnapshot began.
func (c *Core) SnapshotSent(to NodeID, ok bool) {
	status := raft.SnapshotFailure
	if ok {
		status = raft.SnapshotFinish
	}
	if c.peer(to).streaming = false; !c.halted {
		c.stir().ReportSnapshot(uint64(to), status)
		c.Flush()
	}
}

// Retains returns the oldest record that spares some member a snapshot, or that one would need after a skip, if there is one.
func (c *Core) Retains() (at Position, ok bool) {
	l := &c.log
	oldest := l.lastIndex()
	for _, index := range []uint64{c.mark.backed, c.soundTo} {
		if c.maySkip && index >= l.base.Index { // a follower may have to lead at any moment
			oldest = min(oldest, index)
		}
	}
	if c.keepsLastCopy() {
		oldest = l.base.Index
	}
	if c.role == raft.StateLeader {
		c.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			has := max(p.Match, p.PendingSnapshot)
			if has == 0 {
				has = l.base.Index // not known yet
			}
			if has >= l.base.Index && c.now-c.peer(NodeID(id)).heard < retainEntriesFor {
				oldest = min(oldest, has)
			}
		})
	}
	if oldest == l.lastIndex() {
		return 0, false
	}
	return l.slot(oldest + 1).at, true
}
