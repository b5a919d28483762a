package leader

import (
	"time"

	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
)

// agreeWithinMs is how far apart two times of day may seem if both are right. It allows for one way of the longest round trip.
const agreeWithinMs = 250

// timesOfDay are the latest of the clocks that count, and how far the one that dated a report is ahead of that.
type timesOfDay struct{ latestMs, senderAheadMs int64 }

// Backdate flags, in place, those of some reports that were heard before an erasure by every clock: see erased.Cutoff.
// senderMs is the time of day now by the clock that dated them, and latestMs the latest that any node shows.
//
// Only the time of day measures an outage, and one right clock must be enough for that. But no outage has come since an
// erasure that this process has run through, so there a single clock that is ahead of the others is wrong, and is left out.
func (l *Leader) Backdate(now time.Duration, reports []byte, senderMs int64, latestMs func() int64) {
	last, has := l.shard.Cold.LastErasure()
	if !has {
		return
	}
	sinceMs := func(erasure time.Duration) int64 { return (now + l.skew - erasure).Milliseconds() }
	ranThrough := func(erasure time.Duration) bool {
		return l.SecondLatestMs != nil && sinceMs(erasure) < (now-l.RunningSince).Milliseconds()
	}
	byAll := timesOfDay{latestMs: max(senderMs, latestMs())}
	byTwo := byAll
	if ranThrough(last) {
		if byTwo.latestMs = l.SecondLatestMs(); senderMs > byTwo.latestMs+agreeWithinMs {
			byTwo.senderAheadMs = senderMs - byTwo.latestMs
		} else {
			byTwo.latestMs = max(byTwo.latestMs, senderMs)
		}
	}
	timesFor := func(m erased.Cutoff) timesOfDay {
		if ranThrough(m.Clock) {
			return byTwo
		}
		return byAll
	}
	precedes := func(r record.Report) bool {
		waitedMs := senderMs - r.UnixMs()
		if waitedMs < sinceMs(last) {
			return false
		}
		if layout := l.layoutOf(r); layout != nil {
			addr := layout.NwkAddr(r.Frame())
			seems := func(m erased.Cutoff) bool { return r.UnixMs()-timesFor(m).senderAheadMs <= m.UnixMs }
			is := func(m erased.Cutoff) bool {
				latest := timesFor(m).latestMs
				setBack := latest-m.UnixMs < sinceMs(m.Clock)-agreeWithinMs
				return seems(m) && !setBack && waitedMs >= max(sinceMs(m.Clock), latest-m.UnixMs)
			}
			if l.shard.AnyCutoff(addr, seems) { // the shard would go by any of them
				inDoubt := l.shard.AnyCutoff(addr, func(m erased.Cutoff) bool {
					return seems(m) && !l.shard.AnyCutoff(addr, func(other erased.Cutoff) bool { return other.Print == m.Print && is(other) })
				})
				if !inDoubt && byTwo.senderAheadMs > 0 && l.shard.AnyCutoff(addr, func(m erased.Cutoff) bool { return seems(m) && ranThrough(m.Clock) }) {
					copy(r, r.Redated(r.UnixMs()-byTwo.senderAheadMs)) // the shard knows only the time that it bears
				}
				return !inDoubt
			}
		}
		// It may be for another shard's cutoff, or for one that its address gets when a meter is registered again. Only its time can tell then.
		return senderMs >= byTwo.latestMs-agreeWithinMs
	}
	for r := range record.Reports(reports) {
		if r.TimeUncertain() || precedes(r) {
			r.FlagForErasure()
		}
	}
}
