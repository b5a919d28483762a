package consensus

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A slow disk may keep up with the log, and not with the machine's own files too.
// Only the log is needed for a commit. So rather than block in Apply, and fall ever
// further behind, the replica goes on storing and voting, and applies when it can.

// ErrDeferring is why a replica that is far from having applied its log makes no checkpoint.
var ErrDeferring = errors.New("the replica has yet to apply its log")

// applier decides when committed entries are applied. See also replay.go.
type applier struct {
	core *Core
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

func (a *applier) applyWhatFits() {
	c := a.core
	for a.noteBacklog(); len(a.unapplied) > 0 && !c.receiving; a.noteBacklog() {
		// The first entry only names the members. It cannot wait, since this replica may have to lead to pass its log on.
		if a.replaying && a.apportioned == 0 && (a.loading || c.applied.Index > 0) {
			return
		}
		if (c.disk.slow || a.deferring) && c.gap == nil && c.env.Backlogged() {
			a.deferring = true
			return
		}
		m := a.unapplied[0]
		a.unapplied = append(a.unapplied[:0], a.unapplied[1:]...)
		a.appliedAt, a.apportioned = c.now, max(0, a.apportioned-1)
		c.apply(m)
	}
	a.deferring = a.deferring && c.applied.Index < c.commit
}

// evictable is the last entry that may leave memory. Deferred ones are read back from the log.
func (a *applier) evictable() uint64 {
	if a.deferring {
		return a.core.commit
	}
	return a.core.applied.Index
}
