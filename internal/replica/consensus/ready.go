package consensus

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// writes tracks the records on their way to the disk.
type writes struct {
	unsynced           []unsyncedWrite // oldest first
	unsyncedBytes      int
	held               []reply  // oldest first
	durable            Position // every record before it is on disk
	changeAt           uint64   // the index of the last membership change written since the start, if it stands
	syncedAt, laggedAt ticks
	committed          uint64 // the commit index before what Raft is reporting
	// promised is what the last record promises, and promisedAt the first record that does.
	promised   Promises
	promisedAt Position
	// mute drops appends that carry only a new commit index. Raft sends one per
	// commit, which would double the traffic; the next entry or heartbeat tells the same.
	mute bool
}

type unsyncedWrite struct {
	at       Position
	since    ticks
	bytes    int
	promises Promises
	last     EntryID
}

// reply is a promise, to be sent once the record at after is durable.
type reply struct {
	to NodeID
	Message
	after Position
}

func (c *Core) backlogged() bool {
	return c.unsyncedBytes > maxBacklogBytes || len(c.held) > maxHeldReplies
}

// drain handles all that Raft has to report.
func (c *Core) drain() {
	for c.stirred && c.raft.HasReady() {
		c.stirred = false
		rd := c.raft.Ready()
		before := c.Promises
		c.committed = c.commit
		if rd.HardState != nil {
			if rd.GetTerm() > c.Term {
				c.observer.noteSuccession()
			}
			c.assert(rd.GetCommit() >= c.commit, "the commit index fell")
			c.Term, c.Vote, c.commit = rd.GetTerm(), NodeID(rd.GetVote()), rd.GetCommit()
		}
		if rd.SoftState != nil {
			c.become(rd.RaftState, NodeID(rd.Lead))
		}
		if c.role == raft.StateCandidate && c.Term != before.Term {
			c.openBallot()
		}
		for _, m := range rd.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				c.store(m, c.Promises != before)
			case pb.MsgStorageApply:
				c.applier.unapplied = append(c.applier.unapplied, m)
				c.applier.applyWhatFits()
			default:
				c.forward(m)
			}
		}
	}
	c.stirred, c.mute = false, false
}

func (c *Core) become(role raft.StateType, leader NodeID) {
	was := c.role
	c.role, c.leader = role, leader
	if leader != 0 && leader != c.lastLeader {
		c.steward.choke = choke{clearAt: c.now}
	}
	if leader != 0 {
		c.lastLeader, c.ledTerm, c.failures, c.survivor.forceAt = leader, c.Term, 0, 0
		c.outranked, c.fetcher.gathering = nil, gathering{}
	}
	switch {
	case role == raft.StateLeader && was != role:
		c.reign = reign{ledSince: c.now, quickAt: c.now, committedAt: c.now, review: true}
		for _, p := range c.peers {
			p.wholeTo = 0
		}
		c.assert(c.Vote == c.opts.ID && c.won(), "a leader was not elected")
		c.outsider = false
		c.fence(c.Term)
		c.announceRoster()
	case role != raft.StateLeader && was == raft.StateLeader:
		c.successor = 0
		c.campaignAt = c.now + electionAfter
		if c.leading {
			c.leading = false
			c.env.Follow()
		}
	}
}

// forward sends a message that promises nothing about this replica's disk.
func (c *Core) forward(r *pb.Message) {
	m, to := fromRaft(r), NodeID(r.GetTo())
	m.Echo = c.peer(to).fence
	switch {
	case m.Kind == Offer:
		c.offer(to, m)
		return
	case m.Kind == Heartbeat:
		m.Hint, m.Config, m.Log.Index = c.commit, c.members.id, c.skipper.backed()
		c.reserve.tellOfThird(to, &m)
		if c.spares(to) {
			m.Flags |= flagSpared
		}
	case m.Kind == HeartbeatReply:
		if c.blank() || c.log.lastIndex() == 0 && c.promising() {
			m.Flags |= flagBlank
		}
		if c.disk.sparing() {
			m.Flags |= flagFull
		}
		if c.reserve.bridges(to) {
			m.Flags |= flagBridge
		}
		c.skipper.describeGap(&m)
		c.reserve.tellOfThird(to, &m)
	case m.Kind == Append && len(m.Entries) == 0 && c.mute:
		return
	case m.Kind == Append && payloadBytes(m.Entries) > bulkBytes && c.repeatsProbe(to, m.Log):
		m.Entries = nil
	}
	c.send(to, m)
}

// repeatsProbe notes that entries go to a peer. Until it has answered a probe, Raft sends the same ones with every heartbeat.
// On a new connection those copies would hold up all else for seconds. An empty probe gets an answer too, if the first was lost.
// But no answer for an empty log counts: see onFollowerReply.
func (c *Core) repeatsProbe(to NodeID, after EntryID) bool {
	p := c.peer(to)
	again := p.probedAfter == after
	p.probedAfter = after
	return again && after.Index > 0 && c.progress(to).State == tracker.StateProbe
}

func (c *Core) store(m *pb.Message, promised bool) {
	if len(m.Entries) > 0 {
		c.write(c.log.id(m.Entries[0].GetIndex()-1), m.Entries)
	} else if promised {
		c.write(c.log.last(), nil)
	}
	if slices.ContainsFunc(m.Entries, isProposal) {
		c.env.Grew()
	}
	for _, r := range m.Responses {
		if r.GetType() == pb.MsgStorageAppendResp {
			// Raft means this to follow the sync. It is safe now because every reply,
			// the leader's own too, is held, and evict keeps what is not durable.
			_ = c.stir().Step(r) // local messages are never refused
			continue
		}
		c.hold(NodeID(r.GetTo()), fromRaft(r))
	}
}

func isProposal(e *pb.Entry) bool { return e.GetType() != pb.EntryConfChangeV2 && len(e.Data) > 0 }

// write queues a record that makes the log end with prev and then entries.
func (c *Core) write(prev EntryID, entries []*pb.Entry) Position {
	r := &Record{Promises: c.Promises, Commit: c.commit, Prev: prev, Entries: entries, Gap: c.gap}
	c.assertWritable(r)
	c.Newest, c.Writer = c.env.Write(r), c.opts.Process
	c.log.append(r, c.Newest)
	c.shelf = c.shelf.after(r)
	if c.promised != c.Promises {
		c.promised, c.promisedAt = c.Promises, c.Newest
	}
	if c.changeAt > prev.Index {
		c.changeAt = 0
	}
	for _, e := range entries {
		if e.GetType() == pb.EntryConfChangeV2 {
			c.changeAt = e.GetIndex()
		}
	}
	w := unsyncedWrite{at: c.Newest, since: c.now, bytes: payloadBytes(entries), promises: c.Promises, last: c.log.last()}
	c.unsynced = append(c.unsynced, w)
	c.unsyncedBytes += w.bytes
	return c.Newest
}

// promising says whether a term or a vote is still on its way to the disk.
func (c *Core) promising() bool { return len(c.unsynced) > 0 && c.unsynced[0].at <= c.promisedAt }

// hold keeps a reply back until everything written so far is durable. The answer to a
// pre-vote, and a refusal of entries, vouch only for the term, and so wait for no entries.
func (c *Core) hold(to NodeID, m Message) {
	m.Trust, m.Echo = c.trust, c.boot
	if c.blank() || m.Kind.testifies() && c.shelf.outranks(c.candidacy(to)) {
		m.Flags |= flagBlank
	}
	if c.gap != nil && m.Kind == AppendReply {
		m.Flags |= flagGap
	}
	if to != c.opts.ID {
		m.Echo = c.peer(to).boot
		if m.Kind.testifies() {
			m.Commit = bit(c.intactBeside(c.peer(to)))
		}
	}
	termOnly := m.Kind == PreVoteReply || m.Kind == AppendReply && m.has(flagReject)
	if len(c.unsynced) == 0 || termOnly && !c.promising() {
		c.release(&reply{to, m, 0})
	} else {
		c.held = append(c.held, reply{to, m, c.Newest})
	}
}

func (c *Core) release(r *reply) {
	c.assertDurable(r)
	switch {
	case r.to != c.opts.ID:
		if r.Kind == VoteReply && !r.has(flagReject) {
			c.campaignAt = max(c.campaignAt, c.now+electionAfter)
		}
		c.send(r.to, r.Message)
	case r.Kind == AppendReply:
		c.mute = true
		c.step(r.to, &r.Message)
	default:
		c.onVoteReply(r.to, &r.Message)
	}
}

// Durable says that every record before end is on disk.
func (c *Core) Durable(end Position) {
	if c.halted || len(c.unsynced) == 0 || c.unsynced[0].at >= end {
		return
	}
	c.Flush()
	c.durable, c.syncedAt = end, c.now
	n := 0
	for ; n < len(c.unsynced) && c.unsynced[n].at < end; n++ {
		c.unsyncedBytes -= c.unsynced[n].bytes
		if c.trust == quorum.Fenced && c.unsynced[n].last.Term >= c.fencedAt {
			c.trust = quorum.Trusted
			c.pledgeIntact()
		}
	}
	c.keep(&c.unsynced[n-1])
	c.unsynced = slices.Delete(c.unsynced, 0, n)
	for n = 0; n < len(c.held) && c.held[n].after < end; n++ {
		c.release(&c.held[n])
		c.drain()
	}
	c.held = slices.Delete(c.held, 0, n)
	c.log.evict(c.opts.TailBytes, c.applier.evictable(), c.durable)
	if c.role == raft.StateFollower {
		c.maybeCampaign()
	}
	c.Flush()
}

func (c *Core) apply(m *pb.Message) {
	for _, e := range m.Entries {
		if c.voucher.narrow != nil && e.GetType() == pb.EntryConfChangeV2 {
			c.voucher.unwiden()
			return // Raft starts again from before it, on the membership that it changes
		}
		c.assert(e.GetIndex() == c.applied.Index+1 && e.GetTerm() >= c.applied.Term, "entries are applied out of order")
		c.assert(e.GetIndex() <= c.commit, "an entry is applied before it is committed")
		if e.GetTerm() > c.applied.Term && c.applied.Index > 0 {
			c.termEnds = c.termEnds.with(c.applied)
		}
		c.applied = idOf(e)
		switch {
		case e.GetType() == decreeType:
			c.applyDecree(e)
			return // Raft starts again from here
		case e.GetType() == pb.EntryConfChangeV2:
			c.applyChange(e)
		case len(e.Data) > 0 && c.gap == nil:
			c.env.Apply(e.Data)
		}
		if !c.leading {
			c.maybeLead()
		}
	}
	for _, r := range m.Responses {
		_ = c.stir().Step(r) // local messages are never refused
	}
}

// Checkpoint returns the machine's present point, and restates in a new record
// all that a checkpoint of it leaves out. Once both are durable, the replica
// needs no earlier record. It must not be called while a snapshot is being received.
func (c *Core) Checkpoint() (Point, Position, error) {
	c.Flush()
	if c.applier.deferring || c.gap != nil && c.leader != 0 && !c.disk.sparing() { // that gap will soon be filled
		return Point{}, 0, ErrDeferring
	}
	from, _ := c.resumes(c.Point())
	rest, err := storage{c}.Entries(from.Applied.Index+1, c.log.lastIndex()+1, ^uint64(0))
	if err != nil {
		return Point{}, 0, err
	}
	return c.Point(), c.write(from.Applied, rest), nil
}

// ErrTooLong is why Restate leaves entries where they are.
var ErrTooLong = errors.New("the entries are too many for one record")

// Restate copies all the entries after an earlier checkpoint to one new record, so that the replica keeps them, and yet needs
// no earlier record. It does nothing if they are not all there, and fails if they take more than so many bytes.
func (c *Core) Restate(after EntryID, most uint64) (at Position, done bool, err error) {
	c.Flush()
	if c.gap != nil || c.applier.deferring || !c.log.holds(after) {
		return 0, false, nil
	}
	entries, err := storage{c}.Entries(after.Index+1, c.log.lastIndex()+1, most)
	switch {
	case errors.Is(err, raft.ErrCompacted):
		return 0, false, nil
	case err != nil:
		return 0, false, err
	case after.Index+uint64(len(entries)) < c.log.lastIndex():
		return 0, false, ErrTooLong
	}
	defer func(at uint64) { c.changeAt = at }(c.changeAt) // those that it has applied are no news
	return c.write(after, entries), true, nil
}

// Point returns where the machine stands.
func (c *Core) Point() Point {
	if c.gap != nil {
		return c.skipper.stopped
	}
	p := Point{Applied: c.applied, members: *cmp.Or(c.voucher.narrow, &c.members), termEnds: c.termEnds}
	return p
}
