// Package timing holds the timers whose order matters across packages. Its test
// states each relation, and why it must hold. A timer that relates to no other
// stays beside its use.
package timing

import "time"

// Deadline is promise 4: the time from a report's acknowledgement to its verdict.
const Deadline = 10 * time.Second

// A damaged copy.
const (
	// SiblingsCome is when nine in ten of its siblings have come, if they will, and UplinkLag when all have.
	SiblingsCome = 400 * time.Millisecond
	UplinkLag    = 3 * time.Second
	// Once searches wait for SearchOverdue, likely noise gets none. One that has waited SearchLate is shed.
	SearchOverdue = 3 * time.Second
	SearchLate    = 7 * time.Second
	// Once its strays or candidates have been Unanswered for so long, it is owed a second pass.
	Unanswered = 2500 * time.Millisecond
)

// CopiesLast is how long after a copy has come its own search may still give a reading. That may be late, and its candidates may then wait for a leader.
// A later copy can set off another search of it. The leader then adds the time that the search has had it.
const CopiesLast = SearchLate + Try

// A shard's leader.
const (
	// Hold is how long a damaged copy waits for its siblings and its search.
	Hold = 4 * time.Second
	// HoldAtMost bounds that, when an election has interrupted it.
	HoldAtMost = 5200 * time.Millisecond
	// NoteHold is how often a quiet shard with such copies puts the time in its log.
	NoteHold = 500 * time.Millisecond
	// Resume is how long a new leader searches before it gives up on a copy that has time left.
	Resume = time.Second
	// ShardTick is how often it looks at the time, though no request comes.
	ShardTick = 100 * time.Millisecond
	// CommitWait is the age of its oldest uncommitted entry at which it refuses reports.
	CommitWait = time.Second
)

// A group's replicas, which count these in ticks.
const (
	Tick      = 50 * time.Millisecond
	Heartbeat = 100 * time.Millisecond
	// Lease is how long a follower's answer shows its leader that it works.
	Lease = 400 * time.Millisecond
	// Election is how long a ballot has, before another is begun.
	Election = 600 * time.Millisecond
	// Abdicate is a majority's silence at which a leader steps down. Among five it waits
	// only for Deserted if a majority has fallen silent together, which is no run of lost packets.
	Abdicate = 800 * time.Millisecond
	Deserted = 450 * time.Millisecond
	// DiskLagging is the wait for one write, and DiskStalled for any sync, that earns the name.
	DiskLagging = 200 * time.Millisecond
	DiskStalled = 2 * time.Second
	// Behind is how long a current follower may take to apply what is committed.
	Behind = 2 * time.Second
	// ChangeOfLeader is how long a planned one may take before it shows as trouble.
	ChangeOfLeader = time.Second
	// StatusLasts is how long a replica's status holds without a turn.
	StatusLasts = time.Second
	// DemoteSilent is how long a voter may be silent before another member takes its vote. Demote
	// is how long it may be stalled, or its process gone: that leaves time for a restart.
	DemoteSilent = 5 * time.Second
	Demote       = 10 * time.Second
	// PledgesLast is how long a node's pledges hold without a process. With nobody to take its vote, a
	// voter keeps it for as long, since it could come back and elect a leader with either of the others.
	PledgesLast = 10 * time.Minute
	// Skip is how long commits wait for a follower to fetch the entries that it missed, before it skips them.
	Skip = 1500 * time.Millisecond
	// RetainEntries is how long the log is kept for a silent member.
	RetainEntries = 90 * time.Second
)

// A slow disk. Each step up from DiskSlow to DiskStalled costs more.
const (
	// DiskSlow is the sync time at which a node hands over its shards, if its peers are far quicker.
	DiskSlow = Late / 2
	// DiskStretched is that at which its log spends fewer syncs.
	DiskStretched = 150 * time.Millisecond
	// LogFirst is the age of the log's oldest unsynced record at which its other writes wait.
	LogFirst = 700 * time.Millisecond
	// Replay is how long its log may take to replay after a power cut, before they wait no more.
	Replay = 4 * time.Second
	// ReadLog is how long a start may take to read it.
	ReadLog = 3 * time.Second
	// Hush is how long they wait after a change of leader, and Forbear how long a leader that needs it changes nothing.
	Hush    = 8 * time.Second
	Forbear = 10 * time.Second
)

// The links between nodes.
const (
	Ping = 100 * time.Millisecond
	// Alive is the least silence at which a peer is lost, and Patience the most: see package liveness.
	Alive    = 400 * time.Millisecond
	Patience = 2 * time.Second
	// Redial is the silence at which its connection is replaced: TCP's own backoff is far too slow.
	Redial = 2 * time.Second
	// Cut is the silence that a new connection has failed to end. A node then leaves to others the calls that need that link.
	Cut = Redial + time.Second
)

// A node's judgement of itself and its peers.
const (
	// Watch is how often it judges, and sends its beacon.
	Watch = 100 * time.Millisecond
	// Late is the wait at which it gives up work, if its peers' is far shorter.
	Late = 200 * time.Millisecond
	// Leave and Shut are how long it may be stranded before it asks its stations to move, and refuses them.
	Leave = 600 * time.Millisecond
	Shut  = 1200 * time.Millisecond
	// Lull is how long one that has just started waits for another shard, before it takes stations without the rest.
	Lull = 2 * time.Second
	// PeerFit is how long a peer must look well to be given groups, and PeerUnfit how long silent to lose them.
	PeerFit   = 500 * time.Millisecond
	PeerUnfit = 2 * time.Second
	// Place is how often it makes its replicas follow the topology. It leads a group for LeadAtLeast before
	// it passes it on, and drops a replica once its group's members have said for MovedAway that they are whole.
	Place       = 100 * time.Millisecond
	LeadAtLeast = 500 * time.Millisecond
	MovedAway   = 2 * time.Second
	// If its round trips exceed LongTrip, it passes on no group until the fit nodes have been the same for Rebalance.
	LongTrip  = 100 * time.Millisecond
	Rebalance = 20 * time.Second
	// HandOver bounds a stopping node's wait for its groups and stations to leave.
	HandOver = 5 * time.Second
)

// Requests on their way to a leader.
const (
	// Resend is the pause before a declined request is sent again.
	Resend = 20 * time.Millisecond
	// Fresh is how lately a go-between must have heard every leader.
	Fresh = 250 * time.Millisecond
	// Detour is the leader's silence at which requests take a go-between.
	Detour = Fresh + Watch
	// Choked is the round trip at which a link counts as too thin for its load.
	Choked = Store / 2
	// After a stop of the process for Paused, commands wait for Waking: their callers may have gone elsewhere.
	Paused = 500 * time.Millisecond
	Waking = 250 * time.Millisecond
	// How long reports, candidates and commands wait out a failover.
	Store   = 2 * time.Second
	Try     = 8 * time.Second
	Execute = 5 * time.Second
)

// Stations and consumers.
const (
	// Queue is how long reports may wait in a node before it refuses more, and Receipt how long an acknowledgement waits for others.
	Queue   = 750 * time.Millisecond
	Receipt = 75 * time.Millisecond
	// KeepAlive and FeedHeartbeat are how often an idle stream of receipts, and of a feed, says so.
	KeepAlive     = 250 * time.Millisecond
	FeedHeartbeat = 200 * time.Millisecond
	// ClientSilence is how long a client lets a node send nothing while it owes an answer.
	ClientSilence = 900 * time.Millisecond
	// OutOfTouch is how long a feed's stream outlasts its replica being current.
	OutOfTouch = time.Second
	// DiskRead is how long it waits for one read.
	DiskRead = 3 * time.Second
	// DiskHung is far longer than a read or a write takes on a disk that is only slow.
	DiskHung = 10 * time.Second
)
