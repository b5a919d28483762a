package leader

import (
	"time"

	"fernmoor.example/reweave/frame"
)

// restless finds the addresses that send readings out of turn faster than a radio can send any, as a faulty
// device or bridge may. Their frames overtake each other all the time, and say nothing of where the other meters' counters lie.
// A drift that they taught would widen the search of every meter in the shard. See journal/after-an-overload.md.
//
// It is Misra and Gries's count of frequent items.
type restless struct {
	addrs    [16]frame.NwkAddr
	counts   [16]int
	halvedAt time.Duration
}

// An address is restless from restlessFrom such readings on. The counts halve in each restlessFades. Only those that were
// heard within restlessAge count, since a real backlog may come as fast.
const restlessFrom, restlessFades, restlessAge = 256, 10 * time.Second, time.Minute

// hear takes how far above the next counter a reading's was, and its age. It says whether that is to be ignored.
func (r *restless) hear(addr frame.NwkAddr, lead int32, clock time.Duration, age func() time.Duration) bool {
	if 0 <= lead && lead < leastLeap || age() > restlessAge {
		return false
	}
	if halvings := (clock - r.halvedAt) / restlessFades; halvings > 0 {
		for i := range r.counts {
			r.counts[i] >>= halvings
		}
		r.halvedAt = clock
	}
	free := -1
	for i, count := range r.counts {
		if r.addrs[i] == addr {
			r.counts[i]++
			return count >= restlessFrom
		} else if count == 0 {
			free = i
		}
	}
	if free >= 0 {
		r.addrs[free], r.counts[free] = addr, 1
		return false
	}
	for i := range r.counts {
		r.counts[i]--
	}
	return false
}
