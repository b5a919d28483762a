package consensus

import (
	"math"
	"slices"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A Suspect replica's vote counts only in a unanimous election, since its disk may
// be old. A Pledge can show that it is not. The replica is then intact: it is fenced
// like any other, but its vote counts as a Trusted one's meanwhile, beside a voter
// whose roster shows that the replica has had no other life since.

const (
	pledgeVersion = 2
	// pledgedLives is how many of the replica's lives a pledge lists.
	pledgedLives = 6
)

// Pledge is the last that a replica has promised. It must be kept where it outlives
// the process, and is never restored with the disk. The zero value says that the
// disk has lost something. Its stored form is pledgeVersion and the fields, as varints.
type Pledge struct {
	Promises
	// Last is the end of the durable log, and At the record that says so.
	Last EntryID
	At   Position
	// proven is the last term for which more than a pledge has shown the disk to be whole.
	// Any later life of the replica was admitted in a later term.
	proven uint64
	// lives are some that have kept this pledge, newest first.
	lives  [pledgedLives]quorum.Life
	roster quorum.Roster
	// backed is the last entry that is known to be backed.
	backed uint64
}

// AppendTo appends the stored form of m, of under 256 bytes, to b.
func (m *Pledge) AppendTo(b []byte) []byte {
	b = appendNumbers(b, pledgeVersion, m.Term, uint64(m.Vote), m.Floor.Term, m.Floor.Index, m.Last.Term, m.Last.Index, uint64(m.At), m.proven)
	for _, l := range m.lives {
		b = appendNumbers(b, uint64(l))
	}
	return appendNumbers(appendRoster(b, &m.roster), m.backed)
}

// ParsePledge reads what Pledge.AppendTo wrote, in this version or the one before.
func ParsePledge(b []byte) (Pledge, error) {
	d := decoder{rest: b}
	version := d.number()
	m := Pledge{Promises: Promises{Term: d.number(), Vote: NodeID(d.atMost(math.MaxUint32)), Floor: d.id()}, Last: d.id(), At: Position(d.number())}
	switch version {
	case 1: // four times: one of its boots, and a peer with that one's
		m.proven, m.roster = m.Last.Term, unwitting(m.Term)
		for i := range 4 {
			if boot := d.number(); boot != 0 {
				m.lives[i] = lifeOf(boot)
			}
			d.id()
		}
	case pledgeVersion:
		m.proven = d.number()
		for i := range m.lives {
			m.lives[i] = quorum.Life(d.atMost(math.MaxUint32))
		}
		m.roster, m.backed = d.roster(), d.number()
	default:
		return Pledge{}, errVersion
	}
	return m, d.finish()
}

// keeps says whether s honours all that m promised. It may have gone further.
func (s *Stored) keeps(m *Pledge) bool {
	voted := s.Term > m.Term || s.Term == m.Term && (m.Vote == 0 || s.Vote == m.Vote)
	last := s.log.last()
	compacted := s.log.base.Index >= m.Last.Index
	overruled := last.Term > m.Last.Term && last.Term >= m.Term // by a leader that it had not yet answered
	return m.lives[0] != 0 && Lineage(s.Term) == Lineage(m.Term) && voted && !s.Floor.Before(m.Floor) &&
		(s.log.holds(m.Last) || compacted || overruled)
}

// memory is what a replica knows of its own disk.
type memory struct {
	// pledge is given to Env.Keep only while the replica is intact.
	pledge Pledge
	// intact says that it has forgotten nothing, and lost that it has. Often it knows neither.
	intact, lost bool
	// inherited says that only the pledge shows it to be intact.
	inherited bool
	// recalled is the term in which that pledge was proven, unless it has been given up.
	recalled uint64
	// confirmed says that a leader's roster has shown no life elsewhere from then until this one.
	confirmed bool
}

// recall compares the disk with the pledge that an earlier process left, if any.
func (c *Core) recall(m *Pledge) {
	c.pledge = Pledge{Promises: c.Promises, Last: c.log.last(), At: c.Newest, roster: unwitting(c.Term)}
	switch {
	case m == nil:
	case !c.keeps(m):
		c.disown(true)
	default:
		c.intact, c.inherited, c.recalled = true, true, m.proven
		c.pledge.proven, c.pledge.lives, c.pledge.backed = m.proven, m.lives, m.backed
		// If another process took the disk further, it may have heard of other lives.
		ownWork := c.Writer != 0 && lifeOf(uint64(c.Writer)) == m.lives[0]
		if ownWork || c.Term == m.Term && c.Vote == m.Vote && c.log.last().Term == m.Last.Term {
			c.pledge.roster = m.roster
		}
		c.ownLife() // before anyone can name it
		c.renewPledge()
	}
}

// judgePledge gives the pledge up if a roster names a life that came after it, elsewhere.
func (c *Core) judgePledge(r *quorum.Roster) {
	for _, a := range r.Admissions() {
		if c.postdatesPledge(a) && a.Life != quorum.Unnamed && !slices.Contains(c.pledge.lives[:], a.Life) {
			c.disown(c.pledge.Last.Term < a.Term) // or else the disk may have come back from there too
			return
		}
	}
	if r.NamesAfter(c.opts.ID) <= c.pledge.proven {
		c.extendProof(r)
	}
}

func (c *Core) postdatesPledge(a quorum.Admission) bool {
	return a.Node == c.opts.ID && a.Term > c.pledge.proven
}

// extendProof takes a roster that names every life since the pledge was proven, and none from elsewhere. As far as a
// leader has told it, it is all that a witness need know. So the lives that ended before they caught up need no names any more.
func (c *Core) extendProof(r *quorum.Roster) {
	for _, a := range r.Admissions() {
		switch {
		case !c.postdatesPledge(a) || a.Term > r.Told:
		case a.Life == lifeOf(c.boot):
			c.confirmed = true
		default:
			c.pledge.proven = a.Term
			c.pledge.roster.Retire(c.opts.ID, a.Term)
			c.renewPledge()
		}
	}
}

// disown must come before any promise: a newer copy of the disk would match the pledge, and lack that promise.
func (c *Core) disown(lost bool) {
	c.intact, c.inherited, c.lost, c.recalled = false, false, lost, 0
	c.pledge.proven, c.pledge.lives = 0, [pledgedLives]quorum.Life{}
	if lost {
		c.env.Keep(new(Pledge))
	} else {
		c.env.Keep(nil)
	}
}

// pledgeIntact notes that the replica has forgotten nothing, on better grounds than a pledge.
func (c *Core) pledgeIntact() {
	c.intact, c.lost, c.inherited = true, false, false
	c.ownLife()
}

// ownLife lists this life in place of the oldest that the pledge does not need.
func (c *Core) ownLife() {
	lives := &c.pledge.lives
	if lives[0] == lifeOf(c.boot) {
		return
	}
	spare := pledgedLives - 1
	for spare > 0 && slices.ContainsFunc(c.pledge.roster.Admissions(), func(a quorum.Admission) bool { return c.postdatesPledge(a) && a.Life == lives[spare] }) {
		spare--
	}
	copy(lives[1:], lives[:spare])
	lives[0] = lifeOf(c.boot)
}

// keep renews the pledge for a record that is durable, before any reply that rests on it.
func (c *Core) keep(w *unsyncedWrite) {
	c.pledge.Promises, c.pledge.Last, c.pledge.At = w.promises, w.last, w.at
	if c.intact && !c.inherited {
		c.pledge.proven = max(c.pledge.proven, w.last.Term)
		c.pledge.roster.Retire(c.opts.ID, c.pledge.proven)
	}
	c.renewPledge()
}

func (c *Core) renewPledge() {
	c.assert(c.intact || c.trust != quorum.Trusted, "a Trusted replica keeps no mark")
	if c.intact {
		c.assert(!c.lost && c.pledge.lives[0] == lifeOf(c.boot), "a mark is kept for a disk or a life that it does not describe")
		c.env.Keep(&c.pledge)
	}
}

// intactBeside says whether this replica's vote counts as a Trusted one's, beside that of a peer.
func (c *Core) intactBeside(witness *peer) bool {
	return c.intact && (!c.inherited || !witness.doubts && c.members.Small())
}

// intactBesideVoters is intactBeside for each voter that can be reached.
func (c *Core) intactBesideVoters() bool {
	if !c.inherited {
		return c.intact
	}
	return c.members.Small() && !slices.ContainsFunc(c.members.All, func(id NodeID) bool {
		if id == c.opts.ID || !c.members.Votes(id) {
			return false
		}
		_, here := c.rollCall.reachable(id)
		return here && c.peer(id).doubts
	})
}

func proofOf(intact, byPledge bool) quorum.Proof {
	switch {
	case !intact:
		return quorum.Unproven
	case byPledge:
		return quorum.ByPledge
	}
	return quorum.Certain
}
