package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/cluster/quorum"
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
	// ballot holds the votes of the present round, which Raft sees only once they suffice.
	ballot quorum.Ballot
	// gaveWay is the last term that was left to a rival.
	gaveWay uint64
	// outranked are those that have asked for a pre-vote with a log that cannot win this replica's.
	outranked []NodeID
}

func (e *election) outranks() bool { return len(e.outranked) > 0 }

// earlyRequest is a pre-vote that was ignored for the leader's sake. Its sender may only have missed the leader a moment sooner.
type earlyRequest struct {
	at ticks
	Message
}

func (c *Core) tickElection() {
	if c.leader != 0 && c.rollCall.missed(c.leader, c.leaderHeard, missedAfter) {
		c.leaderLost(leaderSilent)
	}
	if c.steward.tickChoked(); c.steward.leaderIsChoked() {
		c.leaderLost(leaderChoked)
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
	for _, id := range c.members.All {
		if id != c.opts.ID && id != c.leader {
			c.hello(id, 0)
		}
	}
}

// leaderLost ends the wait for a leader, and answers the voters that gave up on it first.
func (c *Core) leaderLost(cause Cause) {
	c.cause = cause
	_ = c.stir().ForgetLeader() // cannot fail
	c.drain()
	c.campaignAt = c.now
	lately := ticks(helloEvery)
	if !c.members.Small() { // each round waits for more turns
		lately = electionAfter
	}
	for _, id := range c.known() {
		p := c.peer(id)
		early := p.early
		if p.early = nil; early != nil && c.now-early.at < lately && early.Boot == p.boot && !c.goesBefore(&early.Message) {
			c.onVoteRequest(id, &early.Message)
			c.drain()
		}
	}
	c.maybeCampaign()
}

// goesBefore is for a replica that has just given up its leader. It campaigns if it is first in rank, and says whether a rival's pre-vote
// can then go unanswered. Otherwise the node that missed a leader first would win all its groups, and have to pass half of them on under that load.
func (c *Core) goesBefore(m *Message) bool {
	if !c.members.Small() || m.Log != c.log.last() {
		return false
	}
	c.maybeCampaign()
	c.drain()
	return c.role == raft.StatePreCandidate
}

func (c *Core) maybeCampaign() {
	// A vote may be waiting for the disk, and a new round would only undo it.
	busy := c.receiving || c.applier.replaysFirst() || c.promising() || c.disk.stalled()
	if c.leader != 0 || busy || !c.members.Votes(c.opts.ID) || c.now < c.campaignAt+c.rankDelay() || c.stranded() || c.outnumbered() {
		return
	}
	c.campaignAt = c.now + c.jitter(2)
	if c.applier.deferring { // Raft reads all that is not applied, to look for changes of membership
		c.campaignAt += ticks(min(c.commit-c.applied.Index, 20_000) / 1000)
	}
	c.newBallot()
	_ = c.stir().Campaign() // cannot fail
}

func (c *Core) jitter(least ticks) ticks { return least + ticks(c.rand.IntN(3)) }

// rankDelay lets the voters campaign in turn, so that they seldom split the vote.
func (c *Core) rankDelay() ticks {
	const turn, reluctance = 2, 8
	var delay ticks
	if c.shedding || c.disk.lagging() {
		delay = reluctance
	}
	rivals := slices.DeleteFunc(slices.Clone(c.members.Voters), func(id NodeID) bool {
		return id == c.lastLeader && id != c.opts.ID
	})
	first := slices.Index(rivals, c.preferred)
	if first < 0 && c.members.Small() && slices.Contains(c.outranked, c.heir) {
		return delay
	} else if first < 0 {
		first = slices.Index(rivals, c.heir)
	}
	if first < 0 {
		first = int(c.opts.Spread) % c.placement().Size
	}
	for i := range rivals {
		switch id := rivals[(first+i)%len(rivals)]; {
		case id == c.opts.ID:
			return delay
		case c.keepsTurn(id):
			delay += turn
		}
	}
	return delay
}

// keepsTurn says whether to wait for a rival. Among five, three turns could pass before that of the only one that can win.
func (c *Core) keepsTurn(id NodeID) bool {
	return c.members.Small() || !c.env.Lost(id) && !slices.Contains(c.outranked, id)
}

// outnumbered says that the node has lost most of five voters. If they still heard this replica ask, they might give way to it.
func (c *Core) outnumbered() bool {
	return !c.members.Small() && !c.members.Majority(func(id NodeID) bool { return id == c.opts.ID || !c.env.Lost(id) })
}

// stranded says whether this is the restarted sole voter of a group that should
// have more. Its disk may be older than what it told the others, and no vote
// would show that, so it leads only in a new lineage.
func (c *Core) stranded() bool {
	alone := !c.members.Joint() && slices.Equal(c.members.Voters, []NodeID{c.opts.ID})
	return alone && c.trust != quorum.Trusted && !c.survivor.forced && !slices.Equal(c.placement().Nodes, c.members.Voters)
}

// openBallot begins a real election. The boots known now predate every vote in it.
func (c *Core) openBallot() {
	c.newBallot()
	c.admitLives()
	c.campaignAt = c.now + c.jitter(electionAfter)<<min(c.failures, 2)
	c.failures++
	c.explain(cmp.Or(c.cause, noLeader))
	c.cause = ""
}

func (c *Core) onVoteRequest(from NodeID, m *Message) {
	if !c.survivor.attends(m) && m.Log.Before(c.Floor) || c.backlogged() {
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
		if from != c.leader && (c.steward.leaderIsChoked() || c.steward.leaderIsStarved()) {
			c.leaderLost(leaderChoked)
			if c.drain(); c.goesBefore(m) {
				return
			}
		}
		if c.role == raft.StateLeader || c.leader != 0 && c.leader != from {
			c.peer(from).early = &earlyRequest{c.now, *m}
			return
		}
		if c.role == raft.StateCandidate && c.now < c.campaignAt { // its votes may be on their way, and this would end its term
			return
		}
		if c.promising() && c.Vote != 0 && c.Vote != from && c.Vote != c.opts.ID { // the answer would leave with that vote, and undo it
			return
		}
		if m.Log.Before(c.log.last()) {
			c.outranked = quorum.Union(c.outranked, []NodeID{from})
			defer c.maybeCampaign()
		} else {
			c.peer(from).rivalFor = m.Term
		}
		c.closeTerm(m.Term - 1)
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

// closeTerm is invariant 2: the replica gives no further vote up to a term. An entry of that term already rules one out.
func (c *Core) closeTerm(term uint64) {
	if term > c.Term || term == c.Term && c.Vote == 0 && c.log.last().Term < term {
		c.Term, c.Vote = term, c.opts.ID
		c.restartRaft()
		c.write(c.log.last(), nil)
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
	if !c.ballot.Cast(&c.members.Members, from, c.voteOf(from, m)) || !c.won() || c.givesWay(m) {
		return
	}
	if m.Kind == VoteReply { // between them, the voters know of every election that has mattered
		c.pledge.roster.From, c.pledge.roster.Told = max(c.testimony().From, c.ballot.From()), c.Term
		c.renewPledge()
	}
	for _, id := range c.ballot.Voters() {
		c.step(id, m)
	}
}

func (c *Core) newBallot() {
	c.ballot = quorum.Ballot{Candidate: c.opts.ID, OfSurvivors: c.survivor.convenes()}
}

func (c *Core) voteOf(from NodeID, m *Message) quorum.Vote {
	v := quorum.Vote{Trust: m.Trust, Blank: m.has(flagBlank)}
	if from != c.opts.ID {
		theirs := c.rosterOf(from, m)
		v.Proof = proofOf(m.Commit == 1, m.testimony != nil && m.testimony.byPledge)
		v.Newborn = m.Kind == VoteReply && c.peer(from).metIn == c.Term
		v.From, v.NamesAfter = theirs.From, theirs.NamesAfter(c.opts.ID)
	}
	return v
}

func (c *Core) won() bool {
	return c.ballot.Won(&c.members.Members, proofOf(c.intact, c.inherited), c.pledge.proven) && (!c.ballot.HasBlank() || !c.needsThird())
}

// givesWay keeps two replicas that have granted each other a pre-vote from splitting
// the vote. Taking turns does that only while a round trip is shorter than a turn.
// The same one of them gives way, once in a term, since the other may fail to win.
func (c *Core) givesWay(m *Message) bool {
	if m.Kind != PreVoteReply || c.gaveWay == m.Term {
		return false
	}
	comesFirst := func(id NodeID) bool {
		// A request that the log has since outgrown is from a round that the last leader outlasted.
		p, last := c.peer(id), c.log.last()
		if p.rivalFor != m.Term || p.candidacy.Before(last) || !c.keepsTurn(id) {
			return false
		}
		// One that has just started campaigns out of turn, and may need this vote. Its answer, like
		// any rival's among five, may come after a majority's, and is no grant at all if its log is the longer.
		mutual := c.ballot.Has(id)
		unheard, mine := p.trust == quorum.Suspect || !c.members.Small(), (id < c.opts.ID) == (c.opts.Spread%2 == 0)
		return mine && (mutual || unheard) || unheard && last.Before(p.candidacy)
	}
	if !slices.ContainsFunc(c.known(), comesFirst) {
		return false
	}
	c.gaveWay, c.campaignAt = m.Term, c.now+electionAfter
	c.ballot.Withdraw() // only a new round brings its own vote back
	return true
}
