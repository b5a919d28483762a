package consensus

import (
	"slices"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A blank vote and the candidate's own are all that two voters need. That is safe while only one disk is bad. But the
// candidate's may be a copy from before the group grew to five, which allows two. Only a third member can tell.

// needsThird says whether a blank vote cannot elect this replica yet.
func (c *Core) needsThird() bool {
	if c.survivor.convenes() || c.members.Joint() || len(c.members.Voters) != 2 || len(c.members.Learners) == 0 {
		return false
	}
	heard := slices.ContainsFunc(c.members.Learners, func(id NodeID) bool { return c.peer(id).greeted != 0 })
	return !heard && !c.intact || c.outdated()
}

func (c *Core) outdated() bool { return slices.ContainsFunc(c.members.Learners, c.outdatedBy) }

// outdatedBy says whether a peer has what a sound one of two voters cannot lack. It may have yet to apply that.
func (c *Core) outdatedBy(id NodeID) bool {
	p := c.peer(id)
	return p.commit > c.log.lastIndex() || p.last.Term > c.Term || c.knowsLaterMembers(id)
}

// awaitsThird says whether that holds the group up.
func (c *Core) awaitsThird() bool {
	return c.needsThird() && len(quorum.Every(c.members.Voters, c.rollCall.hasLog)) == 1
}

// knowsLaterMembers says whether a peer has applied a change of membership that this replica's log lacks.
func (c *Core) knowsLaterMembers(id NodeID) bool {
	config := c.peer(id).config
	return config.Index > c.members.id.Index && !c.log.holds(config)
}
