// Package pulse runs the clean path once a period, in three phases:
//
//  1. Every node reads its stations and passes their reports to the leaders.
//  2. When all have done so, leaders propose what has come. So every shard's
//     entry shares one sync and one write to each peer.
//  3. When all the leaders have answered, a node sends its receipts.
//
// A report therefore waits for the clock only once, before the first phase.
// Pulses begin on multiples of the period by one node's clock, which the others
// follow. Neither later phase waits over half a period for a straggler, so a node
// that is out of step costs at most one period.
package pulse

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/internal/loop"
)

// Config is a node's part in each phase. No function may block.
type Config struct {
	Process loop.Process
	Period  time.Duration
	// Strained, if set, reports whether reports queue for several periods anyway.
	Strained func() bool
	Self     uint32
	// Living returns the nodes that answer, this one included.
	Living func() []uint32
	// RoundTrip returns how long a message to a node and its answer take, if that is known.
	RoundTrip func(node uint32) (time.Duration, bool)
	// Gather makes the first phase, and Tell sends the other nodes what their Gathered needs.
	// Answered signals when the leaders have answered all of it.
	Gather   func()
	Tell     func(stamp []byte)
	Answered <-chan struct{}
	// Propose makes the second phase, and Answer the third.
	Propose, Answer func()
	// Beat serves the consumers, at most every BeatEvery.
	Beat      func()
	BeatEvery time.Duration
}

// Pulse is one node's.
type Pulse struct {
	cfg  Config
	roll *rollCall
	step step
}

// New returns a pulse that begins with RunStations and RunLeaders.
func New(cfg Config) *Pulse { return &Pulse{cfg: cfg, roll: newRollCall()} }

// strainedPeriod spares a node two thirds of its reads, entries and messages, when it needs the CPU most.
const strainedPeriod = 60 * time.Millisecond

// period is always a multiple of the usual one, so that nodes stay in step.
func (p *Pulse) period() time.Duration {
	if p.cfg.Strained != nil && p.cfg.Strained() {
		return p.cfg.Period * max(1, strainedPeriod/p.cfg.Period)
	}
	return p.cfg.Period
}

// RunStations makes the first and third phases.
func (p *Pulse) RunStations(ctx context.Context) {
	var next, beatFor time.Time
	// Consumers are served once a pulse, when its entries have been applied.
	beat := func() {
		if next.Sub(beatFor) >= p.cfg.BeatEvery {
			beatFor = next
			p.cfg.Beat()
		}
	}
	for ctx.Err() == nil {
		period := p.period()
		next = p.step.next(p.cfg.Process.Wall(), period, 0)
		p.cfg.Gather()
		p.cfg.Tell(p.step.stamp(p.cfg.Process.Wall()))
		p.Gathered(p.cfg.Self, nil)
		// With a shard that lags, the others' receipts go out every half period.
		answered := false
		for until := next.Add(-period / 2); ; until = next {
			if p.cfg.Process.Wait(ctx, p.cfg.Answered, until.Sub(p.cfg.Process.Wall())) {
				answered = true
				p.cfg.Answer()
				beat()
			} else if !answered {
				p.cfg.Answer()
			}
			if !p.cfg.Process.Wall().Before(next) || ctx.Err() != nil {
				break
			}
		}
		if !answered {
			beat()
		}
	}
}

// Gathered notes that a node has made its first phase.
func (p *Pulse) Gathered(node uint32, stamp []byte) {
	wall, living := p.cfg.Process.Wall(), p.cfg.Living()
	p.roll.hear(wall, node, living)
	if !p.setsTheTime(node, living) {
		return
	}
	if trip, known := p.cfg.RoundTrip(node); known {
		p.step.follow(node, stamp, trip, wall, p.cfg.Process.Now())
	}
}

func (p *Pulse) setsTheTime(node uint32, living []uint32) bool {
	return node < p.cfg.Self && len(living) > 0 && node == slices.Min(living)
}

// RunLeaders makes the second phase.
func (p *Pulse) RunLeaders(ctx context.Context) {
	for opens := p.cfg.Process.Wall(); ctx.Err() == nil; {
		period := p.period()
		closes := p.step.next(opens, period, period/2)
		p.cfg.Process.Wait(ctx, p.roll.complete, closes.Sub(p.cfg.Process.Wall()))
		now := p.cfg.Process.Wall()
		opens = now.Add(max(0, closes.Sub(now)))
		p.roll.reopen(opens)

		p.cfg.Propose()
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
