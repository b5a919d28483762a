package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/core/quorum"
)

// An operator may know what no replica can: that its disk was not restored. It is
// then intact, as by a mark.
//
// The missing node may be one of only two voters. The survivors then widen the
// electorate to all three members, in memory. Every quorum of the real membership,
// and of those before and after it, meets every two of those three, so this is
// ordinary Raft. The winner commits one decree that makes all three voters.

// vouchLasts is how long the electorate may be widened, after the operator's word.
const vouchLasts = 10 * second

type vouching struct {
	vouchEnds ticks
	// narrow is the real membership, while members is widened.
	narrow *membership
}

// Vouch takes the operator's word that this replica's disk has lost nothing. It does
// nothing if the group has a leader, or the replica knows better.
func (c *Core) Vouch() {
	if c.leader == 0 && !c.halted && c.credible() {
		c.markIntact()
		c.vouchEnds = c.now + vouchLasts
		c.write(c.log.last(), nil) // which renews the mark
		c.helloAll()
	}
}

func (c *Core) credible() bool {
	return !c.lost && c.log.lastIndex() > 0 && !c.log.last().Before(c.Floor)
}

// vouchable says whether the group waits, and a Vouch to the replicas in reach would end that.
func (c *Core) vouchable() bool {
	if c.leader != 0 || c.replaying || !c.credible() {
		return false
	}
	if c.members.Elects(c.present) && c.outvoted() == 0 {
		return c.awaitsThird() && !c.outdated()
	}
	wide, ok := c.members.widened()
	return c.members.Majority(c.here) || ok && wide.Majority(c.here)
}

// outvoted returns a peer that waits under a later membership than this replica's log holds, while a
// voter is away. This replica's own count of the votes then means nothing: it may have none itself.
func (c *Core) outvoted() NodeID {
	if !slices.ContainsFunc(c.members.Electorate(), func(id NodeID) bool { return !c.here(id) }) {
		return 0
	}
	return quorum.First(c.members.All, func(id NodeID) bool {
		p := c.peers[id]
		return p != nil && c.here(id) && !p.led && c.knowsLaterMembers(id)
	})
}

// widened makes all members voters, if that is safe.
func (m *membership) widened() (membership, bool) {
	if !m.Widens() {
		return membership{}, false
	}
	return votersOnly(m.id, m.All), true
}

func (c *Core) tickWidening() {
	if c.replaying && c.now < c.vouchEnds { // it does not know the membership yet
		c.vouchEnds++
		return
	}
	switch wanted := c.leader == 0 && (c.now < c.vouchEnds || c.convened != nil); {
	case c.narrow != nil && !wanted:
		c.drain()
		c.unwiden()
	case c.narrow != nil || !wanted || c.receiving:
	case c.convened != nil:
		c.widen(votersOnly(c.members.id, quorum.Union(c.convened, []NodeID{c.opts.ID})))
	case !c.members.Elects(c.present):
		if wide, ok := c.members.widened(); ok && slices.Contains(wide.Voters, c.opts.ID) && wide.Elects(c.present) {
			c.widen(wide)
		}
	}
}

func (c *Core) widen(to membership) {
	c.drain()
	c.narrow, c.members = new(c.members), to
	c.restartRaft()
}

func (c *Core) unwiden() {
	if c.narrow != nil {
		c.members, c.narrow = *c.narrow, nil
		c.restartRaft()
	}
}

// ratify proposes the widened membership. Raft parses a decree as its own old form of change, and lets it pass.
func (c *Core) ratify() {
	proposal := &pb.Message{Type: new(pb.MsgProp), From: new(uint64(c.opts.ID)), Entries: []*pb.Entry{decree(EntryID{}, c.members.Voters, nil)}}
	c.changing = c.role == raft.StateLeader && c.stir().Step(proposal) == nil
}
