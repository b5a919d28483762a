package quorum

import "slices"

// Members is a group as of one entry of its log. It is immutable.
type Members struct {
	// Outgoing is the old voters during a joint change, and otherwise empty. It and Voters are the two halves.
	Voters, Outgoing, Learners []NodeID
	// All has the voters first.
	All []NodeID
}

// NewMembers keeps its arguments.
func NewMembers(voters, outgoing, learners []NodeID) Members {
	return Members{voters, outgoing, learners, Union(voters, outgoing, learners)}
}

// Joint says whether the voters are changing.
func (m *Members) Joint() bool { return len(m.Outgoing) > 0 }

// Has says whether a node is a member.
func (m *Members) Has(id NodeID) bool { return slices.Contains(m.All, id) }

// Votes says whether a node votes in either half.
func (m *Members) Votes(id NodeID) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Outgoing, id)
}

// Electorate lists the voters of both halves.
func (m *Members) Electorate() []NodeID {
	return slices.Sorted(slices.Values(Union(m.Voters, m.Outgoing)))
}

// Elects says whether these votes win an election: in each half, those of a Trusted majority or of everyone.
func (m *Members) Elects(vote func(NodeID) (Trust, bool)) bool {
	for _, half := range [][]NodeID{m.Voters, m.Outgoing} {
		var granted, trusted int
		for _, id := range half {
			if trust, ok := vote(id); ok {
				granted++
				if trust == Trusted {
					trusted++
				}
			}
		}
		if granted < len(half) && trusted < Majority(len(half)) {
			return false
		}
	}
	return len(m.Voters) > 0
}

// Majority says whether ok holds for most voters of each half.
func (m *Members) Majority(ok func(NodeID) bool) bool {
	return m.Elects(func(id NodeID) (Trust, bool) { return Trusted, ok(id) })
}

// Blanks returns how many votes an election counts from replicas that remember nothing. It is less than a majority
// of either half, but for a sole voter's. Any more may be former members, which would have known better.
func (m *Members) Blanks() int {
	fewest := len(m.Voters)
	if m.Joint() {
		fewest = min(fewest, len(m.Outgoing))
	}
	return max(1, Tolerance(fewest))
}

// Small says whether no half has more than MinSize voters. A replica that is not Trusted is then admitted
// only with the votes of all the others, so any one of them can tell whether it has lived elsewhere since its pledge.
func (m *Members) Small() bool { return max(len(m.Voters), len(m.Outgoing)) <= MinSize }

// Witnesses says whether one node's roster can confirm another's pledge. It speaks only for the halves that it votes in.
func (m *Members) Witnesses(witness, marked NodeID) bool {
	beside := func(half []NodeID) bool { return slices.Contains(half, witness) || !slices.Contains(half, marked) }
	return m.Small() && beside(m.Voters) && beside(m.Outgoing)
}

// Widens says whether a majority of all members may stand in for the voters, since it meets every quorum
// of this membership, and of those before and after it.
func (m *Members) Widens() bool {
	return len(m.All) == MinSize && len(m.Voters) > 1 && len(m.Outgoing) != 1
}

// AsPlaced is the placement of a group that has been given none.
func (m *Members) AsPlaced() Placement { return Placement{m.All, max(MinSize, len(m.Voters))} }
