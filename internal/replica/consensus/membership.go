package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// membership is the group as of one applied entry. It is immutable.
type membership struct {
	id   EntryID
	conf *pb.ConfState
	quorum.Members
}

func newMembership(id EntryID, conf *pb.ConfState) membership {
	return membership{id, pb.EnsureConfState(conf), quorum.NewMembers(convert[NodeID](conf.Voters), convert[NodeID](conf.VotersOutgoing), convert[NodeID](conf.Learners))}
}

// votersOnly returns a membership in which all of some nodes vote.
func votersOnly(id EntryID, voters []NodeID) membership {
	return newMembership(id, &pb.ConfState{Voters: convert[uint64](voters)})
}

func convert[To, From NodeID | uint64](ids []From) []To {
	var out []To
	for _, id := range ids {
		out = append(out, To(id))
	}
	slices.Sort(out)
	return out
}

// placement is the one given to Place, or else the present members.
func (c *Core) placement() quorum.Placement {
	if len(c.placed.Nodes) > 0 {
		return c.placed
	}
	return c.members.AsPlaced()
}

// acquaintances is every other node that is, or should be, a member.
func (c *Core) acquaintances() []NodeID {
	return quorum.Union([]NodeID{c.opts.ID}, c.members.All, c.placed.Nodes)[1:]
}

// decreeType is for an entry that sets the membership outright: a group's first,
// and that of a Force or a Vouch. Raft's old form of change is otherwise unused.
const decreeType = pb.EntryConfChange

func decree(id EntryID, voters, learners []NodeID) *pb.Entry {
	conf := &pb.ConfState{Voters: convert[uint64](voters), Learners: convert[uint64](learners)}
	return newEntry(id, decreeType, mustMarshal(conf))
}

func mustUnmarshal[M proto.Message](e *pb.Entry, m M) M {
	if err := proto.Unmarshal(e.Data, m); err != nil {
		panic(err) // the entry was checksummed all the way from its proposer
	}
	return m
}

func (c *Core) applyDecree(e *pb.Entry) {
	c.members, c.voucher.narrow = newMembership(idOf(e), mustUnmarshal(e, new(pb.ConfState))), nil
	c.survivor.convened = nil
	c.restartRaft()
}

func (c *Core) applyChange(e *pb.Entry) {
	heir := quorum.First(c.members.Voters, func(id NodeID) bool { return c.role == raft.StateLeader && c.rollCall.usable(id) })
	before, most := c.members.All, max(quorum.MaxSize, len(c.members.Voters)) // survivors may have been more
	c.members = newMembership(idOf(e), c.stir().ApplyConfChange(mustUnmarshal(e, new(pb.ConfChangeV2))))
	c.assert(len(c.members.Voters) > 0 && len(c.members.Voters) <= most, "a group has no voters, or too many")
	// Who must be heard after a restart depends on knowing that this committed.
	c.write(c.log.last(), nil)
	if c.role == raft.StateLeader {
		c.changing, c.review = false, true
		if gone := quorum.First(before, func(id NodeID) bool { return !c.members.Has(id) }); gone != 0 {
			c.hello(gone, flagAnswer) // its heartbeats end, and it would wait for them while this node is alive
		}
		if c.members.Votes(c.opts.ID) {
			c.stir().Tick()
		} else if heir != 0 { // it was elected halfway through its own removal
			c.send(heir, Message{Kind: TimeoutNow, Term: c.Term})
		}
	}
}
