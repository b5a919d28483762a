package consensus

import (
	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/core/quorum"
)

// A follower whose disk is full keeps its last room while the group can do without
// it. It then counts as stalled. Once it is needed it takes entries again, since
// they may be the very ones that free its disk. So does one whose slow disk has
// let its log grow too long to read at a start; it then skips what it has missed.

// Full says whether the node's disk is full.
func (c *Core) Full(on bool) { c.full = on }

// Overgrown says whether the node's log is that long.
func (c *Core) Overgrown(on bool) { c.overgrown = on }

// sparing says whether this replica would rather take no entries.
func (c *Core) sparing() bool { return c.full || c.overgrown }

// standsAside says whether this replica takes no entries or snapshots, to spare its disk.
func (c *Core) standsAside() bool {
	return c.sparing() && c.role == raft.StateFollower && c.leader != 0 && c.spared
}

// spares says whether this leader can commit without a follower, and without any that is full.
// The follower is told in advance, so that it can stop the moment its disk fills.
// A new leader gives the others a moment to answer, or each election would cost that disk its backlog.
func (c *Core) spares(follower NodeID) bool {
	return c.members.Majority(func(id NodeID) bool {
		trust, here := c.present(id)
		expected := c.now-c.ledSince < leaseFor && here && trust == quorum.Trusted
		return id == c.opts.ID || id != follower && !c.peer(id).full && (c.current(id, second) || expected)
	})
}
