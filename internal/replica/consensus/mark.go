package consensus

import (
	"maps"
	"math"
	"slices"
)

// A Suspect replica's vote counts only in a unanimous election, since its disk may
// be old. A Mark can show that it is not. The replica is then intact: it is fenced
// like any other, but its vote counts as a Trusted one's meanwhile.
//
// A mark could be as old as the disk, if the node has run on another machine since,
// or memory was restored too. So every vote and Hello names the receiver's previous
// boot as the sender knew it, and a boot that the mark lacks disproves the mark.

// markedBoots is how many boots a mark lists, of this replica and of its peers.
const markedBoots = 4

// Mark is the last that a replica has promised. It must be kept where it outlives
// the process, and is never restored with the disk. The zero value says that the
// disk has lost something. Its stored form is the format version and the fields, as varints.
type Mark struct {
	Promises
	// Last is the end of the durable log, and At the record that says so.
	Last EntryID
	At   Position
	// boots are the replica's latest, between which it forgot nothing, newest first.
	boots [markedBoots]uint64
	met   [markedBoots]metPeer
}

type metPeer struct {
	id   NodeID
	boot uint64
}

// AppendTo appends the stored form of m, of under 200 bytes, to b.
func (m *Mark) AppendTo(b []byte) []byte {
	b = appendNumbers(b, formatVersion, m.Term, uint64(m.Vote), m.Floor.Term, m.Floor.Index, m.Last.Term, m.Last.Index, uint64(m.At))
	for i := range markedBoots {
		b = appendNumbers(b, m.boots[i], uint64(m.met[i].id), m.met[i].boot)
	}
	return b
}

// ParseMark reads what Mark.AppendTo wrote.
func ParseMark(b []byte) (Mark, error) {
	d := newDecoder(b)
	m := Mark{Promises: Promises{Term: d.number(), Vote: NodeID(d.atMost(math.MaxUint32)), Floor: d.id()}, Last: d.id(), At: Position(d.number())}
	for i := range markedBoots {
		m.boots[i], m.met[i] = d.number(), metPeer{NodeID(d.atMost(math.MaxUint32)), d.number()}
	}
	return m, d.finish()
}

// keeps says whether s honours all that m promised. It may have gone further.
func (s *Stored) keeps(m *Mark) bool {
	voted := s.Term > m.Term || s.Term == m.Term && (m.Vote == 0 || s.Vote == m.Vote)
	last := s.log.last()
	compacted := s.log.base.Index >= m.Last.Index
	overruled := last.Term > m.Last.Term && last.Term >= m.Term // by a leader that it had not yet answered
	return m.boots[0] != 0 && Lineage(s.Term) == Lineage(m.Term) && voted && !s.Floor.Before(m.Floor) &&
		(s.log.holds(m.Last) || compacted || overruled)
}

// memory is what a replica knows of its own disk.
type memory struct {
	mark Mark
	// intact says that it has forgotten nothing, and lost that it has. Often it knows neither.
	intact, lost bool
	// inherited says that only the mark shows it to be intact.
	inherited bool
}

// recall compares the disk with the mark that an earlier process left, if any.
func (c *Core) recall(m *Mark) {
	if m == nil {
		c.mark = Mark{Promises: c.Promises, Last: c.log.last(), At: c.Newest}
		return
	}
	for _, p := range m.met {
		if p.id != 0 {
			c.peer(p.id).boot = p.boot
		}
	}
	if c.keeps(m) {
		c.memory = memory{mark: *m, intact: true, inherited: true}
	} else {
		c.disown()
	}
}

// disown must come before any promise: a newer copy of the disk would match the mark, and lack that promise.
func (c *Core) disown() {
	c.memory = memory{lost: true}
	c.env.Keep(&c.mark)
}

// markIntact notes that the replica has forgotten nothing, on better grounds than a mark.
func (c *Core) markIntact() {
	c.intact, c.lost, c.inherited = true, false, false
	c.ownBoot()
}

func (c *Core) ownBoot() {
	if boots := &c.mark.boots; boots[0] != c.boot {
		copy(boots[1:], boots[:])
		boots[0] = c.boot
	}
}

// unwitnessed says whether a follower may still know only an earlier boot, which would disprove
// a new mark if this process were stopped now. Followers greet one another every second.
func (c *Core) unwitnessed() bool {
	fresh := c.mark.boots[1] == 0 && c.now-c.startedAt < 2*second
	return fresh && slices.ContainsFunc(c.members.all, func(id NodeID) bool {
		p := c.peers[id]
		return id != c.opts.ID && (p == nil || !p.aware)
	})
}

// witness hears which boot a peer knew before this one, if any.
func (c *Core) witness(m *Message) {
	earlier := m.Hint
	if m.Echo != c.boot { // it has not heard of this one yet
		earlier = m.Echo
	}
	switch {
	case !c.inherited:
	case earlier == 0 || earlier == c.boot || slices.Contains(c.mark.boots[:], earlier):
		c.ownBoot()
		c.env.Keep(&c.mark)
	default:
		c.disown()
	}
}

// keep renews the mark for a record that is durable, before any reply that rests on it.
func (c *Core) keep(w *unsyncedWrite) {
	c.mark.Promises, c.mark.Last, c.mark.At = w.promises, w.last, w.at
	if c.intact {
		c.env.Keep(&c.mark)
	}
}

// meet notes the boots of the peers last heard, so that this replica can witness after its own restart.
func (c *Core) meet() {
	ids := slices.Sorted(maps.Keys(c.peers))
	slices.SortStableFunc(ids, func(a, b NodeID) int { return int(c.peers[b].heard - c.peers[a].heard) })
	for i, id := range ids[:min(len(ids), markedBoots)] {
		c.mark.met[i] = metPeer{id, c.peers[id].boot}
	}
	if c.intact {
		c.env.Keep(&c.mark)
	}
}

// weight is the trust that a vote counts with.
func weight(trust Trust, intact bool) Trust {
	if intact {
		return Trusted
	}
	return trust
}
