package intake

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// recall is what a restored cluster asks of its stations. The zero value asks nothing.
type recall struct {
	asked *api.Recall
	// No report that the lost cluster acknowledged was heard after untilMs.
	untilMs int64
}

func recallOf(top *api.Topology) *recall {
	asked, restore := topology.Recall(top)
	return &recall{asked, topology.HeardUntilMs(restore)}
}

// latestMs keeps a recalled report from passing for one that is newer than the restore, as it might by a wrong clock or a guessed wait.
func (r *recall) latestMs(batch *api.ReportBatch, cameAtMs int64) int64 {
	if batch.Recalled && r.asked != nil {
		return min(cameAtMs, r.untilMs)
	}
	return cameAtMs
}

// answer returns a station's without any unknown fields, which may be large, or nil if it is to another restore.
func (r *recall) answer(told *api.Resending) *api.Resending {
	if told == nil || r.asked == nil || told.Restore != r.asked.Restore {
		return nil
	}
	return &api.Resending{Restore: told.Restore, Sent: told.Sent, Left: told.Left, Incomplete: told.Incomplete, WholeFromS: told.WholeFromS}
}

// toldClock is the time of day as a stream's station has it.
type toldClock struct{ at time.Duration }

// next returns the ClockS of a receipt with acknowledgements, or 0 if the last will do.
func (c *toldClock) next(now time.Duration, wall func() time.Time) uint32 {
	if c.at != 0 && now-c.at < topology.ClockToldEvery {
		return 0
	}
	c.at = now
	return uint32(wall().Unix())
}
