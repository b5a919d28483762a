package consensus

import (
	"go.etcd.io/raft/v3"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// An entry may begin another group, whose machine starts with a part of this one's state.
// Each replica that applies the entry starts its own replica of that child, so the child has
// the same first point on all of them, and its parent's members. It has its parent's lineage too, unless the entry names a later era.

// Birth is how a replica of a child begins.
type Birth struct {
	Point Point
	// first says that no earlier life of this replica can have been in the child.
	first bool
	// vouched says that an operator has vouched for its disk.
	vouched bool
	// Pledge, if set, is for a child that has never been started on this machine.
	Pledge *Pledge
}

// Beget returns the birth of a group that the entry being applied begins. It is for Env.Apply.
// It writes down that the entry is committed, so that a replica which finds the child's records
// after a restart also applies the entry again, with no leader to tell it so.
func (c *Core) Beget(era, salt uint64) Birth {
	c.write(c.log.last(), nil)
	id := EntryID{Lineage(c.applied.Term)<<lineageShift + 1, 1}
	if era > 0 {
		id.Term = max(id.Term, firstTerm(era, salt))
	}
	return Birth{Point{Applied: id, members: newMembership(id, c.Point().members.conf)}, c.witnessed(), c.voucher.vouchEnds != 0, c.birthPledge(id)}
}

// birthPledge returns the pledge of a child that has promised nothing. The child's rosters name any life that it has had elsewhere,
// but for one that was its first. So there is a pledge only if the life that followed the entry's leader ran on this machine.
func (c *Core) birthPledge(id EntryID) *Pledge {
	if !c.witnessed() && c.recalled != c.Point().Applied.Term {
		return nil
	}
	return &Pledge{Promises: Promises{Term: id.Term}, Last: id, proven: id.Term, lives: [pledgedLives]quorum.Life{lifeOf(c.boot)}, roster: unwitting(id.Term)}
}

// witnessed says whether the last applied entry was made after this replica started.
func (c *Core) witnessed() bool { return c.fencedAt != 0 && c.Point().Applied.Term >= c.fencedAt }

// MayBeget says whether this replica may stand for itself in a child. One that started on an empty disk, and
// is only replaying an old log, may have been in the child before. It must be blank there, for invariant 5.
func (c *Core) MayBeget() bool {
	return c.Point().Applied.Index > 0 && (!c.startedBlank || c.witnessed())
}

// Suits says whether a replica of a child may begin from b: it has promised nothing, or it did begin so.
func (s *Stored) Suits(b Birth) bool {
	return s.Term == 0 || !s.Dropped && s.log.holds(b.Point.Applied)
}

// LacksBirth says whether the log goes on from a child's first point. Without a checkpoint, only the parent can supply that.
func (s *Stored) LacksBirth() bool { return !s.Dropped && s.log.base.Index == 1 }

// Born follows New, for a replica that begins from b. If it is the first, it has nothing to have
// forgotten. Were it Suspect, the loss of one node just then would stop the child.
func (c *Core) Born(b Birth) {
	if b.first {
		c.trust, c.fencedAt = quorum.Trusted, b.Point.Applied.Term
		c.pledgeIntact()
	} else if b.vouched {
		c.Vouch()
	}
}

// MissedBirth is the tombstone for a replica of a child whose parent will never apply the entry. It is a
// member that has fallen behind, and must not count as blank beside one that has lost its disk.
func MissedBirth() Stored { return Stored{Promises: Promises{Floor: EntryID{1, 1}}} }

// MissedPledge returns the pledge of such a replica, or nil unless no life of this one can have been the first in the child. It is for
// the moment before a snapshot takes the machine past the entry, after which no life can be. A machine that has reached some life's
// term without the entry shows that the entry came after that life's start. In a later lineage, the child starts again as overruled.
func (c *Core) MissedPledge() *Pledge {
	sincePledge := c.confirmed && c.recalled != 0 && c.Point().Applied.Term >= c.recalled
	if !c.witnessed() && !sincePledge || Lineage(c.Term) != 0 {
		return nil
	}
	missed := MissedBirth()
	return &Pledge{Promises: missed.Promises, proven: missed.Floor.Term, lives: [pledgedLives]quorum.Life{lifeOf(c.boot)}, roster: unwitting(missed.Floor.Term)}
}

// Announce tells the followers what is committed, ahead of an entry that takes long to apply. It is for
// Env.Apply. A heartbeat would not do for the follower whose acknowledgement is still on its way.
func (c *Core) Announce() {
	for _, id := range c.members.All {
		if c.role == raft.StateLeader && id != c.opts.ID {
			c.send(id, Message{Kind: Append, Term: c.Term, Log: c.applied, Commit: c.applied.Index, Echo: c.peer(id).fence})
		}
	}
}

// Recoverable returns the last entry that the machine will reach by replaying this replica's own log. It is for just after New.
func (c *Core) Recoverable() uint64 {
	if c.gap != nil {
		return 0
	}
	return c.commit
}

// Logless says whether the replica has no entry.
func (c *Core) Logless() bool { return c.log.lastIndex() == 0 }

// Gapped says whether a follower of this leader has a gap.
func (c *Core) Gapped(id NodeID) bool { return c.peer(id).gapped }

// Lacks says whether a voter of this leader has no gap, and is not known to have stored an entry.
func (c *Core) Lacks(id NodeID, index uint64) bool {
	return id != c.opts.ID && c.members.Votes(id) && !c.Gapped(id) && c.progress(id).Match < index
}
