package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// An operator may know what no replica can: that its disk was not restored. It is
// then intact, as by a pledge.
//
// The missing node may be one of only two voters. The survivors then widen the
// electorate to all three members, in memory. Every quorum of the real membership,
// and of those before and after it, meets every two of those three, so this is
// ordinary Raft. The winner commits one decree that makes all three voters.

// vouchLasts is how long the electorate may be widened, after the operator's word.
const vouchLasts = 10 * second

type voucher struct {
	core      *Core
	vouchEnds ticks
	// narrow is the real membership, while members is widened.
	narrow *membership
}

// Vouch takes the operator's word that this replica's disk has lost nothing. It does
// nothing if the group has a leader, or the replica knows better.
func (c *Core) Vouch() {
	if c.leader == 0 && !c.halted && c.voucher.credible() {
		c.pledgeIntact()
		c.voucher.vouchEnds = c.now + vouchLasts
		c.write(c.log.last(), nil) // which renews the pledge
		c.helloAll()
	}
}

func (v *voucher) credible() bool {
	c := v.core
	return !c.lost && c.log.lastIndex() > 0 && !c.log.last().Before(c.Floor)
}

// vouchable says whether the group waits, and a Vouch to the replicas in reach would end that.
func (v *voucher) vouchable() bool {
	c := v.core
	if c.leader != 0 || c.applier.replaying || !v.credible() {
		return false
	}
	if c.members.Elects(c.rollCall.present) && v.outvoted() == 0 {
		return c.awaitsThird() && !c.outdated()
	}
	wide, ok := c.members.widened()
	return c.members.Majority(c.rollCall.here) || ok && wide.Majority(c.rollCall.here)
}

// outvoted returns a peer that waits under a later membership than this replica's log holds, while a
// voter is away. This replica's own count of the votes then means nothing: it may have none itself.
func (v *voucher) outvoted() NodeID {
	c := v.core
	if !slices.ContainsFunc(c.members.Electorate(), func(id NodeID) bool { return !c.rollCall.here(id) }) {
		return 0
	}
	return quorum.First(c.members.All, func(id NodeID) bool {
		p := c.peers[id]
		return p != nil && c.rollCall.here(id) && !p.led && c.knowsLaterMembers(id)
	})
}

// widened makes all members voters, if that is safe.
func (m *membership) widened() (membership, bool) {
	if !m.Widens() {
		return membership{}, false
	}
	return votersOnly(m.id, m.All), true
}

func (v *voucher) tickWidening() {
	c := v.core
	if c.applier.replaying && c.now < v.vouchEnds { // it does not know the membership yet
		v.vouchEnds++
		return
	}
	switch wanted := c.leader == 0 && (c.now < v.vouchEnds || c.survivor.convened != nil); {
	case v.narrow != nil && !wanted:
		c.drain()
		v.unwiden()
	case v.narrow != nil || !wanted || c.receiving:
	case c.survivor.convened != nil:
		v.widen(votersOnly(c.members.id, quorum.Union(c.survivor.convened, []NodeID{c.opts.ID})))
	case !c.members.Elects(c.rollCall.present):
		if wide, ok := c.members.widened(); ok && slices.Contains(wide.Voters, c.opts.ID) && wide.Elects(c.rollCall.present) {
			v.widen(wide)
		}
	}
}

func (v *voucher) widen(to membership) {
	c := v.core
	c.drain()
	v.narrow, c.members = new(c.members), to
	c.restartRaft()
}

func (v *voucher) unwiden() {
	if v.narrow != nil {
		v.core.members, v.narrow = *v.narrow, nil
		v.core.restartRaft()
	}
}

// ratify proposes the widened membership. Raft parses a decree as its own old form of change, and lets it pass.
func (v *voucher) ratify() {
	c := v.core
	proposal := &pb.Message{Type: new(pb.MsgProp), From: new(uint64(c.opts.ID)), Entries: []*pb.Entry{decree(EntryID{}, c.members.Voters, nil)}}
	c.changing = c.role == raft.StateLeader && c.stir().Step(proposal) == nil
}
