package intake

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/fitness"
)

// SetRoundTrip gives the time to the other nodes and back, when nothing is queued.
func (in *Intake) SetRoundTrip(trip time.Duration) { in.roundTrip.Store(int64(trip)) }

// pressure returns why the node takes nothing from a stream that has `ahead`
// reports in flight already, if it does not.
func (in *Intake) pressure(ahead int, backlog bool) api.RefusalReason {
	if in.Door() != fitness.Shut && !in.gauge.Allows(ahead, in.Streams(), backlog) { // queue refuses what comes to a shut door
		return api.RefusalReason_REFUSAL_REASON_OVERLOADED
	}
	return taken
}

// Decision returns what the node's overload controller has last decided.
func (in *Intake) Decision() admit.Decision { return in.gauge.Decision() }

// Spare returns the node's budget for work that can wait.
func (in *Intake) Spare() *admit.Spare { return &in.gauge.Spare }

// Level returns the level of that decision.
func (in *Intake) Level() admit.Level { return in.gauge.Decision().Level }

// control shows the controller this pulse's load.
func (in *Intake) control(now time.Duration, inFlight, waiting int) {
	s := admit.Signals{
		Now: now, InFlight: inFlight, Waiting: waiting, Lines: in.lines,
		Acked: in.acked.Load(), LotsClosed: in.closedLots.Load() > 0, RoundTrip: time.Duration(in.roundTrip.Load()),
	}
	if in.cfg.AddSignals != nil {
		in.cfg.AddSignals(&s)
	}
	in.gauge.Update(s)
}
