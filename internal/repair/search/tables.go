package search

import (
	"sync"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

const (
	// unusualBytes holds the tables of some 20 sizes near the usual one, or of three of the longest.
	unusualBytes = 256 << 20
	// keptIdle is how long such tables outlast their last use when others want the room.
	// It bounds the time that frames of ever new sizes can make a node spend on building.
	keptIdle = time.Minute
)

// unusualTables rations the solver's tables for sizes that no registered length gives.
// An explicit full frame can have any size, and tables for all would take gigabytes.
type unusualTables struct {
	mu     sync.Mutex
	usedAt map[*frame.Layout]time.Duration
	bytes  int
}

// admit reports whether a layout may be searched. Only a frame that may be a meter's gets new tables.
func (u *unusualTables) admit(l *frame.Layout, showsMeter bool, now time.Duration) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, has := u.usedAt[l]; !has {
		if !showsMeter || !u.makeRoom(repair.TableBytes(l), now) {
			return false
		}
		u.bytes += repair.TableBytes(l)
	}
	u.usedAt[l] = now
	return true
}

func (u *unusualTables) makeRoom(bytes int, now time.Duration) bool {
	if u.bytes+bytes > unusualBytes {
		for l, at := range u.usedAt {
			if now-at > keptIdle {
				delete(u.usedAt, l)
				u.bytes -= repair.TableBytes(l)
				repair.Forget(l)
			}
		}
	}
	return u.bytes+bytes <= unusualBytes
}

// otherCode returns strong's layout of a lean one's size, and the reverse. It is for a size that both have.
func otherCode(l *frame.Layout) *frame.Layout {
	if l.Profile() == frame.Strong {
		return frame.LayoutOf(frame.Lean, l.Size())
	}
	return frame.LayoutOf(frame.Strong, l.Size())
}

// equations returns the layout in which to solve a report's frame, whose own layout is l,
// and whether a registered length gives that.
func (p *Pool) equations(l *frame.Layout, sf uint8) (_ *frame.Layout, usual bool) {
	if l.Profile() != frame.Lean {
		return l, true
	}
	if filled := p.cfg.Lengths().Filled(l.Size(), int(sf)); filled != nil {
		return filled, true
	}
	return l, false
}
