package pulse

import (
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// gear says how long the pulse is. Much of a pulse's cost is fixed: a read of each station's socket, an entry
// for each shard, a sync, and the waking of threads. So a pulse grows longer as more sockets and shards
// take part in it, and a small fleet is served quickly. The numbers are part of the wire format.
type gear uint8

const (
	// idle has so few reports that none waits for others. Each starts a pulse at once, and
	// the period only serves timers. Nodes say nothing of a pulse that had no reports.
	idle gear = iota
	low
	middle
	top
	// wide takes the place of top in a cluster where each pulse costs two writes and two reads for each of many peers.
	wide
)

// WideFrom nodes make such a cluster. A node then talks to more peers than share its shards.
const WideFrom = 10

// The top period is the longest at which three separate machines deliver 99 readings in 100 within 150 ms.
// The wide one is the longest that needs no pings between pulses. See journal/a-pulse-for-many-nodes.md.
var gears = [...]struct {
	period time.Duration
	from   float64 // reports a second at one node
}{
	idle: {timing.ShardTick, 0}, low: {20 * time.Millisecond, 50}, middle: {40 * time.Millisecond, 1000}, top: {72 * time.Millisecond, 5000},
	wide: {timing.Ping, 5000},
}

const (
	// The rate is measured over weighEvery. A gear is kept until its rate has not been seen for gearLasts.
	weighEvery, gearLasts = 200 * time.Millisecond, 2 * time.Second
	// wishLasts is how long a peer's wish holds, if it does not repeat it.
	wishLasts = 500 * time.Millisecond
)

// pace chooses the gear. Every node takes the highest that any wishes for, so that all stay in step.
type pace struct {
	// These belong to the pulse's goroutine.
	reports   int
	weighedAt time.Duration
	own       wishes

	mu    sync.Mutex
	peers wishes
	idle  atomic.Bool // this pulse's gear is
}

// wishes has the time until which each gear is wanted.
type wishes [len(gears)]time.Duration

func (w *wishes) highest(now time.Duration, most gear) gear {
	g := most
	for g > idle && now >= w[g] {
		g--
	}
	return g
}

// count takes the number of reports in a pulse.
func (p *pace) count(now time.Duration, reports int) {
	p.reports += reports
	elapsed := now - p.weighedAt
	for g := range gears {
		if float64(p.reports)/max(elapsed, weighEvery).Seconds() >= gears[g].from {
			p.own[g] = now + gearLasts
		}
	}
	if elapsed >= weighEvery {
		p.reports, p.weighedAt = 0, now
	}
}

// hear takes a peer's wish.
func (p *pace) hear(now time.Duration, wish gear) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peers[min(wish, wide)] = now + wishLasts
}

// shift returns this node's wish, which has a limit, and the gear for the next pulse.
func (p *pace) shift(now time.Duration, strained bool, most gear) (wish, chosen gear) {
	if wish = p.own.highest(now, most); strained {
		wish = most
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	chosen = max(wish, p.peers.highest(now, wide))
	p.idle.Store(chosen == idle)
	return wish, chosen
}
