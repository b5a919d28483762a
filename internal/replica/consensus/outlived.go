package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A process may be suspended while its node runs elsewhere, and then resume. It has not restarted, and yet it has
// forgotten all that the other life promised. Whoever could vote beside it has that life in its roster.

// judgeLife starts over if a roster names a life that was admitted after this one.
func (c *Core) judgeLife(r *quorum.Roster) {
	for _, a := range r.Admissions() {
		if c.trust != quorum.Suspect && c.outlivedBy(a) {
			c.startOver(c.pledge.Last.Term < a.Term)
		}
	}
}

func (c *Core) outlivedBy(a quorum.Admission) bool {
	if a.Node != c.opts.ID || a.Term <= c.fencedAt {
		return false
	}
	if a.Life == quorum.Unnamed { // this life may be among those, up to the term that it has reached
		return a.Term > c.pledge.proven
	}
	return a.Life != lifeOf(c.boot) && !slices.Contains(c.pledge.lives[:], a.Life)
}

// startOver is a restart with no pledge, and so is safe even if a candidate only named a life that had ended.
func (c *Core) startOver(lost bool) {
	if c.role == raft.StateLeader {
		c.explain(outlived)
	}
	c.drain()
	c.boot, c.trust, c.fencedAt, c.confirmed = c.newBoot(), quorum.Suspect, 0, false
	c.held, c.voucher.vouchEnds = nil, 0
	c.disown(lost)
	c.restartRaft()
	c.helloAll()
}

func (c *Core) newBoot() uint64 { return c.rand.Uint64()<<32 | uint64(c.opts.Process) | 1 }

// mayBeOutlived says whether a term's leader may be counting on entries that only another life has stored.
func (c *Core) mayBeOutlived(term uint64) bool {
	return c.fencedAt < term && c.pledge.roster.Told < term && c.log.last().Term < term
}
