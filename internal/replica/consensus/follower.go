package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// peer is what this replica last heard of another.
type peer struct {
	boot   uint64
	metIn  uint64 // this replica's term when it first heard the present one
	trust  quorum.Trust
	intact bool
	flags  Flags
	heard  ticks
	lagged ticks // when it last said that its disk lags
	gone   bool
	// blank, full and bridge are as of its last reply to this replica as its leader.
	blank, full, bridge bool
	// gapped is too, and wholeTo is the last entry that it held in that term with no gap before it.
	gapped  bool
	wholeTo uint64
	// termInDoubt is the last that it has named.
	termInDoubt uint64
	// streaming says that a snapshot is on its way to it.
	streaming bool
	// probedAfter is the entry before the last ones that were sent to it in bulk.
	probedAfter EntryID

	// last, config, commit, led and lends come from its latest Hello, at greeted.
	greeted      ticks
	commit       uint64
	last, config EntryID
	led, lends   bool
	// echoed is when it last answered one.
	echoed ticks
	// doubts says that its last roster does not reach back to this replica's pledge.
	doubts bool

	// candidacy is the end of the log with which it last asked for a vote.
	candidacy EntryID
	early     *earlyRequest
	// rivalFor is the last term for which it was granted a pre-vote.
	rivalFor uint64

	// fence is its boot, if this replica admitted that when it last became a candidate.
	fence uint64
	// answered is when it last replied to this replica as its leader, and
	// worked when it last did so with a disk that takes writes.
	answered, worked ticks
	// served is when it last led, followed or answered this replica with such a disk, or was in reserve.
	// Another voter may have told of it, so it may be negative. 0 means that it is not known.
	served ticks
}

func (c *Core) peer(id NodeID) *peer {
	p := c.peers[id]
	if p == nil {
		p = new(peer)
		c.peers[id] = p
	}
	return p
}

// known lists the peers that this replica has a record of.
func (c *Core) known() []NodeID { return slices.Sorted(maps.Keys(c.peers)) }

func (c *Core) hear(from NodeID, m *Message) {
	p := c.peer(from)
	p.flags, p.heard, p.gone = m.Flags, c.now, false
	if p.boot != m.Boot {
		p.boot, p.trust, p.intact, p.answered, p.lagged = m.Boot, quorum.Suspect, false, 0, 0
		p.metIn = c.Term
		c.survivor.spreadForceAgain()
	}
	p.trust = max(p.trust, m.Trust)
	if m.has(flagLagging) {
		p.lagged = c.now
	}
	if m.Kind.testifies() {
		p.intact = m.Commit == 1
	}
}

// fence records that term's leader was elected after this replica started.
func (c *Core) fence(term uint64) {
	if c.trust == quorum.Suspect {
		c.trust, c.fencedAt = quorum.Fenced, term
	}
}

// follows says whether m comes from a leader that this replica may follow.
func (c *Core) follows(from NodeID, m *Message) bool {
	if m.Term < c.Term {
		return false
	}
	if c.trust == quorum.Suspect && m.Echo != c.boot {
		if m.Kind == Heartbeat {
			c.hello(from, flagAnswer)
		}
		return false
	}
	c.assert(m.Term > c.Term || c.leader == 0 || c.leader == from, "two leaders: both claim one term")
	c.fence(m.Term)
	c.leaderHeard, c.campaignAt, c.outsider, c.cause = c.now, c.now+electionAfter, false, ""
	c.peer(from).noteService(m, c.now)
	return true
}

func (c *Core) onLeaderMessage(from NodeID, m *Message) {
	if m.Term < c.Term && m.Kind != Skip && !c.backlogged() {
		c.step(from, m) // Raft tells the sender of the newer term
	}
	if !c.follows(from, m) {
		return
	}
	switch m.Kind {
	case Heartbeat:
		c.leaderCommit, c.disk.spared = m.Hint, m.has(flagSpared)
		c.pledge.backed = max(c.pledge.backed, m.Log.Index)
		c.reserve.hearOfThird(from, m)
		if c.pledge.roster.Told < m.Term && c.leader == from {
			c.hello(from, 0) // the answer has its roster
		}
		if c.receiving || c.mayBeOutlived(m.Term) {
			m.Commit = 0
		}
		if c.blank() && m.Config.Index > 0 && c.Floor.Before(m.Config) { // invariant 5
			c.Floor = m.Config
			c.write(c.log.last(), nil)
		}
	case Append:
		c.leaderCommit = m.Commit
		if c.receiving || c.backlogged() || c.disk.standsAside() {
			return
		}
	case TimeoutNow:
		if c.receiving || c.gap != nil {
			return
		}
		c.cause = askedToLead
	case Skip:
		c.skipper.onSkip(from, m)
		return
	}
	c.step(from, m)
}

func (c *Core) hello(to NodeID, flags Flags) {
	if c.leader != 0 {
		flags |= flagLed
	}
	if c.gap != nil || c.fetcher.yields || c.skipper.damaged && !c.members.Has(to) {
		flags |= flagLends
	}
	if c.role == raft.StateLeader && !c.members.Has(to) {
		flags |= flagOutsider
	}
	c.send(to, Message{Kind: Hello, Flags: flags, Term: c.Term, Log: c.skipper.usefulLast(), Hint: c.commit, Config: c.members.id})
}

func (c *Core) helloAll() {
	for _, id := range c.acquaintances() {
		c.hello(id, 0)
	}
}

func (c *Core) onHello(from NodeID, m *Message) {
	p := c.peer(from)
	p.greeted, p.last, p.config, p.led, p.lends = c.now, m.Log, m.Config, m.has(flagLed), m.has(flagLends)
	p.commit, c.review = m.Hint, true
	removed := m.has(flagOutsider) && m.Config.Index >= c.members.id.Index
	if from == c.leader && (removed || !p.led && (m.Term >= c.Term || m.Trust == quorum.Suspect)) {
		c.leaderLost(leaderLeft)
		c.drain()
	}
	if m.has(flagAnswer) {
		p.echoed = c.now
		p.noteService(m, c.now)
	} else {
		c.hello(from, flagAnswer)
	}
	if c.leader != 0 {
		return
	}
	c.outsider = c.outsider || removed
	if m.has(flagForce) && c.survivor.forceAt == 0 {
		c.survivor.beginForce()
	}
	// The best log may lie with a replica that never heard that it became a
	// voter, and the others may be waiting for one that no longer is.
	// An election under way is left to finish first.
	if m.Config.Index > c.commit && c.log.holds(m.Config) && !c.receiving && c.role != raft.StateCandidate {
		c.commit = m.Config.Index
		c.restartRaft()
	}
}

// Offered says whether to take the snapshot that m offers. After a yes nothing
// is applied until Installed or Abandon.
func (c *Core) Offered(from NodeID, m *Message) bool {
	if m.Kind != Offer || !c.admit(from, m) || c.receiving || c.skipper.filling || c.applier.loading || c.disk.standsAside() || !c.follows(from, m) || c.appliesFirst(from, m) || c.fetcher.borrows() {
		return false
	}
	c.step(from, &Message{Kind: Heartbeat, Term: m.Term})
	c.Flush()
	c.receiving, c.skipper.filling = c.gap == nil, c.gap != nil
	return true
}

// Wants says whether a snapshot at p would take the machine forward, and past any gap.
func (c *Core) Wants(p Point) bool {
	_, short := c.resumes(p)
	return !c.halted && !short && p.Applied.Index > c.Point().Applied.Index
}

// Abandon ends the receipt of a snapshot with the machine as it was.
func (c *Core) Abandon() {
	if c.receiving {
		c.fetcher.beginBorrowing()
	}
	c.receiving, c.skipper.filling = false, false
}

// Installed ends the receipt of a snapshot. The machine is at p, and a checkpoint of it is durable.
func (c *Core) Installed(p Point) {
	if c.halted {
		return
	}
	c.drain()
	c.assert((c.receiving || c.skipper.filling) && p.Applied.Index > c.Point().Applied.Index, "a snapshot takes the machine back")
	c.receiving, c.skipper.filling = false, false
	if _, short := c.resumes(p); short { // the replica has skipped past it meanwhile
		c.skipper.stopped = p
		return
	}
	leader := c.leader
	c.env.Grew()
	c.skipper.resume(p)
	c.restartRaft()
	c.write(c.log.last(), nil)
	if leader != 0 && leader != c.opts.ID {
		// Committed entries match any leader's log, whoever sent them.
		c.hold(leader, Message{Kind: AppendReply, Term: c.Term, Log: EntryID{Index: p.Applied.Index}})
	}
	c.Flush()
}
