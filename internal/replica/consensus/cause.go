package consensus

// Cause is why a term ends or begins. It is only reported: nothing is decided by it.
type Cause string

// A candidate gives the first six, and a leader the rest.
const (
	noLeader     Cause = "it knows no leader"
	leaderSilent Cause = "its leader fell silent"
	leaderChoked Cause = "its leader's messages are seconds late"
	leaderGone   Cause = "its leader's process ended"
	leaderLeft   Cause = "its leader no longer leads"
	askedToLead  Cause = "its leader asked it to take over"

	majoritySilent  Cause = "it steps down, since no majority answers"
	outlived        Cause = "this node has run elsewhere while this process was suspended"
	memberRestarted Cause = "it asks for new votes, since a member has restarted"
	cannotApply     Cause = "it hands over, since it cannot apply entries"
	diskStalled     Cause = "it hands over, since its disk has stalled"
	unfit           Cause = "it hands over, since its node is not fit to lead"
	placedElsewhere Cause = "it hands over to the node that should lead"
)

func (c *Core) explain(cause Cause) {
	if c.opts.Explain != nil {
		c.opts.Explain(c.Term, cause)
	}
}

func handoverCause(c *Core) Cause {
	switch {
	case c.gap != nil || c.applier.deferring:
		return cannotApply
	case c.disk.stalled():
		return diskStalled
	case c.shedding:
		return unfit
	}
	return placedElsewhere
}
