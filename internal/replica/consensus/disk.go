package consensus

import (
	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A follower whose disk is full keeps its last room while the group can do without
// it. It then counts as stalled. Once it is needed it takes entries again, since
// they may be the very ones that free its disk. So does one whose slow disk has
// let its log grow too long to read at a start; it then skips what it has missed.

// disk is what the core knows of its own.
type disk struct {
	core                  *Core
	slow, full, overgrown bool
	spared                bool // the last heartbeat said that its leader can do without this replica
}

// Slow says whether the node's disk is slow. A group with nothing to write cannot tell.
func (c *Core) Slow(on bool) { c.disk.slow = on }

// lagging says whether a write has been waiting for this replica's disk for a while.
func (d *disk) lagging() bool {
	c := d.core
	return len(c.unsynced) > 0 && c.now-c.unsynced[0].since >= laggingAfter
}

// stalled says whether the disk has stopped or is being spared, rather than merely being slow.
func (d *disk) stalled() bool {
	c := d.core
	return d.standsAside() || len(c.unsynced) > 0 && c.now-max(c.unsynced[0].since, c.syncedAt) > stalledAfter
}

// Full says whether the node's disk is full.
func (c *Core) Full(on bool) { c.disk.full = on }

// Overgrown says whether the node's log is that long.
func (c *Core) Overgrown(on bool) { c.disk.overgrown = on }

// sparing says whether this replica would rather take no entries.
func (d *disk) sparing() bool { return d.full || d.overgrown }

// standsAside says whether this replica takes no entries or snapshots, to spare its disk.
func (d *disk) standsAside() bool {
	return d.sparing() && d.core.role == raft.StateFollower && d.core.leader != 0 && d.spared
}

// spares says whether this leader can commit without a follower, and without any that is full.
// The follower is told in advance, so that it can stop the moment its disk fills.
// A new leader gives the others a moment to answer, or each election would cost that disk its backlog.
func (c *Core) spares(follower NodeID) bool {
	return c.members.Majority(func(id NodeID) bool {
		trust, here := c.rollCall.present(id)
		expected := c.now-c.ledSince < leaseFor && here && trust == quorum.Trusted
		return id == c.opts.ID || id != follower && !c.peer(id).full && (c.rollCall.current(id, second) || expected)
	})
}
