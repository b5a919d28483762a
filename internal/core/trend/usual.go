package trend

import (
	"slices"
	"time"
)

// A stretch lasts at least shortestStretch, and ends only when the count has grown. So a silence changes no rate until it is over.
const (
	shortestStretch               = 5 * time.Second
	leastStretches, mostStretches = 3, int(window / shortestStretch)
)

// usualRate follows the median rate of a count, which a burst such as a backlog leaves alone.
type usualRate struct {
	// The present stretch began at this time and count.
	began  time.Duration
	count  uint64
	rates  []float64 // of the last stretches, oldest first
	median *float64
}

// observe returns nil until the rate is known.
func (u *usualRate) observe(now time.Duration, count uint64) *float64 {
	if u.count == 0 || count < u.count {
		u.began, u.count = now, count
	}
	if count > u.count && now-u.began >= shortestStretch {
		u.rates = append(u.rates[max(0, len(u.rates)+1-mostStretches):], float64(count-u.count)/(now-u.began).Seconds())
		if u.began, u.count = now, count; len(u.rates) >= leastStretches {
			u.median = new(slices.Sorted(slices.Values(u.rates))[len(u.rates)/2])
		}
	}
	return u.median
}
