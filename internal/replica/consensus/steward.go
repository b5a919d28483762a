package consensus

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// steward says who should lead and who should vote. The core carries that out.
// See also choked.go and converge.go.
type steward struct {
	core  *Core
	choke choke
}

func (s *steward) settled() bool {
	c := s.core
	led := c.now - c.ledSince
	return led >= settleSlowlyFor || led >= settleFor && (c.prompt || c.now-c.sluggishAt >= settleFor)
}

// betterLeader returns the voter that should lead in place of this one, if any.
// A starved leader does not forbear: its writes lag for want of CPU, and waiting only prolongs that.
func (s *steward) betterLeader() NodeID {
	c := s.core
	wanted := s.view().Wanted()
	leave := c.shedding || c.disk.stalled() || !slices.Contains(wanted, c.opts.ID)
	if !leave && (c.preferred == 0 || c.preferred == c.opts.ID || !c.relieved && !s.settled()) ||
		c.now < c.nextHandover || !c.members.Elects(c.rollCall.present) || s.forbearing() && !s.starved(c.opts.ID) {
		return 0
	}
	if c.rollCall.usable(c.preferred) && slices.Contains(wanted, c.preferred) {
		return c.preferred
	}
	if !leave {
		return 0
	}
	if n := len(wanted); n > 0 {
		turn := int(c.opts.Spread % uint32(n))
		if id := quorum.First(slices.Concat(wanted[turn:], wanted[:turn]), c.rollCall.usable); id != 0 {
			return id
		}
	}
	// That one is leaving. A newcomer gets a moment to answer first, so that this leader can give it that vote.
	if id := quorum.First(c.members.Voters, c.rollCall.usable); id != 0 && (c.shedding && c.now-c.ledSince >= second || c.disk.stalled()) {
		return id
	}
	return s.reluctantLeader(wanted)
}

// reluctantLeader returns a voter that must lead though it would rather not, since only a successor can give this leader's vote
// to the newcomer that is ready for it. A node that is starting sheds until it has its votes, so no other may ever come.
// The successor may only hand back, so each term first gets time for its verdicts.
func (s *steward) reluctantLeader(wanted []NodeID) NodeID {
	c := s.core
	if slices.Contains(wanted, c.opts.ID) || c.now-c.ledSince < settleSlowlyFor {
		return 0
	}
	ready := quorum.Every(wanted, func(id NodeID) bool { return !c.members.Votes(id) && c.rollCall.current(id, second) })
	if s.view().Exchange(ready, []NodeID{c.opts.ID}) == (quorum.Change{}) {
		return 0
	}
	return quorum.First(wanted, func(id NodeID) bool { return c.members.Votes(id) && c.rollCall.current(id, 2) && !c.peer(id).full })
}

// relief returns the voter that should take over from a leader that cannot apply, if any.
// One that is only overloaded soon applies some more, and meanwhile refuses reports.
func (s *steward) relief() NodeID {
	c := s.core
	if c.gap != nil && c.now >= c.nextHandover { // any whole voter is better, even one that would rather not lead
		return cmp.Or(quorum.First(c.members.Voters, c.rollCall.usable), quorum.First(c.members.Electorate(), func(id NodeID) bool { return id != c.opts.ID && c.rollCall.current(id, 2) }))
	}
	if !c.applier.deferring || c.now < c.nextHandover || !c.shedding && !c.applier.replaying && c.now-c.applier.appliedAt < stalledAfter {
		return 0
	}
	return quorum.First(c.members.Voters, c.rollCall.usable)
}

// forbearing says whether this leader should for now start no handover and no
// demotion, since each would take several syncs of a slow disk.
func (s *steward) forbearing() bool {
	c := s.core
	return !c.members.Elects(c.rollCall.brisk) && c.now-max(c.ledSince, c.briskAt) < forbearFor
}
