package intake

import (
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/fitness"
	"fernmoor.example/reweave/internal/core/shardmap"
)

// SetRoundTrip gives the time to the other nodes and back, when nothing is queued.
func (in *Intake) SetRoundTrip(trip time.Duration) { in.roundTrip.Store(int64(trip)) }

// pressure returns why the node takes nothing from a stream that has `ahead`
// reports in flight already, if it does not.
func (in *Intake) pressure(ahead int, backlog bool) api.RefusalReason {
	switch {
	case in.Door() == fitness.Shut:
		return api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE
	case !in.gauge.Allows(ahead, in.Streams(), backlog):
		return api.RefusalReason_REFUSAL_REASON_OVERLOADED
	}
	return taken
}

// Decision returns what the node's overload controller has last decided.
func (in *Intake) Decision() admit.Decision { return in.gauge.Decision() }

// Level returns the level of that decision.
func (in *Intake) Level() admit.Level { return in.gauge.Decision().Level }

// control shows the controller this pulse's load. It sorts the depths.
func (in *Intake) control(now time.Duration) {
	s := admit.Signals{
		Now: now, InFlight: likeTheMedian(in.depths), Waiting: likeTheMedian(in.waiting),
		Acked: in.acked.Load(), LotsClosed: in.closedLots.Load() > 0, RoundTrip: time.Duration(in.roundTrip.Load()),
	}
	if in.cfg.AddSignals != nil {
		in.cfg.AddSignals(&s)
	}
	in.gauge.Update(s)
}

// likeTheMedian returns what the shards' counts would add up to if all were like the median one.
func likeTheMedian(counts []int) int {
	slices.Sort(counts)
	return counts[(len(counts)-1)/2] * len(counts)
}

// shardLimit bounds what waits for one shard: at least a failover's worth.
func (in *Intake) shardLimit(shards *shardmap.Map) int {
	return max(2*api.MaxBatchReports, 4*in.Decision().Limit/len(shards.Live()))
}
