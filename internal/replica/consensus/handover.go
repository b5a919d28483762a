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
func (o *observer) noteSuccession() {
	c := o.core
	if c.leader != 0 && o.waitingForLog() == "" && o.waitingForVote() == "" {
		o.succession = succession{c.now, c.Term}
	}
}

// changingHands says whether the replica waits for nothing but the end of that change.
func (o *observer) changingHands() bool {
	c := o.core
	recent := c.now-o.succeededAt < changeOfLeader && c.Term <= o.succeededTerm+1
	unfinished := c.applied.Term <= o.succeededTerm || c.role == raft.StateLeader && !c.leading
	sound := !c.halted && !c.disk.stalled() && !c.receiving && !c.applier.deferring && !o.behind()
	return recent && unfinished && sound && o.waitingForVote() == ""
}
