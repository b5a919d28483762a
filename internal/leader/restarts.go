package leader

import (
	"time"

	"fernmoor.example/reweave/api"
)

// restarts picks out the frames that suggest a meter which counts again. Most of those prove nothing, since a late copy
// meets a closed counter too. But a meter is worth naming if the frames that it sends now keep doing so. No verdict depends on this.
//
// A shard has no calendar, so it takes the time of day from the freshest reports.
type restarts struct {
	// aheadMs is the most that a report's time has lately been ahead of the shard's clock. The last that came near was at seenAt.
	aheadMs int64
	seenAt  time.Duration
	// judgedByMs is the least that aheadMs has been since the meters that are now suspected were.
	judgedByMs int64
}

// hear must be given every verified frame.
func (r *restarts) hear(e *event, named *troubled) {
	const (
		liveWithinMs = 60_000
		// wrongClockLasts is how long a node whose time was ahead can make the rest seem a backlog.
		wrongClockLasts = time.Hour
	)
	clock, reason := named.clock(), e.finding.Reason
	aheadMs := e.seen.heardMs - clock.Milliseconds()
	if aheadMs > r.aheadMs || clock-r.seenAt > wrongClockLasts {
		r.aheadMs = aheadMs
	}
	if r.judgedByMs = min(r.judgedByMs, r.aheadMs); r.aheadMs-r.judgedByMs >= liveWithinMs { // what seemed live was a backlog
		delete(named.meters, api.Reason_REASON_COUNTER_USED)
		delete(named.meters, api.Reason_REASON_COUNTER_TOO_OLD)
		r.judgedByMs = r.aheadMs
	}
	live := r.aheadMs-aheadMs < liveWithinMs
	if live {
		r.seenAt = clock
	}
	if reason == api.Reason_REASON_COUNTER_RESET || live && (reason == api.Reason_REASON_COUNTER_USED || reason == api.Reason_REASON_COUNTER_TOO_OLD) {
		named.note(e.addr, &e.finding, e.seen.heardMs)
	}
}
