package consensus

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// Demoting a voter lets the other two restart on any disk, but then neither can be lost until
// it is back. So one that does not follow keeps its vote for as long as it could still be half
// of a majority: while it is in reserve, and then while it could return with its pledge.

// inTouchFor outlasts one lost greeting.
const inTouchFor = 5 * second / 2

type reserve struct {
	core *Core
	// absentee is as last kept.
	absentee Absentee
}

// bridges says whether every voter but the leader answers this follower, with a disk that takes writes.
func (r *reserve) bridges(leader NodeID) bool {
	c := r.core
	return !slices.ContainsFunc(c.members.Voters, func(id NodeID) bool {
		p := c.peer(id)
		return id != leader && id != c.opts.ID && (p.gone || c.now-p.echoed >= inTouchFor || p.flags&flagStalled != 0)
	})
}

// forfeits says whether a dead voter should lose its vote, although nobody takes its place.
func (r *reserve) forfeits(id NodeID) bool {
	c := r.core
	p := c.peer(id)
	if r.inReserve(id) {
		p.served = c.now
		return false
	}
	return c.now-cmp.Or(p.served, c.startedAt) >= ticks(c.opts.KeepVote/TickInterval)
}

// Absentee has a voter in its low half, and the ticks since that one served in its high half. It only affects timing.
type Absentee uint64

// fromEarlierProcess flags one that leaves out the time with no process. Only a leader's is ever told, since a follower
// hears before it answers. Had the voter served since, it would have been in a later term, and that leader could not have won.
const fromEarlierProcess Absentee = 1 << 63

func absentee(id NodeID, away ticks) Absentee {
	return Absentee(min(away, math.MaxInt32))<<32 | Absentee(id)
}

func (a Absentee) node() NodeID { return NodeID(a) }

func (a Absentee) away() ticks { return ticks(a &^ fromEarlierProcess >> 32) }

// tellOfThird adds to a heartbeat, or its reply, for how long the remaining voter has not served. A restart then does not set that time back.
func (r *reserve) tellOfThird(to NodeID, m *Message) {
	c := r.core
	id := r.third(to)
	if p := c.peers[id]; p != nil && p.served != 0 {
		m.Log.Term = uint64(absentee(id, c.now-p.served))
	} else if id != 0 && id == c.opts.Absentee.node() {
		m.Log.Term = uint64(absentee(id, c.opts.Absentee.away()+c.now-c.startedAt) | fromEarlierProcess)
	}
}

// hearOfThird takes that in. A leader that has a time keeps it, or each round trip would make it later.
func (r *reserve) hearOfThird(from NodeID, m *Message) {
	c := r.core
	id := r.third(from)
	if id == 0 {
		return
	}
	told := Absentee(m.Log.Term)
	switch p, served := c.peer(id), c.now-told.away(); {
	case told.node() != id: // the sender knows no better
		p.served = cmp.Or(p.served, c.startedAt)
	case p.served == 0 || c.role != raft.StateLeader && served > p.served && told&fromEarlierProcess == 0:
		p.served = cmp.Or(served, 1)
	}
}

// keepAbsentee leaves word for the next process of the voter that has been away longest.
func (r *reserve) keepAbsentee() {
	c := r.core
	var longest Absentee
	for _, id := range c.members.Voters {
		if p := c.peers[id]; p == nil || p.served == 0 {
			if id == r.absentee.node() {
				return // nobody has told this process more
			}
		} else if away := c.now - p.served; away >= inTouchFor {
			longest = max(longest, absentee(id, away))
		}
	}
	if longest != r.absentee {
		r.absentee = longest
		c.env.KeepAbsentee(longest)
	}
}

// third returns the voter beside this replica and another voter, if there is just one. Only a group of three demotes it.
func (r *reserve) third(other NodeID) NodeID {
	c := r.core
	if !c.members.Small() || !c.members.Votes(other) || !c.members.Votes(c.opts.ID) {
		return 0
	}
	return quorum.First(c.members.Voters, func(id NodeID) bool { return id != other && id != c.opts.ID })
}

func (p *peer) noteService(m *Message, now ticks) {
	if !m.has(flagStalled) {
		p.served = now
	}
}

// inReserve says whether a voter only spares its full disk, or only its link to this leader is cut.
func (r *reserve) inReserve(id NodeID) bool {
	c := r.core
	p := c.peer(id)
	sparing := p.full && c.now-p.answered < inTouchFor && c.now-p.lagged >= slowFor
	return sparing || slices.ContainsFunc(c.members.Voters, func(other NodeID) bool { return other != id && c.peer(other).bridge })
}
