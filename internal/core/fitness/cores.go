package fitness

import (
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/timing"
)

// Cores is a node's use of CPU, for operators. No verdict rests on it, since a slow core looks like a busy one.
type Cores struct{ Used, Available float64 }

// coreMeter finds what a node really gets of its cores: whatever it uses while its work queues.
type coreMeter struct {
	at, spent     time.Duration
	lately, usual float64 // means over about a second, and about ten
	whileLate     float64
}

func (m *coreMeter) measure(o *Observations, wait Wait, relief Relief) Cores {
	if elapsed := (o.Now - m.at).Seconds(); elapsed > 0 {
		used := (o.CPU - m.spent).Seconds() / elapsed
		m.lately += (used - m.lately) * min(elapsed, 1)
		m.usual += (used - m.usual) * min(elapsed/10, 1)
		m.at, m.spent = o.Now, o.CPU
	}
	if m.whileLate = max(m.whileLate, m.lately); wait.CPU >= timing.Late {
		m.whileLate = m.lately
	}
	available := float64(o.Cores)
	if relief.Cause == api.Resource_RESOURCE_CPU {
		available = min(available, m.whileLate)
	}
	return Cores{min(m.usual, available), available}
}
