package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
)

// election is the state of this replica's search for a leader.
type election struct {
	startedAt   ticks
	campaignAt  ticks // before the delay for its rank
	leaderHeard ticks
	lastLeader  NodeID
	ledTerm     uint64 // the last in which a leader was known
	quietUntil  ticks  // no Hello before this, while a chosen successor is elected
	failures    int    // campaigns since there was a leader
	cause       Cause  // of its next campaign, if it has had a leader
	// grants holds the votes of the present round, which Raft sees only once they suffice.
	grants map[NodeID]grant
	// blanks lists the blank voters of that round. Only the first is among the grants.
	blanks []NodeID
	// gaveWay is the last term that was left to a rival.
	gaveWay uint64
	// heirBehind says that the heir has asked for a pre-vote with a log that cannot win this replica's.
	heirBehind bool
	// outranks says the same of any voter.
	outranks bool
	// early is the last pre-vote that was ignored for the leader's sake.
	early earlyRequest
}

// earlyRequest comes from a voter that may only have missed the leader a moment sooner.
type earlyRequest struct {
	from NodeID
	at   ticks
	Message
}

// grant is a vote for this replica.
type grant struct {
	weight Trust
	// from is that of the voter's roster, which names this replica's own lives after namesAfter.
	from, namesAfter uint64
}

func (c *Core) tickElection() {
	if c.leader != 0 && c.missed(c.leader, c.leaderHeard, missedAfter) {
		c.leaderLost(leaderSilent)
	}
	if c.leader != 0 && (c.now+ticks(c.opts.Spread))%second == 0 {
		c.greetFollowers()
	}
	if c.leader == 0 && c.now >= c.quietUntil && (c.now-c.startedAt)%helloEvery == 1 {
		c.helloAll()
	}
	if c.leader == 0 && c.ballotAwaitsDisk() {
		c.campaignAt = max(c.campaignAt, c.now+helloEvery) // time to hear from the winner
	}
	c.maybeCampaign()
}

// greetFollowers asks for the answers that show who is in touch.
func (c *Core) greetFollowers() {
	for _, id := range c.members.all {
		if id != c.opts.ID && id != c.leader {
			c.hello(id, 0)
		}
	}
}

// missed says whether to give up on a node that this group last heard at since. The group's own ticks
// must agree with the node's verdict, since they leave out the time for which this process was held up.
func (c *Core) missed(node NodeID, since, timeout ticks) bool {
	silence := c.now - since
	return silence >= timeout && (silence >= patientFor || c.env.Lost(node))
}

// leaderLost ends the wait for a leader, and answers a voter that gave up on it first.
func (c *Core) leaderLost(cause Cause) {
	c.cause = cause
	_ = c.stir().ForgetLeader() // cannot fail
	c.drain()
	c.campaignAt = c.now
	early := c.early
	if c.early = (earlyRequest{}); early.from != 0 && c.now-early.at < helloEvery && early.Boot == c.peer(early.from).boot {
		c.onVoteRequest(early.from, &early.Message)
		c.drain()
	}
	c.maybeCampaign()
}

func (c *Core) maybeCampaign() {
	// A vote may be waiting for the disk, and a new round would only undo it.
	busy := c.receiving || c.replaysFirst() || c.promising() || c.stalled()
	if c.leader != 0 || busy || !c.members.votes(c.opts.ID) || c.now < c.campaignAt+c.rankDelay() || c.stranded() {
		return
	}
	c.campaignAt = c.now + c.jitter(2)
	if c.deferring { // Raft reads all that is not applied, to look for changes of membership
		c.campaignAt += ticks(min(c.commit-c.applied.Index, 20_000) / 1000)
	}
	c.grants, c.blanks = map[NodeID]grant{}, nil
	_ = c.stir().Campaign() // cannot fail
}

func (c *Core) jitter(least ticks) ticks { return least + ticks(c.rand.IntN(3)) }

// rankDelay lets the voters campaign in turn, so that they seldom split the vote.
func (c *Core) rankDelay() ticks {
	const turn, reluctance = 2, 8
	var delay ticks
	if c.shedding || c.lagging() {
		delay = reluctance
	}
	rivals := slices.DeleteFunc(slices.Clone(c.members.voters), func(id NodeID) bool {
		return id == c.lastLeader && id != c.opts.ID
	})
	first := slices.Index(rivals, c.preferred)
	if first < 0 && c.heirBehind {
		return delay
	} else if first < 0 {
		first = slices.Index(rivals, c.heir)
	}
	if first < 0 {
		first = int(c.opts.Spread % MaxVoters)
	}
	n := max(1, len(rivals))
	return delay + turn*ticks((slices.Index(rivals, c.opts.ID)+n*MaxVoters-first)%n)
}

// stranded says whether this is the restarted sole voter of a group that should
// have more. Its disk may be older than what it told the others, and no vote
// would show that, so it leads only in a new lineage.
func (c *Core) stranded() bool {
	alone := !c.members.joint() && slices.Equal(c.members.voters, []NodeID{c.opts.ID})
	return alone && c.trust != Trusted && !c.forced && !slices.Equal(c.placement(), c.members.voters)
}

// openBallot begins a real election. The boots known now predate every vote in it.
func (c *Core) openBallot() {
	c.grants, c.blanks = map[NodeID]grant{}, nil
	c.admitLives()
	c.campaignAt = c.now + c.jitter(electionAfter)<<min(c.failures, 2)
	c.failures++
	c.explain(cmp.Or(c.cause, noLeader))
	c.cause = ""
}

func (c *Core) onVoteRequest(from NodeID, m *Message) {
	if m.Log.Before(c.Floor) || c.backlogged() {
		return
	}
	c.peer(from).candidacy = m.Log
	if m.Term == c.Term && c.Vote != 0 {
		// Raft would repeat a grant, but the same node may be asking from an older disk.
		if m.Kind == Vote && c.role == raft.StateCandidate {
			c.campaignAt = c.now + c.jitter(2) // a split vote
		}
		if m.Kind == PreVote {
			c.hold(from, Message{Kind: PreVoteReply, Flags: flagReject, Term: c.Term})
		}
		return
	}
	if m.Kind == PreVote {
		if c.role == raft.StateLeader || c.leader != 0 && c.leader != from {
			c.early = earlyRequest{from, c.now, *m}
			return
		}
		if c.role == raft.StateCandidate && c.now < c.campaignAt { // its votes may be on their way, and this would end its term
			return
		}
		if c.promising() && c.Vote != 0 && c.Vote != from && c.Vote != c.opts.ID { // the answer would leave with that vote, and undo it
			return
		}
		if m.Log.Before(c.log.last()) {
			c.outranks, c.heirBehind = true, c.heirBehind || from == c.heir
			defer c.maybeCampaign()
		} else {
			p := c.peer(from)
			p.rivalFor, p.ahead = m.Term, c.log.last().Before(m.Log)
		}
		if m.Term > c.Term+1 { // invariant 2
			c.Term, c.Vote = m.Term-1, 0
			c.restartRaft()
			c.write(c.log.last(), nil)
		}
	} else if m.Term > c.Term && !m.Log.Before(c.log.last()) {
		c.campaignAt = c.now + electionAfter
	}
	led := c.role == raft.StateLeader
	c.step(from, m)
	if c.drain(); led && c.role != raft.StateLeader && c.Vote == 0 {
		// The rival had its pre-votes before this term's first entry, and is unlikely to win against that.
		c.campaignAt = c.now
	}
}

// candidacy returns the end of the log with which a replica stands for election.
func (c *Core) candidacy(id NodeID) EntryID {
	if id == c.opts.ID {
		return c.log.last()
	}
	return c.peer(id).candidacy
}

func (c *Core) onVoteReply(from NodeID, m *Message) {
	if m.Echo != c.boot {
		return
	}
	if m.has(flagReject) {
		c.step(from, m)
		return
	}
	current := m.Kind == PreVoteReply && c.role == raft.StatePreCandidate && m.Term == c.Term+1 ||
		m.Kind == VoteReply && c.role == raft.StateCandidate && m.Term == c.Term
	if !current {
		return
	}
	if m.has(flagBlank) { // invariant 5
		c.blanks = union(c.blanks, []NodeID{from})
		if from != c.blanks[0] {
			return
		}
	}
	c.grants[from] = c.grantOf(from, m)
	if _, own := c.grants[c.opts.ID]; !own || !c.members.elects(c.granted) || c.givesWay(m) {
		return
	}
	voters := slices.Sorted(maps.Keys(c.grants))
	if m.Kind == VoteReply { // between them, they know of every election that has mattered
		r := &c.mark.roster
		r.from, r.told = c.testimony().from, c.Term
		for _, id := range voters {
			r.from = max(r.from, c.grants[id].from)
		}
		c.renewMark()
	}
	for _, id := range voters {
		c.step(id, m)
	}
}

func (c *Core) grantOf(from NodeID, m *Message) grant {
	if from == c.opts.ID {
		return grant{weight: m.Trust}
	}
	// The voter judged its mark by this replica's roster, which speaks only for this replica's halves.
	unwitnessed := m.testimony != nil && m.testimony.byMark && !c.members.accompanies(c.opts.ID, from)
	theirs := c.rosterOf(from, m)
	return grant{weight(m.Trust, m.Commit == 1 && !unwitnessed), theirs.from, theirs.namesAfter(c.opts.ID)}
}

// granted is invariant 6 for the votes of the present round.
func (c *Core) granted(id NodeID) (Trust, bool) {
	g, ok := c.grants[id]
	if id != c.opts.ID {
		return g.weight, ok
	}
	intact := c.intact
	for _, other := range c.grants {
		intact = intact && (!c.inherited || other.namesAfter <= c.mark.proven)
	}
	return weight(g.weight, intact), ok
}

// givesWay keeps two replicas that have granted each other a pre-vote from splitting
// the vote. Taking turns does that only while a round trip is shorter than a turn.
// The same one of them gives way, once in a term, since the other may fail to win.
func (c *Core) givesWay(m *Message) bool {
	if m.Kind != PreVoteReply || c.gaveWay == m.Term {
		return false
	}
	comesFirst := func(id NodeID) bool {
		// One that has just started campaigns out of turn, and may need this vote. Its answer
		// may come after a majority's, and is no grant at all if its log is the longer.
		p := c.peer(id)
		_, mutual := c.grants[id]
		restarted, mine := p.trust == Suspect, (id < c.opts.ID) == (c.opts.Spread%2 == 0)
		return p.rivalFor == m.Term && (mine && (mutual || restarted) || restarted && p.ahead)
	}
	if !slices.ContainsFunc(c.known(), comesFirst) {
		return false
	}
	c.gaveWay, c.campaignAt = m.Term, c.now+electionAfter
	clear(c.grants) // its own too, which only a new round brings back
	return true
}
