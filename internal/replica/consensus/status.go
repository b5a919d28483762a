package consensus

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// Status is a group's state as one replica sees it.
type Status struct {
	Leader NodeID
	// Leading is true between the machine's Lead and Follow.
	Leading                                    bool
	Term, Commit, Applied, LastIndex, LastTerm uint64
	// Lineage rises with each Force. So does Term, whose high half it is.
	Lineage uint64
	// Voters includes both halves of a joint change.
	Voters, Learners []NodeID
	Trusted          bool
	// Gap means that the replica has skipped entries, and needs a snapshot before it can apply any.
	Gap bool
	// Current means trusted, in touch with a leader, and nearly caught up.
	Current bool
	// Informed means Current, and that it has applied what was committed while it was last out of touch.
	Informed bool
	// Ready means Current, and voting if it is placed to. Another member may then be stopped.
	Ready bool
	// Outpaced means that consumers are better served by the leader, though this replica may be Current.
	Outpaced bool
	// Outgoing is the last leader known, while only a planned change of leader keeps the replica from being Ready.
	Outgoing NodeID
	// Removed means that the group has dropped this replica, and the placement lacks it too.
	Removed bool
	// Waiting says what the replica waits for and from whom, unless it is Ready.
	Waiting string
	// Vouchable means that the group waits, and that a Vouch to the replicas in reach would end that.
	Vouchable bool
}

// observer tells what the replica waits for. No rule of the core may depend on it.
type observer struct {
	core *Core
	// owed is what the leader had committed at owedAt, until this replica has applied it.
	owed    uint64
	owedAt  ticks
	absence absence
	succession
}

func (o *observer) tick() {
	if c := o.core; c.applied.Index >= min(o.owed, c.leaderCommit) { // a Force may have set the commit index back
		o.owed, o.owedAt = c.leaderCommit, c.now
	}
	o.tickAbsence()
}

// Leader returns the known leader, or 0, and whether the machine leads.
func (c *Core) Leader() (NodeID, bool) { return c.leader, c.leading }

// Outnumbered says whether this replica leads, and the other voters are a majority without it.
func (c *Core) Outnumbered() bool { return c.leading && quorum.Tolerance(len(c.members.Voters)) > 0 }

// Status describes the replica.
func (c *Core) Status() Status {
	last, m := c.log.last(), &c.members
	s := Status{
		Leader: c.leader, Leading: c.leading, Term: c.Term, Commit: c.commit, Applied: c.Point().Applied.Index,
		LastIndex: last.Index, LastTerm: last.Term, Lineage: Lineage(c.Term),
		Voters: m.Voters, Learners: m.Learners, Trusted: c.trust == quorum.Trusted, Gap: c.gap != nil, Vouchable: c.voucher.vouchable(),
		Removed: !slices.Contains(c.placed.Nodes, c.opts.ID) && (c.outsider || c.leader == 0 && !c.applier.replaying && len(m.All) > 0 && !m.Has(c.opts.ID)),
	}
	s.Outpaced = c.observer.outpaced()
	if m.Joint() {
		s.Voters = m.Electorate()
	}
	s.Waiting = "removed from the group"
	if !s.Removed {
		s.Waiting = c.observer.waitingForLog()
	}
	if s.Waiting == "" {
		s.Current, s.Informed, s.Waiting = true, c.observer.absence.over || c.leading, c.observer.waitingForVote()
	}
	s.Ready = s.Waiting == ""
	if !s.Ready && !s.Removed && c.observer.changingHands() {
		s.Outgoing = c.lastLeader
	}
	return s
}

func (o *observer) waitingForLog() string {
	c := o.core
	switch {
	case c.halted:
		return "discarding this replica's data, to rebuild it from the others"
	case c.disk.standsAside() && !c.disk.full:
		return "taking no entries, until this node's slow disk has shortened its log"
	case c.disk.standsAside():
		return "waiting for room on this node's disk"
	case c.disk.stalled():
		return "waiting for this node's disk to take writes"
	case c.receiving:
		return "receiving a snapshot"
	case c.gap != nil && c.leader != 0:
		return "storing new entries, and waiting for a snapshot of those that it skipped"
	case c.applier.replaying && c.leader == 0:
		return "replaying this replica's log"
	case c.applier.replaying && !c.disk.slow:
		return fmt.Sprintf("catching up from node %d", c.leader)
	case c.leader == 0:
		return o.waitingForLeader()
	case c.applier.deferring && (c.role == raft.StateLeader || o.behind()):
		return "waiting for this node's slow disk to take the feeds"
	case c.role == raft.StateLeader && c.applied.Term == c.Term && !c.leading:
		return "waiting for a second copy on " + nodes(c.acquaintances(), "or")
	case c.role == raft.StateLeader && (!c.leading || !c.members.Majority(c.rollCall.confirming)):
		return "waiting for a majority to confirm this leader"
	case c.trust != quorum.Trusted || c.applied.Term != c.Term || c.role != raft.StateLeader && o.behind():
		return fmt.Sprintf("catching up from node %d", c.leader)
	}
	return ""
}

// outpaced says whether this replica is a second behind a sound leader, or on a node so slow that it may be at any moment.
func (o *observer) outpaced() bool {
	c := o.core
	if c.role != raft.StateFollower || c.leader == 0 || c.peer(c.leader).flags&flagShedding != 0 {
		return false
	}
	return c.relieved || c.disk.slow && c.shedding || c.applied.Index < o.owed && c.now-o.owedAt > second
}

// farBehind is how many committed entries a Current follower may lack.
const farBehind = 256

// behind says whether a follower lacks many committed entries, or has lacked some for long.
func (o *observer) behind() bool {
	c := o.core
	return c.applied.Index+farBehind < c.leaderCommit || c.applied.Index < o.owed && c.now-o.owedAt > behindAfter
}

func (o *observer) waitingForVote() string {
	c := o.core
	m, self := &c.members, c.opts.ID
	switch {
	case !m.Has(self) || slices.Contains(c.placement().Voters(), self) && !slices.Contains(m.Voters, self):
		return fmt.Sprintf("waiting for node %d to make this replica a voter", c.leader)
	case m.Joint() || c.changeAt > c.applied.Index:
		// It may be this replica's demotion, proposed just before it came back.
		return fmt.Sprintf("waiting for node %d to finish a change of membership", c.leader)
	}
	return ""
}

func (o *observer) waitingForLeader() string {
	c := o.core
	m := &c.members
	if c.shelf != nil {
		return "this replica is empty, since its checkpoint or tables are missing or damaged: it keeps its log until a leader fills it, or until you put them back and restart the node"
	}
	if len(m.All) == 0 {
		return "this replica is empty and waits for a leader to fill it"
	}
	if Lineage(c.log.last().Term) < Lineage(c.Term) {
		return "waiting for a replica that holds the log from after loss was accepted"
	}
	if c.stranded() {
		return fmt.Sprintf("waiting for loss to be accepted again: node %d restarted while it held the only copy", c.opts.ID)
	}
	if empty := slices.DeleteFunc(m.Electorate(), c.rollCall.hasLog); len(empty) > m.Blanks() {
		return fmt.Sprintf("waiting for a node with a newer log, or for loss to be accepted: %s are empty", nodes(empty, "and"))
	}
	voters := m.Electorate()
	missing := nodes(slices.DeleteFunc(slices.Clone(voters), c.rollCall.here), "and")
	if ahead := c.voucher.outvoted(); ahead != 0 {
		return fmt.Sprintf("waiting for %s, or for node %d to win an election: the voters changed while this replica was away", missing, ahead)
	}
	if c.gap != nil && missing != "" && m.Elects(c.rollCall.present) && !c.skipper.couldPassOn() {
		return fmt.Sprintf("waiting for %s, or for another node to win an election: this replica skipped some entries", missing)
	}
	if c.awaitsThird() && c.outdated() {
		return "waiting for a node with a newer log: this replica's disk is old, and the other voter's is empty"
	}
	if c.awaitsThird() {
		return fmt.Sprintf("waiting for %s: node %d restarted beside an empty voter, and cannot know that no acknowledged write is missing",
			nodes(m.Learners, "or"), c.opts.ID)
	}
	if m.Elects(c.rollCall.present) {
		return "electing a leader"
	}
	if !m.Majority(c.rollCall.here) {
		return fmt.Sprintf("waiting for %s: too few of the voters (%s) are reachable", missing, nodes(voters, "and"))
	}
	restarted := slices.DeleteFunc(voters, func(id NodeID) bool { s, ok := c.rollCall.present(id); return !ok || s == quorum.Trusted })
	return fmt.Sprintf("waiting for %s: %s restarted, and cannot know that no acknowledged write is missing",
		missing, nodes(restarted, "and"))
}

// nodes writes a list such as "node 1 and node 3".
func nodes(ids []NodeID, conjunction string) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = fmt.Sprintf("node %d", id)
	}
	return strings.Join(names, " "+conjunction+" ")
}
