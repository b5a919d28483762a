package consensus

import "go.etcd.io/raft/v3"

// absence is a time in which a replica had no leader, or as one no majority. Nobody waits long for such a
// replica, so whatever was committed meanwhile may have been called done everywhere. It changes only Status.Informed.
type absence struct {
	away, back ticks
	missed     uint64 // what the leader had committed once the replica was back
	over       bool
}

// After an absence of longAbsence, the first messages may be old ones that were held up. The rest follow within heldUpFor.
const longAbsence, heldUpFor = second, second / 2

// WasBlocked says that the replica has had no turn for a while, which its ticks cannot show.
func (c *Core) WasBlocked() { c.observer.absence = absence{away: longAbsence} }

func (o *observer) tickAbsence() {
	c := o.core
	a := &o.absence
	switch {
	case c.leader == 0 || c.role == raft.StateLeader && !c.members.Majority(c.rollCall.confirming):
		if a.back, a.over = 0, false; c.lastLeader != 0 { // a new process has no old messages
			a.away++
		}
		return
	case a.over:
		return
	case a.back == 0 || a.away >= longAbsence && a.back < heldUpFor:
		a.back, a.missed = a.back+1, c.leaderCommit
	}
	settled := a.away < longAbsence || a.back >= heldUpFor
	if c.leading || settled && c.applied.Index >= min(a.missed, c.leaderCommit) { // a Force may have set the commit index back
		*a = absence{over: true}
	}
}
