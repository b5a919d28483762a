package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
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
	if !c.members.Majority(c.rollCall.answering) || c.rollCall.deserted() {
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
	if c.members.Elects(c.rollCall.brisk) {
		c.briskAt = c.now
	}
	if heartbeat {
		c.skipper.orderSkips()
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
			c.reserve.hearOfThird(from, m)
		}
		if m.Kind == HeartbeatReply || m.has(flagReject) {
			p.termInDoubt = m.Config.Term
		}
		if !m.has(flagStalled) {
			p.worked, p.served = c.now, c.now
		}
		c.skipper.noteWhole(from, m)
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
	if c.role == raft.StateLeader && c.applied.Term == c.Term && c.members.Votes(c.opts.ID) && !alone && c.voucher.narrow == nil && c.gap == nil && !c.leading {
		c.assert(c.fencedAt != 0 && c.pledge.roster.Told >= c.Term, "a leader is not fenced, or has no roster")
		c.leading, c.review = true, true
		c.env.Lead()
	}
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
	case c.steward.relief() != 0:
		c.beginHandover(c.steward.relief())
	case c.changing || c.applied.Term != c.Term:
	case c.voucher.narrow != nil:
		c.voucher.ratify()
	case c.members.Joint():
		if c.skipper.backed() >= c.members.id.Index {
			c.change(pb.ConfChangeTransitionAuto)
		}
	case c.gap != nil:
	case c.steward.converge():
	default:
		c.beginHandover(c.steward.betterLeader())
	}
}

// mustFence says whether a member has started since this leader's campaign, and
// a new election could be won now. If nothing commits anyway, it is enough that
// it could be won by one more sync of a stalled disk.
func (c *Core) mustFence() bool {
	restarted := quorum.First(c.members.All, func(id NodeID) bool {
		_, here := c.rollCall.present(id)
		return id != c.opts.ID && here && c.peer(id).trust == quorum.Suspect && c.peer(id).boot != c.peer(id).fence
	})
	return restarted != 0 && (c.members.Elects(c.rollCall.present) || !c.members.Majority(c.rollCall.working) && c.members.Elects(c.rollCall.reachable))
}

// servesFirst puts that election off until this one's backlog is through, if the group can do without the member meanwhile.
// Among five, two members may return a moment apart, and reports would wait out both elections.
func (c *Core) servesFirst() bool {
	return !c.members.Small() && c.now-c.ledSince < second && c.members.Majority(func(id NodeID) bool {
		trust, here := c.rollCall.present(id)
		return here && trust == quorum.Trusted
	})
}

func (c *Core) beginHandover(to NodeID) {
	if to != 0 {
		c.successor, c.handoverEnds = to, c.now+handoverTimeout
		if !c.shedding && !c.relieved && c.members.Elects(c.rollCall.brisk) {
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
	done, late := c.applied.Index == last || c.applier.deferring && c.commit == last, c.now >= c.handoverEnds
	switch {
	case to == c.opts.ID && (done || late || !c.members.Majority(c.rollCall.answering)):
		c.observer.noteSuccession()
		c.restartRaft()
		c.quietUntil, c.cause = c.now+leaseFor, memberRestarted
		c.step(to, &Message{Kind: TimeoutNow, Term: c.Term})
	case to != c.opts.ID && (done && c.progress(to).Match == last || late && (c.shedding || c.relieved) && c.rollCall.working(to)):
		// One that must go does not wait out a slow link: what it has sent arrives first.
		c.stir().Tick() // the successor learns of the last commit
		c.drain()
		c.explain(handoverCause(c))
		c.send(to, Message{Kind: TimeoutNow, Term: c.Term})
		c.observer.noteSuccession()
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
	for _, index := range []uint64{c.pledge.backed, c.skipper.soundTo} {
		if c.skipper.maySkip && index >= l.base.Index { // a follower may have to lead at any moment
			oldest = min(oldest, index)
		}
	}
	if c.skipper.keepsLastCopy() {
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
