package pulse

import (
	"slices"
	"sync"
	"time"
)

// rollCall tells when enough of the living nodes have made this pulse's first phase.
type rollCall struct {
	mu    sync.Mutex
	opens time.Time
	heard []uint32
	// spare nodes need not be heard, and done says that enough have been.
	spare int
	done  bool
	// straggled says that another has been heard since.
	straggled bool
}

func mayBeMissing(living []uint32) int { return len(living) / 10 }

// settleFor does without a tenth of the nodes, and reports whether the leaders should propose now.
func (r *rollCall) settleFor(living []uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spare = mayBeMissing(living)
	return r.finish(living)
}

// finish reports true once in a call, when enough nodes have been heard. r.mu must be held.
func (r *rollCall) finish(living []uint32) bool {
	if r.done || len(r.heard)+r.spare < len(living) {
		return false
	}
	missing := 0
	for _, id := range living {
		if !slices.Contains(r.heard, id) {
			missing++
		}
	}
	r.done = missing <= r.spare
	return r.done
}

// hear reports whether the leaders should propose now: when enough nodes have been heard, or one that is too late for its call.
// Counted in the next call, that one would stay a whole pulse behind for good.
func (r *rollCall) hear(now time.Time, node uint32, living []uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Before(r.opens) {
		return true
	}
	if slices.Contains(r.heard, node) {
		return false
	}
	r.heard, r.straggled = append(r.heard, node), r.done
	return r.finish(living)
}

// close ends this call, and gives the time at which the next one opens. It reports whether some node's reports wait for a turn.
func (r *rollCall) close(opens time.Time) (waiting bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting = !r.done || r.straggled
	r.opens, r.heard, r.spare, r.done, r.straggled = opens, r.heard[:0], 0, false, false
	return waiting
}
