package consensus

import "go.etcd.io/raft/v3"

// A planned change of leader leaves every replica without one for a moment. This
// tells that moment from trouble. It is only reported: nothing is decided by it.

// succession is the last change of leader that began while this replica was ready.
type succession struct {
	succeededAt   ticks
	succeededTerm uint64 // the one that ended
}

// noteSuccession is called as a term ends. If its leader was lost, the replica is not ready.
func (c *Core) noteSuccession() {
	if c.leader != 0 && c.waitingForLog() == "" && c.waitingForVote() == "" {
		c.succession = succession{c.now, c.Term}
	}
}

// changingHands says whether the replica waits for nothing but the end of that change.
func (c *Core) changingHands() bool {
	recent := c.now-c.succeededAt < changeOfLeader && c.Term <= c.succeededTerm+1
	unfinished := c.applied.Term <= c.succeededTerm || c.role == raft.StateLeader && !c.leading
	sound := !c.halted && !c.stalled() && !c.receiving && !c.deferring && !c.behind()
	return recent && unfinished && sound && c.waitingForVote() == ""
}
