package quorum

import (
	"cmp"
	"slices"
)

// RosterLength is how many admissions a roster lists. It must fit in a pledge.
const RosterLength = 8

// Life names a process, by the low half of its replicas' boots. It is never 0.
type Life uint32

// Unnamed stands for any lives of its node up to its term. A release that takes it for one life gives its pledge up, which is safe.
const Unnamed Life = 1

// Admission says that the winner of term may have let a new life of a node follow it.
type Admission struct {
	Node NodeID
	Life Life
	Term uint64
}

// Roster is what a replica knows of its group's admissions. All its terms are of one lineage.
type Roster struct {
	// The list is complete for the terms after From. That covers each election that the
	// replica voted in, and each term up to Told in which an entry was committed.
	From uint64
	// Told is the last term whose leader's roster this one includes.
	Told uint64
	// List has the newest first, and each life once.
	List [RosterLength]Admission
}

// Admissions returns the part of the list that is in use.
func (r *Roster) Admissions() []Admission {
	if n := slices.Index(r.List[:], Admission{}); n >= 0 {
		return r.List[:n]
	}
	return r.List[:]
}

// Add lists an admission, and makes room for it if need be.
func (r *Roster) Add(a Admission) {
	list := r.Admissions()
	i := slices.IndexFunc(list, func(b Admission) bool { return b.Node == a.Node && b.Life == a.Life })
	if i >= 0 && list[i].Term >= a.Term || a.Term <= r.unnamedTo(a.Node) {
		return
	}
	covered := func(b Admission) bool {
		return b.Node == a.Node && (b.Life == a.Life || a.Life == Unnamed && b.Term <= a.Term)
	}
	list = append(slices.DeleteFunc(slices.Clone(list), covered), a)
	slices.SortFunc(list, func(a, b Admission) int {
		return cmp.Or(cmp.Compare(b.Term, a.Term), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Life, b.Life))
	})
	if len(list) > RosterLength {
		list = r.shorten(list)
	}
	clear(r.List[copy(r.List[:], list):])
}

// shorten makes one unnamed admission of the oldest two of the node that has most, so that one node's restarts void no other's pledge.
// Only a list that has more nodes than can vote by pledges gives up its oldest, which is how former members leave it.
func (r *Roster) shorten(list []Admission) []Admission {
	places := map[NodeID][]int{list[0].Node: nil} // the newest does not count, since its node's pledge is about to be judged
	var most []int
	for i := 1; i < len(list); i++ {
		node := list[i].Node
		if places[node] = append(places[node], i); len(places[node]) > len(most) {
			most = places[node]
		}
	}
	if len(places) > MinSize {
		r.From = max(r.From, list[RosterLength].Term)
		return list[:RosterLength]
	}
	merged, oldest := most[len(most)-2], most[len(most)-1]
	list[merged].Life = Unnamed
	return slices.Delete(list, oldest, oldest+1)
}

// Retire makes room in a full list. It merges the admissions of a node up to the term in which its pledge was proven, which cost that pledge nothing.
func (r *Roster) Retire(node NodeID, proven uint64) {
	past := func(a Admission) bool { return a.Node == node && a.Term <= proven }
	if r.List[RosterLength-1] == (Admission{}) {
		return
	}
	if i := slices.IndexFunc(r.List[:], past); i >= 0 && slices.ContainsFunc(r.List[i+1:], past) {
		r.Add(Admission{node, Unnamed, r.List[i].Term})
	}
}

func (r *Roster) unnamedTo(node NodeID) (term uint64) {
	for _, a := range r.Admissions() {
		if a.Node == node && a.Life == Unnamed {
			term = max(term, a.Term)
		}
	}
	return term
}

// NamesAfter returns the term after which the list names every life of a node.
func (r *Roster) NamesAfter(node NodeID) uint64 { return max(r.From, r.unnamedTo(node)) }

// Join takes in what another replica knows.
func (r *Roster) Join(other *Roster) {
	if other.Told > r.Told {
		if r.From <= other.Told { // that leader's roster covers whatever this one had missed
			r.From = other.From
		}
		r.From, r.Told = max(r.From, other.From), other.Told
	}
	for _, a := range slices.Backward(other.Admissions()) { // the oldest may make room
		r.Add(a)
	}
}
