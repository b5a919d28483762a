package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// membership is the group as of one applied entry. It is immutable.
type membership struct {
	id   EntryID
	conf *pb.ConfState
	// outgoing is the old voters during a joint change, and otherwise empty.
	voters, outgoing, learners []NodeID
	all                        []NodeID // voters first
}

func newMembership(id EntryID, conf *pb.ConfState) membership {
	m := membership{
		id: id, conf: pb.EnsureConfState(conf), voters: convert[NodeID](conf.Voters),
		outgoing: convert[NodeID](conf.VotersOutgoing), learners: convert[NodeID](conf.Learners),
	}
	m.all = union(m.voters, m.outgoing, m.learners)
	return m
}

func convert[To, From NodeID | uint64](ids []From) []To {
	var out []To
	for _, id := range ids {
		out = append(out, To(id))
	}
	slices.Sort(out)
	return out
}

// union keeps the order of first appearance.
func union(lists ...[]NodeID) []NodeID {
	var out []NodeID
	for _, id := range slices.Concat(lists...) {
		if !slices.Contains(out, id) {
			out = append(out, id)
		}
	}
	return out
}

func (m *membership) joint() bool { return len(m.outgoing) > 0 }

func (m *membership) has(id NodeID) bool { return slices.Contains(m.all, id) }

func (m *membership) votes(id NodeID) bool {
	return slices.Contains(m.voters, id) || slices.Contains(m.outgoing, id)
}

// accompanies says whether a votes in each half that b votes in.
func (m *membership) accompanies(a, b NodeID) bool {
	in := func(half []NodeID) bool { return slices.Contains(half, a) || !slices.Contains(half, b) }
	return in(m.voters) && in(m.outgoing)
}

// electorate lists the voters of both halves.
func (m *membership) electorate() []NodeID {
	return slices.Sorted(slices.Values(union(m.voters, m.outgoing)))
}

// elects is invariant 1: it says whether these votes win an election.
func (m *membership) elects(vote func(NodeID) (Trust, bool)) bool {
	for _, half := range [][]NodeID{m.voters, m.outgoing} {
		var granted, trusted int
		for _, id := range half {
			if trust, ok := vote(id); ok {
				granted++
				if trust == Trusted {
					trusted++
				}
			}
		}
		if granted < len(half) && 2*trusted <= len(half) {
			return false
		}
	}
	return len(m.voters) > 0
}

// majority says whether ok holds for most voters of each half.
func (m *membership) majority(ok func(NodeID) bool) bool {
	return m.elects(func(id NodeID) (Trust, bool) { return Trusted, ok(id) })
}

// placement is the members wanted: those given to Place, or else the present ones.
func (c *Core) placement() []NodeID {
	if len(c.placed) > 0 {
		return c.placed
	}
	return c.members.all
}

// acquaintances is every other node that is, or should be, a member.
func (c *Core) acquaintances() []NodeID {
	return union([]NodeID{c.opts.ID}, c.members.all, c.placed)[1:]
}

// decreeType marks an entry that sets the membership outright: a group's first,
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
	c.members, c.narrow = newMembership(idOf(e), mustUnmarshal(e, new(pb.ConfState))), nil
	c.restartRaft()
}

func (c *Core) applyChange(e *pb.Entry) {
	heir := first(c.members.voters, func(id NodeID) bool { return c.role == raft.StateLeader && c.usable(id) })
	before := c.members.all
	c.members = newMembership(idOf(e), c.stir().ApplyConfChange(mustUnmarshal(e, new(pb.ConfChangeV2))))
	c.assert(len(c.members.voters) > 0 && max(len(c.members.voters), len(c.members.outgoing)) <= MaxVoters, "a group has no voters, or too many")
	// Who must be heard after a restart depends on knowing that this committed.
	c.write(c.log.last(), nil)
	if c.role == raft.StateLeader {
		c.changing, c.review = false, true
		if gone := first(before, func(id NodeID) bool { return !c.members.has(id) }); gone != 0 {
			c.hello(gone, flagAnswer) // its heartbeats end, and it would wait for them while this node is alive
		}
		if c.members.votes(c.opts.ID) {
			c.stir().Tick()
		} else if heir != 0 { // it was elected halfway through its own removal
			c.send(heir, Message{Kind: TimeoutNow, Term: c.Term})
		}
	}
}

// change proposes a membership change; with no steps, the end of a joint one.
func (c *Core) change(transition pb.ConfChangeTransition, steps ...*pb.ConfChangeSingle) {
	c.changing = c.stir().ProposeConfChange(&pb.ConfChangeV2{Transition: &transition, Changes: steps}) == nil
}

func changeStep(kind pb.ConfChangeType, id NodeID) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(id))}
}

// converge takes one step towards the placement. It returns false if there is
// none to take, or if the next one is this leader's own removal.
func (c *Core) converge() bool {
	const simple, joint = pb.ConfChangeTransitionAuto, pb.ConfChangeTransitionJointExplicit
	m, placed := &c.members, c.placement()
	for _, id := range placed {
		if !m.has(id) {
			c.change(simple, changeStep(pb.ConfChangeAddLearnerNode, id))
			return true
		}
	}
	wanted := c.wantedVoters()
	ready := func(id NodeID) bool {
		// A third voter can only help, however far behind. A second one would
		// hold up every commit, and a fourth takes the place of a good one.
		return !m.votes(id) && (c.current(id, second) || len(m.voters) == 2 && c.working(id) && !c.peer(id).blank)
	}
	in := first(wanted, ready)
	leaving := func(id NodeID) bool { return id != c.opts.ID && !slices.Contains(wanted, id) }
	dead := first(m.voters, c.dead)
	out := dead
	if out == 0 {
		out = first(m.voters, leaving)
	}
	if dead == 0 && len(m.voters) == MaxVoters && in != 0 {
		in, out = c.exchange(every(wanted, ready), every(m.voters, leaving))
	}
	remaining := func() bool { // will keep committing without out
		return first(m.voters, func(id NodeID) bool { return id != out && !c.current(id, second) }) == 0
	}
	complete := first(wanted, func(id NodeID) bool { return !m.votes(id) }) == 0 && len(wanted) == min(len(placed), MaxVoters)
	stray := first(m.learners, func(id NodeID) bool { return !slices.Contains(placed, id) })
	switch {
	case in != 0 && len(m.voters) < MaxVoters:
		c.change(joint, changeStep(pb.ConfChangeAddNode, in))
	case in != 0 && out != 0:
		c.change(joint, changeStep(pb.ConfChangeAddNode, in), changeStep(pb.ConfChangeAddLearnerNode, out))
	case out != 0 && (complete || out == dead && len(m.voters) > 2 && c.forfeits(out) && !c.forbearing()) && remaining():
		// Without the dead voter both others hold every commit, so either can restart.
		c.change(joint, changeStep(pb.ConfChangeAddLearnerNode, out))
	case stray != 0:
		c.change(simple, changeStep(pb.ConfChangeRemoveNode, stray))
	default:
		return false
	}
	return true
}

// exchange pairs a newcomer with a sound voter that is leaving, so that the voters span no fewer zones
// on the way than at either end. It returns zeros if the right newcomer is not ready, or must replace this leader.
func (c *Core) exchange(ready, leaving []NodeID) (in, out NodeID) {
	voters, placed := c.members.voters, c.placement()
	least := min(c.zones(voters), c.zones(placed[:min(len(placed), MaxVoters)]))
	for _, in := range ready {
		for _, out := range leaving {
			next := slices.Clone(voters)
			if next[slices.Index(next, out)] = in; c.zones(next) >= least {
				return in, out
			}
		}
	}
	return 0, 0
}

func (c *Core) zones(ids []NodeID) int {
	zones := map[string]bool{}
	for _, id := range ids {
		zones[c.env.Zone(id)] = true
	}
	return len(zones)
}

// wantedVoters is the first members of the placement that are not dead.
func (c *Core) wantedVoters() []NodeID {
	wanted := slices.DeleteFunc(slices.Clone(c.placement()), c.dead)
	return wanted[:min(len(wanted), MaxVoters)]
}

func first(ids []NodeID, ok func(NodeID) bool) NodeID {
	if i := slices.IndexFunc(ids, ok); i >= 0 {
		return ids[i]
	}
	return 0
}

func every(ids []NodeID, ok func(NodeID) bool) []NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id NodeID) bool { return !ok(id) })
}
