package play

import (
	"context"
	"time"
)

// silentFor outlasts the reports that FailoverMs covers, so that no closed socket helps them.
const silentFor = 7 * time.Second

// loseNode kills the first local node, after it has been frozen or cut off for a time if the run asks for that. Or it only slows it.
func (r *run) loseNode(ctx context.Context) (err error) {
	victim := r.Local.Nodes()[0]
	if r.Slow > 0 {
		r.Logf("Holding node %d to %g%% of its CPU.", victim.ID, r.Slow*100)
		r.result.SlowedNode = victim.ID
		return victim.Throttle(r.Slow)
	}
	r.result.Frozen, r.result.CutOff = r.Freeze, r.CutOff
	if r.Freeze {
		r.Logf("Freezing node %d with SIGSTOP.", victim.ID)
		err = victim.Pause()
	} else if r.CutOff {
		r.Logf("Cutting node %d off from its peers.", victim.ID)
		err = r.Local.CutOff(victim)
	}
	if err == nil && (r.Freeze || r.CutOff) {
		err = sleepUntil(ctx, time.Now().Add(silentFor))
	}
	if err != nil {
		return err
	}
	victim.Kill()
	r.result.KilledNode = victim.ID
	r.Logf("Killed node %d with SIGKILL.", victim.ID)
	return r.Local.StandAside()
}
