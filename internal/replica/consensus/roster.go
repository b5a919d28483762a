package consensus

import (
	"cmp"
	"math"
	"slices"
)

// A Mark shows only that a disk is as one machine last saw it. The replica may have
// lived on another machine since, and then its mark is as old as the disk.
//
// Such a life starts with no mark that counts. So it takes entries only in a term whose
// election every other voter took part in, and whose candidate named it. The names make up
// the roster, which every Hello and every message of an election carries. Whoever could
// later vote beside the old disk has therefore heard of the newer life, or knows that it
// may have missed one.
//
// The roster is kept in the Mark, not on the disk, and before any vote or entry that it covers is written.
// A replica with no mark is no witness until it is Trusted, and by then its leader has told it everything.

// rosterLength is how many admissions a roster lists. It must fit in a mark.
const rosterLength = 8

// life names a process, by the low half of its replicas' boots. It is never 0.
type life uint32

// unnamed stands for any lives of its node up to its term. A release that takes it for one life gives its mark up, which is safe.
const unnamed life = 1

func lifeOf(boot uint64) life { return life(boot) | 1 }

// admission says that the winner of term may have let a new life of a node follow it.
type admission struct {
	node NodeID
	life life
	term uint64
}

// roster is what a replica knows of its group's admissions. All its terms are of one lineage.
// Its encoded form is the fields in this order, as varints, with the other terms xored with from.
type roster struct {
	// The list is complete for the terms after from. That covers each election that the
	// replica voted in, and each term up to told in which an entry was committed.
	from uint64
	// told is the last term whose leader's roster this one includes.
	told uint64
	// list has the newest first, and each life once.
	list [rosterLength]admission
}

// unwitting is the roster of a replica that has reached term, and remembers no admission.
func unwitting(term uint64) roster {
	return roster{from: term, told: Lineage(term) << lineageShift}
}

func (r *roster) admissions() []admission {
	if n := slices.Index(r.list[:], admission{}); n >= 0 {
		return r.list[:n]
	}
	return r.list[:]
}

func (r *roster) add(a admission) {
	list := r.admissions()
	i := slices.IndexFunc(list, func(b admission) bool { return b.node == a.node && b.life == a.life })
	if i >= 0 && list[i].term >= a.term || a.term <= r.unnamedTo(a.node) {
		return
	}
	covered := func(b admission) bool {
		return b.node == a.node && (b.life == a.life || a.life == unnamed && b.term <= a.term)
	}
	list = append(slices.DeleteFunc(slices.Clone(list), covered), a)
	slices.SortFunc(list, func(a, b admission) int {
		return cmp.Or(cmp.Compare(b.term, a.term), cmp.Compare(a.node, b.node), cmp.Compare(a.life, b.life))
	})
	if len(list) > rosterLength {
		list = r.shorten(list)
	}
	clear(r.list[copy(r.list[:], list):])
}

// shorten makes one unnamed admission of the oldest two of the node that has most, so that one node's restarts void no other's mark.
// Only a list that has more nodes than can vote gives up its oldest, which is how former members leave it.
func (r *roster) shorten(list []admission) []admission {
	places := map[NodeID][]int{list[0].node: nil} // the newest does not count, since its node's mark is about to be judged
	var most []int
	for i := 1; i < len(list); i++ {
		node := list[i].node
		if places[node] = append(places[node], i); len(places[node]) > len(most) {
			most = places[node]
		}
	}
	if len(places) > MaxVoters {
		r.from = max(r.from, list[rosterLength].term)
		return list[:rosterLength]
	}
	merged, oldest := most[len(most)-2], most[len(most)-1]
	list[merged].life = unnamed
	return slices.Delete(list, oldest, oldest+1)
}

// retire makes room in a full list. It merges the admissions of a node up to the term in which its mark was proven, which cost that mark nothing.
func (r *roster) retire(node NodeID, proven uint64) {
	past := func(a admission) bool { return a.node == node && a.term <= proven }
	if r.list[rosterLength-1] == (admission{}) {
		return
	}
	if i := slices.IndexFunc(r.list[:], past); i >= 0 && slices.ContainsFunc(r.list[i+1:], past) {
		r.add(admission{node, unnamed, r.list[i].term})
	}
}

func (r *roster) unnamedTo(node NodeID) (term uint64) {
	for _, a := range r.admissions() {
		if a.node == node && a.life == unnamed {
			term = max(term, a.term)
		}
	}
	return term
}

// namesAfter returns the term after which the list names every life of a node.
func (r *roster) namesAfter(node NodeID) uint64 { return max(r.from, r.unnamedTo(node)) }

// join takes in what another replica knows.
func (r *roster) join(other *roster) {
	if other.told > r.told {
		if r.from <= other.told { // that leader's roster covers whatever this one had missed
			r.from = other.from
		}
		r.from, r.told = max(r.from, other.from), other.told
	}
	for _, a := range slices.Backward(other.admissions()) { // the oldest may make room
		r.add(a)
	}
}

func (r *roster) appendTo(b []byte) []byte {
	list := r.admissions()
	b = appendNumbers(b, r.from, r.told^r.from, uint64(len(list)))
	for _, a := range list {
		b = appendNumbers(b, uint64(a.node), uint64(a.life), a.term^r.from)
	}
	return b
}

func (d *decoder) roster() (r roster) {
	r.from = d.number()
	r.told = d.number() ^ r.from
	for i := range d.atMost(rosterLength) {
		r.list[i] = admission{NodeID(d.atMost(math.MaxUint32)), life(d.atMost(math.MaxUint32)) | 1, d.number() ^ r.from}
	}
	return r
}

// testimony is the roster that this replica can answer for. Entries may come before their leader's roster.
func (c *Core) testimony() roster {
	r := c.mark.roster
	if last := c.log.last().Term; last > r.told {
		r.from = max(r.from, last)
	}
	return r
}

// admitLives begins this replica's campaign. It will let exactly these lives follow, and names them before any vote.
func (c *Core) admitLives() {
	if c.trust == Suspect {
		c.mark.roster.add(admission{c.opts.ID, lifeOf(c.boot), c.Term})
	}
	for _, id := range c.known() {
		p := c.peers[id]
		p.fence = 0
		if p.trust == Suspect && !p.gone && c.now-p.heard < patientFor {
			p.fence = p.boot
			c.mark.roster.add(admission{id, lifeOf(p.boot), c.Term})
		}
	}
	c.renewMark()
}

// announceRoster tells the members what their new leader knows, ahead of its first entry.
func (c *Core) announceRoster() {
	for _, id := range c.members.all {
		if id != c.opts.ID {
			c.hello(id, flagAnswer)
		}
	}
}

// witness takes in the roster of a message of this replica's lineage, and judges the mark by it.
func (c *Core) witness(from NodeID, m *Message) {
	before := c.mark.roster
	theirs := c.rosterOf(from, m)
	c.mark.roster.join(theirs)
	c.peer(from).doubts = theirs.namesAfter(c.opts.ID) > c.mark.proven
	if c.inherited {
		c.judgeMark(theirs)
	}
	if c.mark.roster != before {
		c.renewMark()
	}
}

// rosterOf returns m's roster. A release that sends none says only which term its sender has reached.
func (c *Core) rosterOf(from NodeID, m *Message) *roster {
	switch {
	case m.testimony != nil:
		return &m.testimony.roster
	case m.Kind == Hello && from == c.leader && m.Term == c.Term:
		return &roster{from: m.Term, told: m.Term}
	case m.Kind == Hello || m.has(flagReject):
		return new(unwitting(m.Term))
	case m.Kind == Vote:
		c.mark.roster.from = max(c.mark.roster.from, m.Term)
	}
	return new(unwitting(m.Term - 1)) // m.Term is that of the election at hand
}
