package intake

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
)

// While a node is paused, its stations take their reports to another. Their meters may then be erased, and a shard
// would take a late repeat for new data. So after a pause, a node stores no report that waits in its outboxes, or that comes
// on a stream from before. None of those is acknowledged, so a station that still has one sends it again.

var errPaused = status.Error(codes.Unavailable, "this node was paused: connect again")

// wokeUp reports whether there has been a pause since the last call. It then ends the
// older streams, so that a station does not find its standby useless only when it needs it.
func (in *Intake) wokeUp() bool {
	pauses := in.countPauses()
	if pauses == in.pausesThen {
		return false
	}
	in.pausesThen = pauses
	for _, s := range *in.streams.Load() {
		if s.pauses < pauses {
			s.end(errPaused)
		}
	}
	return true
}

func refuseAll(_ int, _ []byte, done func(Outcome)) {
	done(Outcome{All: api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE})
}

// countPauses leaves out those that are no longer than any report may take to reach its shard.
func (in *Intake) countPauses() int {
	count, _ := in.pauses.Look(in.cfg.Process, timing.Store)
	return count
}
