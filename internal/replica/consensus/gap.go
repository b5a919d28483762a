package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"fernmoor.example/reweave/internal/base/timing"
)

// A commit needs a follower only to store what comes from now on. So a leader that waits for one which is
// far behind has it skip what it missed. Its log then has a gap, and its machine stands still until a
// snapshot fills that. A replica with no gap is whole.
//
//  1. An entry is backed once a majority of whole replicas holds it. A gap ends at a backed entry.
//     Those who back the last such entry never skip, since they lack none. So whichever disk is
//     lost, some voter holds all that lies before the end of every gap.
//  2. A joint change ends only once it is backed, so that 1 still holds when the old voters are gone.
//  3. A replica with a gap votes by the end of its log, like any other. If that is the only log that
//     can win, it leads just long enough to pass the log on. Its machine never leads.
//  4. No checkpoint passes an entry that is not backed, unless a snapshot brought it. The host sees to that.

const (
	// skipAfter is how long commits may wait for a follower that is fetching entries. For one that needs a
	// snapshot, or has stood aside on a slow disk, they wait only as long as it takes to miss the other.
	skipAfter         = ticks(timing.Skip / TickInterval)
	skipHopelessAfter = leaseFor
)

// skipper has a replica skip entries, or has another skip.
type skipper struct {
	core             *Core
	maySkip, damaged bool
	// soundTo is what was backed when the machine last knew of no damage, or else the commit index at the start. What came later may have been applied by no
	// sound replica, so the log is kept while it reaches back that far. A member that is away could apply it, and mend the others.
	soundTo uint64
	// stopped is where the machine stands, while there is a gap.
	stopped Point
	// filling is receiving, for a replica with a gap: it goes on taking entries.
	filling bool
}

// MaySkip says whether the replica may skip entries, and have a gap in its log.
func (c *Core) MaySkip(on bool) { c.skipper.maySkip = on }

// Damaged says whether the machine's side files lack something that it has yet to fetch.
func (c *Core) Damaged(on bool) {
	if c.skipper.damaged = on; !on && !c.applier.loading {
		c.skipper.soundTo = c.pledge.backed
	}
}

// keepsLastCopy says whether the log may have entries that no sound replica has applied.
func (s *skipper) keepsLastCopy() bool {
	return s.maySkip && (s.damaged || s.core.applier.loading) && s.soundTo >= s.core.log.base.Index // the damage may be older than this process
}

// resumes returns the point from which the log goes on, for a machine that is at p.
func (s *Stored) resumes(p Point) (from Point, gap bool) {
	if s.gap != nil && p.Applied.Index < s.gap.Applied.Index && s.log.holds(s.gap.Applied) {
		return *s.gap, true
	}
	return p, false
}

// resume puts Raft behind a machine that is at p, or at the end of the gap if p is short of that.
func (s *skipper) resume(p Point) {
	c := s.core
	from, gap := c.resumes(p)
	if !gap {
		c.gap = nil
	}
	s.stopped, c.applied, c.members, c.termEnds, c.voucher.narrow = p, from.Applied, from.members, from.termEnds, nil
	c.rebase(from)
}

// wholeTo returns the last entry that a member is known to hold with no gap before it.
func (s *skipper) wholeTo(id NodeID) uint64 {
	c := s.core
	if id != c.opts.ID {
		return c.peer(id).wholeTo
	} else if c.gap != nil {
		return 0
	}
	return c.pledge.Last.Index
}

// noteWhole takes in a follower's reply in this leader's term.
func (s *skipper) noteWhole(from NodeID, m *Message) {
	c := s.core
	p := c.peer(from)
	switch p.gapped = m.has(flagGap); {
	case p.gapped:
		if m.Kind == HeartbeatReply && m.Hint != 0 && m.Hint <= c.applied.Index && c.gap == nil && !c.applier.loading && !p.streaming {
			c.offer(from, Message{Kind: Offer, Term: c.Term, Echo: p.fence})
		}
	case m.Kind == AppendReply && !m.has(flagReject):
		p.wholeTo = max(p.wholeTo, m.Log.Index)
	case m.Kind == HeartbeatReply && m.Log.Index > p.wholeTo: // its gap was filled since it last took an entry
		p.wholeTo = max(p.wholeTo, min(m.Log.Index, c.progress(from).Match))
	}
}

// describeGap adds to a HeartbeatReply what noteWhole reads.
func (s *skipper) describeGap(m *Message) {
	c := s.core
	if c.gap == nil {
		m.Log.Index = c.commit
		return
	}
	if m.Flags |= flagGap; !s.filling {
		m.Hint = c.gap.Applied.Index
	}
}

// backed returns the last entry that is known to be backed. The pledge keeps it, for a restart beside an absent node.
func (s *skipper) backed() uint64 {
	c := s.core
	if c.role != raft.StateLeader || c.voucher.narrow != nil {
		return c.pledge.backed
	}
	for _, id := range c.members.All {
		index := min(s.wholeTo(id), c.applied.Index)
		if index > c.pledge.backed && c.members.Majority(func(id NodeID) bool { return s.wholeTo(id) >= index }) {
			c.pledge.backed = index
		}
	}
	return c.pledge.backed
}

// Backed returns the last entry that a checkpoint may pass. A group's first entry is the same on every member from the start.
func (c *Core) Backed() uint64 {
	if c.gap != nil {
		return c.gap.Applied.Index
	}
	return max(c.skipper.backed(), 1)
}

// orderSkips tells the voters that hold up this leader's commits to skip.
func (s *skipper) orderSkips() {
	c := s.core
	waited := c.now - c.committedAt
	if !s.maySkip || waited < skipHopelessAfter || c.gap != nil || c.voucher.narrow != nil {
		return
	}
	to := min(s.backed(), c.applied.Index)
	if to < max(c.log.base.Index, c.members.id.Index) { // the entries after it are gone, or who was a member then
		return
	}
	for _, id := range c.members.Electorate() {
		if id == c.opts.ID || !c.rollCall.working(id) {
			continue
		}
		p, peer := c.progress(id), c.peer(id)
		if s.keepsLastCopy() && !peer.gapped && p.State != tracker.StateSnapshot && p.Next > c.log.base.Index {
			continue // it can apply them all. After any skip, however short, a snapshot with holes would take their place
		}
		// A stream outlasts the term in which it began, and the next one's probes get no answer meanwhile.
		hopeless := p.State == tracker.StateSnapshot || peer.streaming && !peer.gapped || peer.full && c.now-peer.lagged < slowFor
		if p.Match < to && (hopeless || waited >= skipAfter) {
			end := Point{Applied: c.log.id(to), members: c.members}
			m := Message{Kind: Skip, Term: c.Term, Echo: peer.fence, Config: c.endOf(peer.termInDoubt), Entries: []*pb.Entry{{Data: end.AppendTo(nil)}}}
			if s.damaged {
				m.Flags = flagDamaged
			}
			c.send(id, m)
		}
	}
}

func (s *skipper) onSkip(from NodeID, m *Message) {
	c := s.core
	if len(m.Entries) != 1 || c.disk.standsAside() || c.backlogged() || m.has(flagDamaged) && c.appliesFirst(from, m) {
		return
	}
	end, err := ParsePoint(m.Entries[0].Data)
	if err != nil {
		return
	}
	c.step(from, &Message{Kind: Heartbeat, Term: m.Term})
	c.drain()
	if end.Applied.Index > c.commit && !c.log.holds(end.Applied) {
		stopped := c.Point()
		c.rebase(end)
		c.gap, s.filling, c.receiving = &end, s.filling || c.receiving, false
		s.resume(stopped)
		s.soundTo = end.Applied.Index
		c.restartRaft()
		c.write(c.log.last(), nil)
	}
	c.hold(from, Message{Kind: AppendReply, Term: c.Term, Log: EntryID{Index: end.Applied.Index}})
}

// couldPassOn says whether this replica, which has a gap, is needed as a leader, and would find a voter to take its log.
func (s *skipper) couldPassOn() bool {
	c := s.core
	end := c.gap.Applied
	return c.outranks() && slices.ContainsFunc(c.members.Electorate(), func(id NodeID) bool {
		return id != c.opts.ID && c.rollCall.here(id) && !c.peer(id).last.Before(end) && c.peer(id).last.Index >= end.Index
	})
}

// outOfReach says whether this leader has a gap, and a member lacks entries from before its end.
func (s *skipper) outOfReach(id NodeID) bool {
	c := s.core
	return c.gap != nil && c.progress(id).Next <= c.log.base.Index
}

// usefulLast is the end of the log that this replica could go on from alone.
func (s *skipper) usefulLast() EntryID {
	if s.core.gap != nil {
		return s.stopped.Applied
	}
	return s.core.log.last()
}
