package timing

import (
	"testing"
	"time"
)

func TestOrder(t *testing.T) {
	const failover = Abdicate + Heartbeat + Watch // at worst, until the new leader's claim is known
	for _, c := range []struct {
		shorter, longer time.Duration
		so              string
	}{
		{3 * Heartbeat, Lease, "two lost heartbeats do not end a lease"},
		{Alive, Abdicate, "a leader does not step down before its followers miss it"},
		{DiskLagging, Election, "a candidate hears of a lagging disk before its ballot times out"},
		{CommitWait, DiskStalled, "a leader refuses reports before its disk counts as stalled"},
		{Abdicate, Patience, "a node that is late is given longer than one that is silent"},
		{Patience, DemoteSilent, "a node that is late keeps its vote"},
		{Hold + Patience + CommitWait, Deadline, "a verdict is in time when a late node fails"},
		{DiskStalled, Demote, "a stalled leader hands over before it is demoted"},
		{Demote, RetainEntries, "a demoted member can still catch up without a snapshot"},
		{Demote, PledgesLast, "a vote is handed on sooner than it is given up"},
		{Skip + failover, Hold, "a follower that is far behind holds up no verdict"},
		{2 * Tick, StatusLasts, "a status outlasts one late tick"},

		{DiskSlow, DiskStretched, "a node gives up its shards before its log spends fewer syncs"},
		{DiskStretched, DiskLagging, "a log is known to be slow before its groups plan round it"},
		{DiskLagging, LogFirst, "a slow disk's other writes wait only if its log is far behind"},
		{LogFirst, DiskStalled, "and before the log counts as stalled"},
		{2 * Late, Queue, "a slow node gives up work before it refuses reports"},
		{HoldAtMost + failover, Hush, "a slow disk is left to the log until the verdicts of a failover are out"},
		{Replay + HoldAtMost, Deadline, "a verdict is in time when a slow disk's log is replayed first"},
		{ReadLog + Replay + failover, Deadline, "and when the other nodes replay only once it has been read"},
		{Hush, Forbear, "and its leader changes nothing meanwhile"},

		{3 * Ping, Alive, "two lost pings do not make a peer dead"},
		{Ping + 200*time.Millisecond, Alive, "nor does one packet that TCP sends again"},
		{Alive, Redial, "a peer is known to be silent before its connection is dropped"},
		{Redial, Cut, "a call waits for a stuck connection to be replaced"},
		{Cut, Execute, "a call that a cut link holds up has time left for another node"},
		{2 * Ping, Fresh, "one late ping does not disqualify a go-between"},
		{Fresh + Watch - 1, Detour, "a go-between vouches for a leader only if that outlived the link"},
		{Detour, Alive, "requests take a detour before the node can count as stranded"},
		{2 * failover, Lull + 1, "a node that starts takes no stations while a shard's second election may yet be won"},
		{Leave, Shut, "stations are asked to move before they are refused"},
		{failover, Shut, "an election elsewhere refuses no station"},
		{Shut, Store, "a stranded node gives reports back before they time out"},
		{failover, PeerUnfit, "a silent node has lost its groups before the rest are shared out again"},
		{PeerFit + failover, HandOver, "a stopping node outlasts the move of its groups"},

		{Watch + Place, LeadAtLeast, "two nodes that disagree on who is fit hear each other before a group goes back"},
		{Deadline, Rebalance, "on long round trips, the verdicts from before a fault are out before its groups move again"},
		{failover + Watch + Place, MovedAway, "a claim under the last topology drops no replica"},

		{Queue + failover, Store, "a report outlasts a full queue and a failover"},
		{failover + Resend, Store, "a report outlasts a failover"},
		{CommitWait, Store, "a leader that is behind says so before the report times out"},
		{HoldAtMost, Try, "a candidate outlasts the copies that it was built from"},
		{Paused + Waking + failover, Execute, "a command outlasts a short pause and a failover"},

		{3 * KeepAlive, ClientSilence, "two late keep-alives move no station"},
		{Queue + Receipt, ClientSilence, "a full queue moves no station"},
		{3 * FeedHeartbeat, ClientSilence, "two late heartbeats move no consumer"},
		{Election + Heartbeat, OutOfTouch, "a stream outlasts an election"},

		{UplinkLag + SiblingsCome, Hold, "the last sibling is searched before the first is given up"},
		{2 * failover, Unanswered, "a failover makes no second pass owed"},
		{2*SiblingsCome + Unanswered + 2*Watch + ShardTick, Hold, "a copy whose candidates get no answer is owed a pass before it is given up"},
		{SiblingsCome, Resume, "a new leader's searches are due before it gives up on any"},
		{SiblingsCome + SearchOverdue, Hold, "noise is left out while the other copies are still held"},
		{SiblingsCome + SearchLate + CommitWait + failover, Deadline, "a search that is not shed can deliver in time"},
		{Hold + failover, HoldAtMost, "an election does not cut a search short"},
		{HoldAtMost + ShardTick + CommitWait + failover, Deadline, "a verdict is in time across a failover"},
		{HoldAtMost + StatusLasts + OutOfTouch, Deadline, "and when its consumer's replica is blocked"},
		{HoldAtMost + max(Behind, DiskStalled) + OutOfTouch, Deadline, "or gets no entries"},
		{HoldAtMost + DiskRead, Deadline, "or cannot read its disk"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v must be shorter than %v, so that %s", c.shorter, c.longer, c.so)
		}
	}
}

func TestReplicasTimersAreWholeTicks(t *testing.T) {
	for _, d := range []time.Duration{Heartbeat, Lease, Election, Abdicate, DiskLagging, DiskStalled, Behind, Patience, DemoteSilent, Demote, RetainEntries, Forbear, Skip} {
		if d%Tick != 0 {
			t.Errorf("%v is not a multiple of %v", d, Tick)
		}
	}
}
