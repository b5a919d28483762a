package leader

import (
	"time"

	"fernmoor.example/reweave/internal/core/shard/record"
)

// agreeWithinMs is how far apart two times of day may seem if both are right. It allows for one way of the longest round trip.
const agreeWithinMs = 250

// Mark has the key and the times of an erased.Mark.
type Mark struct {
	Print  uint64
	UnixMs int64
	Clock  time.Duration
}

// Backdate flags, in place, those of some reports that were heard before an erasure by every clock but one: see erased.Mark.
// senderMs is the time of day now by the clock that dated them, and latestMs the latest that two nodes have reached.
func (l *Leader) Backdate(now time.Duration, reports []byte, senderMs int64, latestMs func() int64) {
	last, has := l.shard.Cold.LastErasure()
	if !has {
		return
	}
	latest, aheadMs := latestMs(), int64(0)
	if senderMs > latest+agreeWithinMs {
		aheadMs = senderMs - latest
	} else {
		latest = max(latest, senderMs)
	}
	sinceMs := func(erasure time.Duration) int64 { return (now + l.skew - erasure).Milliseconds() }
	precedes := func(r record.Report) bool {
		waitedMs := senderMs - r.UnixMs()
		if waitedMs < sinceMs(last) {
			return false
		}
		if layout := l.layoutOf(r); layout != nil {
			addr := layout.NwkAddr(r.Frame())
			seems := func(m Mark) bool { return r.UnixMs()-aheadMs <= m.UnixMs }
			is := func(m Mark) bool {
				setBack := latest-m.UnixMs < sinceMs(m.Clock)-agreeWithinMs
				return seems(m) && !setBack && waitedMs >= max(sinceMs(m.Clock), latest-m.UnixMs)
			}
			if l.shard.AnyMark(addr, seems) { // the shard would go by any of them
				inDoubt := l.shard.AnyMark(addr, func(m Mark) bool {
					return seems(m) && !l.shard.AnyMark(addr, func(other Mark) bool { return other.Print == m.Print && is(other) })
				})
				if !inDoubt && aheadMs > 0 { // the shard knows only the time that it bears
					copy(r, r.Redated(r.UnixMs()-aheadMs))
				}
				return !inDoubt
			}
		}
		// It may be for another shard's mark, or for one that its address gets when a meter is registered again. Only its time can tell then.
		return senderMs >= latest-agreeWithinMs
	}
	for r := range record.Reports(reports) {
		if r.TimeUncertain() || precedes(r) {
			r.FlagForErasure()
		}
	}
}
