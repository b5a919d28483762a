package consensus

import (
	"math"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A Pledge shows only that a disk is as one machine last saw it. The replica may have
// lived on another machine since, and then its pledge is as old as the disk.
//
// Such a life starts with no pledge that counts. So it takes entries only in a term whose
// election every other voter took part in, and whose candidate named it. The names make up
// the roster, which every Hello and every message of an election carries. Whoever could
// later vote beside the old disk has therefore heard of the newer life, or knows that it
// may have missed one.
//
// The roster is kept in the Pledge, not on the disk, and before any vote or entry that it covers is written.
// A replica with no pledge is no witness until it is Trusted, and by then its leader has told it everything.

func lifeOf(boot uint64) quorum.Life { return quorum.Life(boot) | 1 }

// unwitting is the roster of a replica that has reached term, and remembers no admission.
func unwitting(term uint64) quorum.Roster {
	return quorum.Roster{From: term, Told: Lineage(term) << lineageShift}
}

// appendRoster writes the fields in their order, as varints, with the other terms xored with From.
func appendRoster(b []byte, r *quorum.Roster) []byte {
	list := r.Admissions()
	b = appendNumbers(b, r.From, r.Told^r.From, uint64(len(list)))
	for _, a := range list {
		b = appendNumbers(b, uint64(a.Node), uint64(a.Life), a.Term^r.From)
	}
	return b
}

func (d *decoder) roster() (r quorum.Roster) {
	r.From = d.number()
	r.Told = d.number() ^ r.From
	for i := range d.atMost(quorum.RosterLength) {
		r.List[i] = quorum.Admission{Node: NodeID(d.atMost(math.MaxUint32)), Life: quorum.Life(d.atMost(math.MaxUint32)) | 1, Term: d.number() ^ r.From}
	}
	return r
}

// testimony is the roster that this replica can answer for. Entries may come before their leader's roster.
func (c *Core) testimony() quorum.Roster {
	r := c.pledge.roster
	if last := c.log.last().Term; last > r.Told {
		r.From = max(r.From, last)
	}
	return r
}

// admitLives begins this replica's campaign. It will let exactly these lives follow, and names them before any vote.
func (c *Core) admitLives() {
	if c.trust == quorum.Suspect {
		c.pledge.roster.Add(quorum.Admission{Node: c.opts.ID, Life: lifeOf(c.boot), Term: c.Term})
	}
	for _, id := range c.known() {
		p := c.peers[id]
		p.fence = 0
		if p.trust == quorum.Suspect && !p.gone && c.now-p.heard < patientFor {
			p.fence = p.boot
			c.pledge.roster.Add(quorum.Admission{Node: id, Life: lifeOf(p.boot), Term: c.Term})
		}
	}
	c.renewPledge()
}

// announceRoster tells the members what their new leader knows, ahead of its first entry.
func (c *Core) announceRoster() {
	for _, id := range c.members.All {
		if id != c.opts.ID {
			c.hello(id, flagAnswer)
		}
	}
}

// witness takes in the roster of a message of this replica's lineage, and judges the pledge by it.
func (c *Core) witness(from NodeID, m *Message) {
	before := c.pledge.roster
	theirs := c.rosterOf(from, m)
	c.pledge.roster.Join(theirs)
	c.peer(from).doubts = theirs.NamesAfter(c.opts.ID) > c.pledge.proven
	if c.inherited {
		c.judgePledge(theirs)
	}
	c.judgeLife(theirs)
	if c.pledge.roster != before {
		c.renewPledge()
	}
}

// rosterOf returns m's roster. A release that sends none says only which term its sender has reached.
func (c *Core) rosterOf(from NodeID, m *Message) *quorum.Roster {
	switch {
	case m.testimony != nil:
		return &m.testimony.Roster
	case m.Kind == Hello && from == c.leader && m.Term == c.Term:
		return &quorum.Roster{From: m.Term, Told: m.Term}
	case m.Kind == Hello || m.has(flagReject):
		return new(unwitting(m.Term))
	case m.Kind == Vote:
		c.pledge.roster.From = max(c.pledge.roster.From, m.Term)
	}
	return new(unwitting(m.Term - 1)) // m.Term is that of the election at hand
}
