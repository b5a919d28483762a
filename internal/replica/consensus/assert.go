package consensus

import (
	"fmt"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// assert stays on in production. A replica that has broken a rule must stop before it stores or sends
// the result: the others go on without it, and it starts again from its disk, as a Suspect.
func (c *Core) assert(holds bool, rule string) {
	if !holds {
		c.breach(rule)
	}
}

func (c *Core) breach(rule string) {
	panic(fmt.Sprintf("replication: %s (node %d, %v in term %d, trust %d, applied %v, committed %d, last %v, voters %v)",
		rule, c.opts.ID, c.role, c.Term, c.trust, c.applied, c.commit, c.log.last(), c.members.Electorate()))
}

// assertWritable checks a record before it is queued for the disk.
func (c *Core) assertWritable(r *Record) {
	was := c.promised
	c.assert(r.Term >= was.Term, "the term fell")
	c.assert(r.Term > was.Term || was.Vote == 0 || r.Vote == was.Vote, "a second vote in one term")
	c.assert(c.log.holds(r.Prev), "a record does not join the log")
	last := r.Prev
	for _, e := range r.Entries {
		id := idOf(e)
		c.assert(id.Index == last.Index+1 && id.Term >= last.Term, "entries are out of order")
		c.assert(id.Index > c.committed || c.log.holds(id), "a committed entry is overwritten")
		last = id
	}
	c.assert(last.Term <= r.Term, "an entry is from a later term than the replica")
	c.assert(last.Index >= r.Commit, "the log ends before its commit index")
}

// assertDurable checks a reply that is about to be sent, or counted by this replica itself.
func (c *Core) assertDurable(r *reply) {
	switch {
	case r.has(flagReject) || r.Term != c.Term:
	case r.Kind == VoteReply:
		c.assert(c.Vote == r.to && c.pledge.Term == c.Term && c.pledge.Vote == r.to, "a vote is given before it is on disk")
	case r.Kind == AppendReply && r.Log.Index > 0: // 0 only tells an earlier leader of this term
		c.assert(c.trust != quorum.Suspect, "a replica takes entries before it is fenced")
		c.assert(r.Log.Index <= max(c.pledge.Last.Index, c.commit), "an entry is acknowledged before it is on disk")
	}
}
