package forward

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"
)

const (
	firstPause, longestPause = 250 * time.Millisecond, 5 * time.Second
	// A target that has lasted this long since the last pause is well again.
	wellAfter = 30 * time.Second
)

// Retrier paces the attempts on a system that is down, and logs a few of them.
type Retrier struct {
	source    Source
	complaint rate.Sometimes
	pause     time.Duration
	failedAt  time.Time
}

// NewRetrier returns a retrier that logs and counts as the source's forwarder.
func NewRetrier(source Source) *Retrier {
	return &Retrier{source: source, complaint: rate.Sometimes{First: 3, Interval: 10 * time.Second}}
}

// Pause waits after a failure, longer with each, and says whether to try again.
func (r *Retrier) Pause(ctx context.Context, failure error) bool {
	if ctx.Err() != nil {
		return false
	}
	if time.Since(r.failedAt) > r.pause+wellAfter {
		r.pause = 0
	}
	r.pause, r.failedAt = min(max(2*r.pause, firstPause), longestPause), time.Now()
	r.source.Counts.failures.Add(1)
	r.complaint.Do(func() { r.source.Log.Warn("the target has failed; trying again", "error", failure) })
	select {
	case <-time.After(r.pause - rand.N(r.pause/4)):
		return true
	case <-ctx.Done():
		return false
	}
}

// Await waits for as long as a busy target has asked, or until ctx ends.
func (r *Retrier) Await(ctx context.Context, busy *BusyError) {
	r.complaint.Do(func() { r.source.Log.Warn("the target is busy; waiting", "for", busy.For, "error", busy) })
	select {
	case <-time.After(busy.For):
	case <-ctx.Done():
	}
}
