package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/server/feedserver"
)

// The clean path runs once a pulse, in three strokes:
//
//  1. Every node reads its stations and passes their reports to the leaders.
//  2. When all have done so, leaders propose what has come. So every shard's
//     entry shares one sync and one write to each peer.
//  3. When all the leaders have answered, a node sends its receipts.
//
// A report therefore waits for the clock only once, before the first stroke.
// Pulses begin on multiples of the period by the wall clock, which puts nodes in
// step with no messages. Neither later stroke waits over half a period for a
// straggler, so a wrong or stepped clock costs at most one period.

// pulseStations makes the first and third strokes.
func (n *Node) pulseStations(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var next, beatFor time.Time
	// Consumers are served once a pulse, when its entries have been applied.
	beat := func() {
		if next.Sub(beatFor) >= feedserver.BeatEvery {
			beatFor = next
			n.feeds.Beat()
		}
	}
	for ctx.Err() == nil {
		next = nextStroke(time.Now(), n.Pulse, 0)
		n.intake.Gather()
		n.mesh.Broadcast(kindGathered, nil)
		n.gathered(n.id)
		// With a shard that lags, the others' receipts go out every half period.
		answered := false
		for until := next.Add(-n.Pulse / 2); ; until = next {
			timer.Reset(time.Until(until))
			select {
			case <-n.intake.Answered():
				answered = true
				n.answer()
				beat()
			case <-timer.C:
				if !answered {
					n.answer()
				}
			}
			if !time.Now().Before(next) {
				break
			}
		}
		if !answered {
			beat()
		}
	}
}

// answer makes the third stroke. The search comes after it, being less urgent.
func (n *Node) answer() {
	n.intake.Answer()
	n.pool.Pulse()
}

// gathered notes that a node has made its first stroke.
func (n *Node) gathered(node uint32) { n.roll.hear(time.Now(), node, *n.view.living.Load()) }

// pulseLeaders makes the second stroke.
func (n *Node) pulseLeaders(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for opens := time.Now(); ctx.Err() == nil; {
		closes := nextStroke(opens, n.Pulse, n.Pulse/2)
		timer.Reset(time.Until(closes))
		select {
		case <-n.roll.complete:
		case <-timer.C:
		}
		now := time.Now()
		opens = now.Add(max(0, closes.Sub(now)))
		n.roll.reopen(opens)

		n.courier.pulse()
		for group := range n.hosted {
			if h := n.hosted[group].Load(); h != nil {
				h.pulse()
			}
		}
	}
}

// nextStroke returns the first time, well after t, that lies `phase` past a
// multiple of the period on the wall clock. It keeps t's monotonic reading, so
// waiting for it is safe while the clock is stepped.
func nextStroke(t time.Time, period, phase time.Duration) time.Time {
	t = t.Add(period / 16) // t may be the last stroke, as a drifting clock sees it
	return t.Add(period - (time.Duration(t.UnixNano())-phase)%period)
}

// rollCall tells when every living node has made this pulse's first stroke.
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
		select {
		case r.complete <- struct{}{}:
		default:
		}
	}
}

// reopen starts the next call, which counts nobody before the given time.
func (r *rollCall) reopen(at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.opens, r.heard = at, r.heard[:0]
	select {
	case <-r.complete:
	default:
	}
}
