package intake

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/fitness"
)

// SetRoundTrip gives the time to the other nodes and back, when nothing is queued.
func (in *Intake) SetRoundTrip(trip time.Duration) { in.gauge.SetRoundTrip(trip) }

// pressure returns why the node takes nothing from a stream that has `ahead`
// reports in flight already, if it does not.
func (in *Intake) pressure(ahead int, backlog bool) api.RefusalReason {
	switch {
	case fitness.Door(in.door.Load()) == fitness.Shut:
		return api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE
	case !in.gauge.Allows(ahead, in.Streams(), backlog):
		return api.RefusalReason_REFUSAL_REASON_OVERLOADED
	}
	return taken
}

// Strained reports whether the queue has stood at a quarter of its limit, for longer than a hiccup.
func (in *Intake) Strained() bool { return in.gauge.Strained() }

// Busy reports whether the node is close to refusing live reports, or has lately done so.
func (in *Intake) Busy() bool { return in.gauge.Busy() }

// NextSearch says whether a search may have the CPU, and counts it if so.
func (in *Intake) NextSearch() admit.Turn { return in.gauge.NextSearch() }

// shardLimit bounds what waits for one shard: at least a failover's worth.
func (in *Intake) shardLimit() int {
	return max(2*api.MaxBatchReports, 4*in.gauge.Limit()/len(in.outboxes))
}
