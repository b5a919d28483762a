package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/server/feedserver"
)

// The clean path runs once a pulse, in three phases:
//
//  1. Every node reads its stations and passes their reports to the leaders.
//  2. When all have done so, leaders propose what has come. So every shard's
//     entry shares one sync and one write to each peer.
//  3. When all the leaders have answered, a node sends its receipts.
//
// A report therefore waits for the clock only once, before the first phase.
// Pulses begin on multiples of the period by the wall clock, which puts nodes in
// step with no messages. Neither later phase waits over half a period for a
// straggler, so a wrong or stepped clock costs at most one period.

// pulseStations makes the first and third phases.
func (n *Node) pulseStations(ctx context.Context) {
	var next, beatFor time.Time
	// Consumers are served once a pulse, when its entries have been applied.
	beat := func() {
		if next.Sub(beatFor) >= feedserver.BeatEvery {
			beatFor = next
			n.feeds.Beat()
		}
	}
	for ctx.Err() == nil {
		next = nextPhase(n.Process.Wall(), n.Pulse, 0)
		n.intake.Gather()
		n.mesh.Broadcast(kindGathered, nil)
		n.gathered(n.ID)
		// With a shard that lags, the others' receipts go out every half period.
		answered := false
		for until := next.Add(-n.Pulse / 2); ; until = next {
			if n.Process.Wait(ctx, n.intake.Answered(), until.Sub(n.Process.Wall())) {
				answered = true
				n.answer()
				beat()
			} else if !answered {
				n.answer()
			}
			if !n.Process.Wall().Before(next) || ctx.Err() != nil {
				break
			}
		}
		if !answered {
			beat()
		}
	}
}

// answer makes the third phase. The search comes after it, being less urgent.
func (n *Node) answer() {
	n.intake.Answer()
	n.pool.Pulse()
}

// gathered notes that a node has made its first phase.
func (n *Node) gathered(node uint32) { n.roll.hear(n.Process.Wall(), node, *n.view.living.Load()) }

// pulseLeaders makes the second phase.
func (n *Node) pulseLeaders(ctx context.Context) {
	for opens := n.Process.Wall(); ctx.Err() == nil; {
		closes := nextPhase(opens, n.Pulse, n.Pulse/2)
		n.Process.Wait(ctx, n.roll.complete, closes.Sub(n.Process.Wall()))
		now := n.Process.Wall()
		opens = now.Add(max(0, closes.Sub(now)))
		n.roll.reopen(opens)

		n.router.pulse()
		for group := range n.hosted {
			if h := n.hosted[group].Load(); h != nil {
				h.pulse()
			}
		}
	}
}

// nextPhase returns the first time, well after t, that lies offset past a
// multiple of the period on the wall clock. It keeps t's monotonic reading, so
// waiting for it is safe while the clock is stepped.
func nextPhase(t time.Time, period, offset time.Duration) time.Time {
	t = t.Add(period / 16) // t may be the last phase, as a drifting clock sees it
	return t.Add(period - (time.Duration(t.UnixNano())-offset)%period)
}

// rollCall tells when every living node has made this pulse's first phase.
type rollCall struct {
	complete chan struct{}

	mu    sync.Mutex
	opens time.Time
	heard []uint32
}

func newRollCall() *rollCall { return &rollCall{complete: make(chan struct{}, 1)} }

func (r *rollCall) hear(now time.Time, node uint32, living []uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Before(r.opens) || slices.Contains(r.heard, node) {
		return
	}
	r.heard = append(r.heard, node)
	if len(r.heard) >= len(living) && !slices.ContainsFunc(living, func(id uint32) bool { return !slices.Contains(r.heard, id) }) {
		loop.Signal(r.complete)
	}
}

// reopen starts the next call, which counts nobody before the given time.
func (r *rollCall) reopen(at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.opens, r.heard = at, r.heard[:0]
	loop.Try(r.complete)
}
