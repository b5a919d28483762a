package consensus

import (
	"cmp"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/core/quorum"
)

// A slow disk may keep up with the log, and not with the machine's own files too.
// Only the log is needed for a commit. So rather than block in Apply, and fall ever
// further behind, the replica goes on storing and voting, and applies when it can.

// ErrDeferring is why a replica that is far from having applied its log makes no checkpoint.
var ErrDeferring = errors.New("the replica has yet to apply its log")

type deferral struct {
	// unapplied is what Raft has handed over. It sends no more than one message's worth.
	unapplied []*pb.Message
	// deferring holds from the first entry that had to wait, until none does.
	deferring bool
	appliedAt ticks
	// replaying is deferring for want of time rather than of disk. Only apportioned messages are then applied.
	replaying   bool
	apportioned int
	// loading is replaying that cannot begin yet. The machine must be left alone.
	loading bool
	// awaitedFor is how long another voter has been unable to win for want of this replica's log.
	awaitedFor ticks
}

func (c *Core) applyWhatFits() {
	for c.noteBacklog(); len(c.unapplied) > 0 && !c.receiving; c.noteBacklog() {
		// The first entry only names the members. It cannot wait, since this replica may have to lead to pass its log on.
		if c.replaying && c.apportioned == 0 && (c.loading || c.applied.Index > 0) {
			return
		}
		if (c.slow || c.deferring) && c.gap == nil && c.env.Backlogged() {
			c.deferring = true
			return
		}
		m := c.unapplied[0]
		c.unapplied = append(c.unapplied[:0], c.unapplied[1:]...)
		c.appliedAt, c.apportioned = c.now, max(0, c.apportioned-1)
		c.apply(m)
	}
	c.deferring = c.deferring && c.applied.Index < c.commit
}

// evictable is the last entry that may leave memory. Deferred ones are read back from the log.
func (c *Core) evictable() uint64 {
	if c.deferring {
		return c.commit
	}
	return c.applied.Index
}

// relief returns the voter that should take over from a leader that cannot apply, if any.
// One that is only overloaded soon applies some more, and meanwhile refuses reports.
func (c *Core) relief() NodeID {
	if c.gap != nil && c.now >= c.nextHandover { // any whole voter is better, even one that would rather not lead
		return cmp.Or(quorum.First(c.members.Voters, c.usable), quorum.First(c.members.Electorate(), func(id NodeID) bool { return id != c.opts.ID && c.current(id, 2) }))
	}
	if !c.deferring || c.now < c.nextHandover || !c.shedding && !c.replaying && c.now-c.appliedAt < stalledAfter {
		return 0
	}
	return quorum.First(c.members.Voters, c.usable)
}
