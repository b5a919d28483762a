package leader

import (
	"time"

	"fernmoor.example/reweave/internal/core/shard/record"
)

// agreeWithinMs is how far apart two times of day may seem if both are right. It allows for one way of the longest round trip.
const agreeWithinMs = 250

// Backdate flags, in place, those of some reports that were heard before an erasure by every clock: see erased.Mark.
// senderMs is the time of day now by the clock that dated them, and latestMs the latest that any node shows.
func (l *Leader) Backdate(now time.Duration, reports []byte, senderMs int64, latestMs func() int64) {
	last, has := l.shard.Cold.LastErasure()
	if !has {
		return
	}
	latest := max(senderMs, latestMs())
	sinceMs := func(erasure time.Duration) int64 { return (now + l.skew - erasure).Milliseconds() }
	precedes := func(r record.Report) bool {
		waitedMs := senderMs - r.UnixMs()
		if waitedMs < sinceMs(last) || senderMs < latest-agreeWithinMs {
			return false
		}
		if layout := l.layoutOf(r); layout != nil {
			for unixMs, clock := range l.shard.Marks(layout.NwkAddr(r.Frame())) {
				setBack := latest-unixMs < sinceMs(clock)-agreeWithinMs
				if r.UnixMs() <= unixMs && (setBack || waitedMs < max(sinceMs(clock), latest-unixMs)) {
					return false
				}
			}
		}
		return true // an address with no mark may yet get one, when its meter is registered again
	}
	for r := range record.Reports(reports) {
		if r.TimeUncertain() || precedes(r) {
			r.FlagForErasure()
		}
	}
}
