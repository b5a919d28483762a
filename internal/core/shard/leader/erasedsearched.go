package leader

import (
	"bytes"
	"time"

	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/timing"
)

// The search keeps a copy after its verdict, and any other that resembles it sets off a search of both.
// No shard knows by then when it came, so the search says how long it has had it.

// OutlastsHold reports whether a copy that has been in the search for so many seconds may have had its verdict.
func OutlastsHold(waitedS uint32) bool { return time.Duration(waitedS)*time.Second >= timing.Hold }

// cameAtEarliest returns that time, on the shard's clock, of the oldest such copy among some of a request's reports.
// It allows as much for the copy's time outside the search as the shard does for any copy that it lacks.
func cameAtEarliest(clock time.Duration, request *control.Candidates, among []byte) (_ time.Duration, found bool) {
	var longest uint32
	waits := request.WaitedS
	for r := range record.Reports(request.Reports) {
		if len(waits) == 0 {
			break
		}
		if bytes.Contains(among, r) {
			longest = max(longest, waits[0])
		}
		waits = waits[1:]
	}
	return clock - time.Duration(longest)*time.Second - timing.CopiesLast, OutlastsHold(longest)
}

// undated returns the Number of a KeepAgain for reports whose age is not known.
func undated(afterErasure bool) time.Duration {
	if afterErasure {
		return entry.CameLongAgo
	}
	return 0
}
