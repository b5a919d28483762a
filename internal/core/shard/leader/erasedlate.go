package leader

import (
	"time"

	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/timing"
)

// inTransit is how long a node's request may be on its way, over a link that is cut and heals before the mesh gives it up.
const inTransit = 3*timing.Redial + timing.Store

// Backdate flags, in place, those of some reports that may have been heard before an erasure: see erased.Mark.
// sentMs is when they were sent, by the clock that dated them.
func (l *Leader) Backdate(now time.Duration, reports []byte, sentMs int64) {
	last, has := l.shard.Cold.LastErasure()
	if !has {
		return
	}
	for r := range record.Reports(reports) {
		precedes := func(erasure time.Duration) bool {
			return r.TimeUncertain() || sentMs-r.UnixMs() >= (now+l.skew-erasure-inTransit).Milliseconds()
		}
		if !precedes(last) {
			continue
		}
		// An address with no mark may yet get one, when its meter is registered again.
		if layout := l.layoutOf(r); layout == nil || precedes(l.shard.LastMark(layout.NwkAddr(r.Frame()), last)) {
			r.FlagForErasure()
		}
	}
}
