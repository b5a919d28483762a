// Package consensus is one replica of one Raft group, with no I/O, no clock and
// no randomness but its seed: the same calls give the same effects. It wraps
// etcd's Raft in the rules that make old and empty disks safe.
//
// The invariants, given at most one bad disk among the replicas not yet Trusted, or two of five. Package quorum has their arithmetic.
//
//  1. In each half of the membership, a winner has the votes of a majority that
//     is Trusted, or of everyone. Either set meets every majority in a replica
//     that has forgotten nothing. Any other vote is from a life that predates the campaign.
//  2. Nobody enters a term until such a set has durably closed the one before.
//     So an election that begins after a replica's start has a term at least as
//     high as any that the replica may have forgotten voting in.
//  3. A Suspect replica follows only the winner of such an election, whose
//     record of it is fresh. One durable entry of that term makes it Trusted.
//  4. Voters change one at a time through a joint membership, so an election
//     under an outdated membership still meets someone who knows better.
//  5. A voter is blank only if its disk was lost: none becomes one before it has
//     stored an entry, or a Floor from its lineage's leader. So an election counts only as
//     many blank votes as there may be bad disks. More are from former members, which would have known better.
//     A vote is blank too if its replica has shelved a log that is better than the candidate's.
//  6. A vote counts as Trusted in 1 if its replica is shown to have forgotten
//     nothing: by the operator's Vouch, or by its Pledge and the roster of another
//     voter of that half, who among three would know if it had lived elsewhere since.
//  7. A life that hears of a later one of its node is Suspect again: see outlived.go.
//
// A bad disk stays so until its replica is also whole: see gap.go.
package consensus

import (
	"bytes"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
)

// NodeID names a node. Ids start at 1; 0 means no node.
type NodeID = quorum.NodeID

const (
	// MaxEntry is the largest proposal.
	MaxEntry = 4 << 20
	// TickInterval is how often Tick should be called.
	TickInterval = timing.Tick
	// HeartbeatEvery is how many ticks lie between two heartbeats.
	HeartbeatEvery = int64(timing.Heartbeat / timing.Tick)
)

// ticks counts calls of Tick. A starved or paused process misses ticks, and so
// does not blame its own absence on its peers.
type ticks int64

const (
	second           = ticks(time.Second / TickInterval)
	helloEvery       = 4
	leaseFor         = ticks(timing.Lease / TickInterval)
	missedAfter      = ticks((timing.Alive - timing.Heartbeat) / TickInterval)
	electionAfter    = ticks(timing.Election / TickInterval)
	abdicateAfter    = ticks(timing.Abdicate / TickInterval)
	desertedAfter    = ticks(timing.Deserted / TickInterval)
	patientFor       = ticks(timing.Patience / TickInterval)
	laggingAfter     = ticks(timing.DiskLagging / TickInterval)
	stalledAfter     = ticks(timing.DiskStalled / TickInterval)
	behindAfter      = ticks(timing.Behind / TickInterval)
	changeOfLeader   = ticks(timing.ChangeOfLeader / TickInterval)
	demoteSilent     = ticks(timing.DemoteSilent / TickInterval)
	demoteAfter      = ticks(timing.Demote / TickInterval)
	retainEntriesFor = ticks(timing.RetainEntries / TickInterval)
)

const (
	maxAppendBytes   = 256 << 10
	bulkBytes        = 16 << 10 // an append that is not worth repeating on a guess
	maxInflightBytes = 2 << 20
	maxInflight      = 256
	maxBacklogBytes  = 16 << 20 // of uncommitted entries, and of unsynced ones
	maxHeldReplies   = 4096
)

// Env is the world around a core. Of the core's methods, an Env may call only Propose.
type Env interface {
	// Send may lose m.
	Send(to NodeID, m Message)
	// Write queues r for the disk, in order. Core.Durable reports the fsync.
	Write(r *Record) Position
	// Read returns a durable record.
	Read(at Position) (Record, error)
	// SendSnapshot starts a stream that opens with offer and ends in Core.SnapshotSent.
	SendSnapshot(to NodeID, offer Message)
	// Save makes a durable checkpoint of the machine as it stands, and then calls Core.Saved.
	Save()
	// Keep replaces the replica's Pledge with a copy of m before it returns. If it cannot, or m is nil, it destroys it.
	Keep(m *Pledge)
	// KeepAbsentee keeps a beside the Pledge. 0 stands for none.
	KeepAbsentee(a Absentee)
	// Grew says that the log took a proposal or a snapshot. That may be long
	// before the proposal is applied, when an election lies between.
	Grew()
	// Lost is the node's verdict on a peer, from package liveness.
	Lost(node NodeID) bool
	// Zone names the nodes that may fail together with one.
	Zone(node NodeID) string
	// Backlogged, Apply, Lead and Follow are the state machine's.
	Backlogged() bool
	Apply(data []byte)
	Lead()
	Follow()
}

// Options are a core's fixed settings.
type Options struct {
	ID NodeID
	// Seed must be new at each start: the boot nonce comes from it.
	Seed uint64
	// Process names the process, and must be new for each. Its lowest bit does not count.
	Process uint32
	// Spread staggers the groups of a node, so that they do not all pick the same next leader.
	Spread uint32
	// TailBytes is how much of the applied log stays in memory.
	TailBytes int
	// Pledge is what Env.Keep was last given, or nil if that is not known.
	Pledge *Pledge
	// Absentee is what Env.KeepAbsentee was last given, if that is known.
	Absentee Absentee
	// Loading says that the machine is not ready yet. Until Core.Loaded the replica only votes and stores.
	Loading bool
	// KeepVote is how long a leader leaves an absent voter its vote, if no other member can take it.
	KeepVote time.Duration
	// TakenEra, if set, gives a replica that is forced the newest era that the group, or a child of it, can have had. An empty
	// one knows none, and if it began an older one, the lost replicas would overrule it on their return.
	TakenEra func(empty bool) uint64
	// GivesUp, if set, says whether a Force bars the absent members' disks for good, and reaches the machine even without a new lineage.
	GivesUp func() bool
	// Truncated, if set, tells a replica that is forced whether its machine's side files seem to have lost their start.
	Truncated func() bool
	// Fork, if set, returns the proposal that tells the machine of a new lineage, or nil if it need not hear. See doubt.go.
	Fork func(lineage uint64) []byte
	// RoundTrip, if set, says how long a message to a peer and its answer take just now, with their waits in queues.
	RoundTrip func(NodeID) time.Duration
	// Starved, if set, says whether a node lacks the CPU to lead.
	Starved func(NodeID) bool
	// Explain, if set, is told why the replica asks for votes in a term, or gives one up.
	Explain func(term uint64, cause Cause)
}

// Core is one replica. It is not safe for concurrent use.
type Core struct {
	Stored
	opts Options
	env  Env
	rand *rand.Rand
	raft *raft.RawNode
	// stirred says that Raft may have something to report. Asking it is not cheap.
	stirred bool
	now     ticks

	boot     uint64
	trust    quorum.Trust
	fencedAt uint64 // the term that made this replica Fenced
	// startedBlank says that its disk was empty.
	startedBlank bool

	role         raft.StateType
	leader       NodeID
	leaderCommit uint64
	leading      bool // between Env.Lead and Env.Follow
	applied      EntryID
	members      membership
	peers        map[NodeID]*peer
	// termEnds are those before applied.
	termEnds termEnds

	placed    quorum.Placement
	preferred NodeID
	heir      NodeID
	shedding  bool
	relieved  bool
	prompt    bool

	receiving  bool   // a snapshot is replacing the machine, so nothing may be applied
	halted     bool   // for good
	superseded uint64 // a term of the newer lineage that halted this replica
	outsider   bool   // a leader said that this replica is no member

	writes
	election
	reign
	memory

	// The rest is not Raft. Each part has its own state and files, and decides one thing.
	disk     disk     // whether this replica's disk keeps up
	rollCall rollCall // which peers can be counted on just now
	skipper  skipper  // who skips entries, and what is backed
	voucher  voucher  // what an operator has vouched for
	applier  applier  // when committed entries are applied
	steward  steward  // who should lead, and who should be a member
	reserve  reserve  // when an absent voter forfeits its vote
	fetcher  fetcher  // what to fetch when no leader feeds this replica
	survivor survivor // how to go on once a loss is accepted
	observer observer // nothing: it tells the status
}

func (c *Core) attachParts() {
	c.disk.core, c.rollCall.core, c.skipper.core, c.voucher.core, c.applier.core = c, c, c, c, c
	c.steward.core, c.reserve.core, c.fetcher.core, c.survivor.core, c.observer.core = c, c, c, c, c
}

// New starts a replica whose machine is at p, and applies the committed entries after that.
func New(opts Options, env Env, stored Stored, p Point) *Core {
	c := &Core{
		Stored: stored, opts: opts, env: env, rand: rand.New(rand.NewPCG(opts.Seed, uint64(opts.ID))),
		peers: map[NodeID]*peer{},
		now:   retainEntriesFor, // so that tick 0 is long ago
	}
	c.attachParts()
	c.Dropped, c.applier.loading, c.reserve.absentee = false, opts.Loading, opts.Absentee
	c.boot = c.newBoot()
	c.startedAt, c.campaignAt = c.now, c.now+1
	c.durable = c.Newest + 1
	c.startAt(p)
	c.skipper.resume(p)
	c.startedBlank, c.skipper.soundTo = c.blank(), c.commit
	c.recall(opts.Pledge)
	c.restartRaft()
	c.promisedAt = c.write(c.log.last(), nil)
	c.applier.noteBacklog()
	c.Flush()
	return c
}

// restartRaft builds a follower on the core's present state. It is how the core
// steps down, raises its term or commit index, and takes a snapshot, none of
// which Raft's interface offers. Raft must have nothing left to report.
func (c *Core) restartRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(c.opts.ID), Storage: storage{c}, Applied: c.applied.Index,
		// Raft is ticked only to send heartbeats. The core keeps all other time,
		// since Raft's own timeouts come from a source that cannot be seeded.
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		PreVote: true, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflight, MaxInflightBytes: maxInflightBytes,
		MaxUncommittedEntriesSize: maxBacklogBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err) // only for a Config that is invalid
	}
	c.raft, c.stirred, c.applier.unapplied = node, true, nil
	c.become(raft.StateFollower, 0)
}

// stir returns Raft, for a call that may change it.
func (c *Core) stir() *raft.RawNode {
	c.stirred = true
	return c.raft
}

// Propose appends a copy of data to the log if the machine leads and there is room.
// Nothing is sent until Flush.
func (c *Core) Propose(data []byte) bool {
	return c.leading && c.successor == 0 && len(data) > 0 && len(data) <= MaxEntry &&
		c.unsyncedBytes < maxBacklogBytes && c.stir().Propose(bytes.Clone(data)) == nil
}

// Step takes a message from another replica.
func (c *Core) Step(from NodeID, m *Message) {
	if !c.admit(from, m) {
		return
	}
	switch m.Kind {
	case Hello:
		c.onHello(from, m)
	case Append, Heartbeat, TimeoutNow, Skip:
		c.onLeaderMessage(from, m)
	case AppendReply, HeartbeatReply:
		c.onFollowerReply(from, m)
	case PreVote, Vote:
		c.onVoteRequest(from, m)
	case PreVoteReply, VoteReply:
		c.onVoteReply(from, m)
	case Fetch:
		c.fetcher.onFetch(from, m)
	case FetchReply:
		c.fetcher.onFetchReply(from, m)
	}
	c.Flush()
}

// admit notes who sent m, and says whether it belongs to this replica's lineage.
func (c *Core) admit(from NodeID, m *Message) bool {
	if c.halted || from == 0 || from == c.opts.ID || m.Boot == 0 {
		return false
	}
	c.Flush()
	c.hear(from, m)
	switch theirs, ours := Lineage(m.Term), Lineage(c.Term); {
	case theirs > ours && (c.applier.loading || c.Urgency() != NoReplay):
		return false // as if it were lost: only what the machine has applied can be set aside
	case theirs > ours:
		c.superseded = theirs << lineageShift
		c.Halt()
		return false
	case theirs < ours:
		c.hello(from, flagAnswer)
		return false
	}
	if m.Kind.testifies() {
		c.witness(from, m)
	}
	return true
}

// step passes m to Raft, which refuses only replies from nodes that are no members.
func (c *Core) step(from NodeID, m *Message) {
	_ = c.stir().Step(m.toRaft(from, c.opts.ID))
}

func (c *Core) send(to NodeID, m Message) {
	c.stamp(&m)
	if m.Kind.testifies() {
		p := c.peer(to)
		if m.Kind != VoteReply && m.Kind != PreVoteReply { // those were made for the request that they answer
			m.Echo, m.Commit = p.boot, bit(c.intactBeside(p))
		}
		m.Commit &= bit(c.intact)
		m.testimony = &testimony{c.testimony(), c.inherited}
	}
	if (m.Kind == PreVote || m.Kind == Vote) && c.survivor.convenes() {
		m.Flags |= flagForce
	}
	if m.Kind == HeartbeatReply || m.Kind == AppendReply && m.has(flagReject) {
		m.Config.Term = c.termInDoubt()
	}
	c.env.Send(to, m)
}

func (c *Core) stamp(m *Message) {
	m.Boot = c.boot
	if m.Kind != VoteReply && m.Kind != PreVoteReply { // those carry the trust at the time of the vote
		m.Trust = c.trust
	}
	if c.shedding || c.applier.deferring || c.gap != nil {
		m.Flags |= flagShedding
	}
	if c.disk.stalled() {
		m.Flags |= flagStalled
	}
	if c.disk.lagging() || c.disk.slow && m.Kind == HeartbeatReply {
		m.Flags |= flagLagging
	}
}

// Tick advances the core's time by TickInterval. The caller says when a heartbeat
// is due, so that all its groups can send theirs together.
func (c *Core) Tick(heartbeat bool) {
	if c.halted {
		return
	}
	c.applier.applyWhatFits()
	c.Flush()
	c.now++
	if c.disk.lagging() || c.disk.slow {
		c.laggedAt = c.now
	}
	c.observer.tick()
	if c.now%second == 0 {
		c.reserve.keepAbsentee()
	}
	if c.role == raft.StateLeader {
		c.tickLeader(heartbeat)
	} else {
		c.applier.tickReplay()
		c.survivor.tickConvening()
		c.voucher.tickWidening()
		c.tickElection()
		c.survivor.tickForce()
		c.fetcher.tickFormerMember()
		c.fetcher.tickBorrowing()
	}
	c.Flush()
}

// PeerGone says that a node's process is known to be dead. It only affects timing.
func (c *Core) PeerGone(node NodeID) {
	if c.halted || node == c.opts.ID {
		return
	}
	c.Flush()
	c.peer(node).gone = true
	if c.role == raft.StateLeader {
		c.stir().ReportUnreachable(uint64(node))
		c.review = true
	} else if c.leader == node {
		c.leaderLost(leaderGone)
	}
	c.Flush()
}

// Place sets the members that a leader should converge on, and
// which of them should lead (0 for whichever does).
func (c *Core) Place(p quorum.Placement, preferred NodeID) {
	c.placed, c.preferred, c.review = p, preferred, true
}

// Bequeath names the voter that should campaign first if the preferred leader is lost, since the group would be handed to it anyway.
func (c *Core) Bequeath(heir NodeID) { c.heir = heir }

// Shed says whether this replica should leave leading to the others.
func (c *Core) Shed(on bool) {
	c.review = c.review || on != c.shedding
	c.shedding = on
}

// Relieve says whether this replica's node is slow, and leaves a part of its work to the others.
func (c *Core) Relieve(on bool) { c.relieved = on }

// SetPrompt says that the node waits little for its cores, its disk and its links. A handover is then quick, though some commits are not.
func (c *Core) SetPrompt(on bool) { c.prompt = on }

// Halt makes the core ignore everything from now on.
func (c *Core) Halt() {
	if !c.halted {
		c.drain()
		c.halted = true
		c.restartRaft()
	}
}

// Flush carries out whatever Raft and the leader's duties call for.
func (c *Core) Flush() {
	if c.halted {
		return
	}
	c.drain()
	if c.role == raft.StateLeader && (c.review || c.successor != 0) {
		c.review = false
		c.govern()
		c.drain()
	}
}
