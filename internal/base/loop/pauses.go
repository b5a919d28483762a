package loop

import (
	"sync"
	"time"
)

// Pauses notices that a process has been stopped for a while. It is safe for concurrent use.
type Pauses struct {
	mu      sync.Mutex
	lost    time.Duration // in all, at the last look
	count   int
	noticed time.Duration
}

// Look returns how many pauses of over some length it has found, and when it found the last, on the Awake clock.
// It must be called often, since it takes all the time that was lost between two calls for one pause.
func (p *Pauses) Look(process Process, over time.Duration) (count int, noticed time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	awake := process.Awake()
	lost := process.Now() - awake
	if lost-p.lost > over {
		p.count, p.noticed = p.count+1, awake
	}
	p.lost = lost
	return p.count, p.noticed
}

// Recent is Look, and reports whether it found one less than that length ago.
func (p *Pauses) Recent(process Process, over time.Duration) bool {
	count, noticed := p.Look(process, over)
	return count > 0 && process.Awake() < noticed+over
}
