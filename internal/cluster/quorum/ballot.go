package quorum

import (
	"maps"
	"slices"
)

// Proof is what shows that a replica has forgotten nothing, though it may not be Trusted yet.
type Proof uint8

const (
	// Unproven replicas have nothing to show.
	Unproven Proof = iota
	// ByPledge counts only beside a witness, whose roster would name any later life of the replica.
	ByPledge
	// Certain needs no witness, as after an operator's word.
	Certain
)

// Vote is one that a candidate has been granted.
type Vote struct {
	Trust Trust
	// Proof is ByPledge only if the voter has judged that by the candidate's roster.
	Proof Proof
	// Blank says that the voter has no memory by which to judge the candidate.
	Blank bool
	// Newborn says that it may have started after the campaign did. Unless it is shown to have forgotten nothing,
	// its vote is void. Or else disks that went bad one after another could all vote twice in the term.
	Newborn bool
	// From is that of the voter's roster, which names the candidate's own lives after NamesAfter.
	From, NamesAfter uint64
}

// Ballot counts one round of a candidate's votes, or of its pre-votes.
type Ballot struct {
	Candidate NodeID
	// OfSurvivors says that the voters are all that is left of a group. Every one of them must vote, blank or not.
	OfSurvivors bool

	votes map[NodeID]Vote // with the weight of each as its Trust
	// blanks are in the order of their votes, and include those that do not count.
	blanks []NodeID
}

// Cast adds a vote, and says whether it counts.
func (b *Ballot) Cast(m *Members, from NodeID, v Vote) bool {
	v.Trust = Weight(v.Trust, v.Proof == Certain || v.Proof == ByPledge && m.Witnesses(b.Candidate, from))
	if v.Newborn && v.Trust != Trusted {
		return false
	}
	if v.Blank && !b.OfSurvivors {
		if b.blanks = Union(b.blanks, []NodeID{from}); slices.Index(b.blanks, from) >= m.Blanks() {
			return false
		}
	}
	if b.votes == nil {
		b.votes = map[NodeID]Vote{}
	}
	b.votes[from] = v
	return true
}

// Won says whether the votes suffice. The candidate's proof is given anew, since any roster may
// disprove its pledge. That was last proven in a term, to which every voter's roster must reach back.
func (b *Ballot) Won(m *Members, own Proof, proven uint64) bool {
	if b.OfSurvivors {
		return m.Elects(func(id NodeID) (Trust, bool) { return Suspect, b.Has(id) })
	}
	witnessed := own == ByPledge && m.Small()
	for _, v := range b.votes {
		witnessed = witnessed && v.NamesAfter <= proven
	}
	return b.Has(b.Candidate) && m.Elects(func(id NodeID) (Trust, bool) {
		v, ok := b.votes[id]
		return Weight(v.Trust, id == b.Candidate && (own == Certain || witnessed)), ok
	})
}

// Has says whether a node's vote has been counted.
func (b *Ballot) Has(id NodeID) bool { _, ok := b.votes[id]; return ok }

// HasBlank says whether any of them was blank.
func (b *Ballot) HasBlank() bool { return slices.ContainsFunc(b.blanks, b.Has) }

// Voters lists those nodes in order.
func (b *Ballot) Voters() []NodeID { return slices.Sorted(maps.Keys(b.votes)) }

// From returns the term after which their rosters are all complete.
func (b *Ballot) From() (term uint64) {
	for _, v := range b.votes {
		term = max(term, v.From)
	}
	return term
}

// Withdraw drops the votes so far, and the candidate's own too.
func (b *Ballot) Withdraw() { clear(b.votes) }
