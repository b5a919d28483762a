package consensus

import "slices"

// Demoting a voter lets the other two restart on any disk, but then neither can be lost until
// it is back. So one that does not follow keeps its vote for as long as it could still be half
// of a majority: while it is in reserve, and then while it could return with its mark.

// inTouchFor outlasts one lost greeting.
const inTouchFor = 5 * second / 2

// bridges says whether every voter but the leader answers this follower, with a disk that takes writes.
func (c *Core) bridges(leader NodeID) bool {
	return !slices.ContainsFunc(c.members.voters, func(id NodeID) bool {
		p := c.peer(id)
		return id != leader && id != c.opts.ID && (p.gone || c.now-p.echoed >= inTouchFor || p.flags&flagStalled != 0)
	})
}

// forfeits says whether a dead voter should lose its vote, although nobody takes its place.
func (c *Core) forfeits(id NodeID) bool {
	p := c.peer(id)
	if c.inReserve(id) {
		p.served = c.now
		return false
	}
	return c.now-max(p.served, c.startedAt) >= ticks(c.opts.KeepVote/TickInterval)
}

func (p *peer) noteService(m *Message, now ticks) {
	if !m.has(flagStalled) {
		p.served = now
	}
}

// inReserve says whether a voter only spares its full disk, or only its link to this leader is cut.
func (c *Core) inReserve(id NodeID) bool {
	p := c.peer(id)
	sparing := p.full && c.now-p.answered < inTouchFor && c.now-p.lagged >= slowFor
	return sparing || slices.ContainsFunc(c.members.voters, func(other NodeID) bool { return other != id && c.peer(other).bridge })
}
