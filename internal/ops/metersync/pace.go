package metersync

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// After the server has limited it, a round goes on at keptShare of the pace that it had reached,
	// which leaves the rest for joins.
	keptShare = 0.6
	slowest   = 0.2 // devices a second
	// It holds that pace for a while, and then speeds up ever faster, in case the limit has gone.
	// Each limit that it meets before forgetAfter makes the hold longer.
	firstHold, holdGrowth, longestHold = 4 * time.Second, 4, 2 * time.Minute
	forgetAfter                        = 10 * time.Minute
	// reachedOver is long, since in its last second a round spends the server's saved allowance, at far over the limit.
	reachedOver = 3.0 // seconds
	// leastPause lets a server's allowance fill again, for the joins.
	leastPause = time.Second
	// paceSlack is how far a round may catch up after it has fallen behind its pace.
	paceSlack = 100 * time.Millisecond
)

// pacer spaces out a round's requests. Joins never wait for it.
type pacer struct {
	most float64       // devices a second
	turn chan struct{} // held by the one goroutine that sleeps

	mu        sync.Mutex
	slowedTo  float64
	slowedAt  time.Time
	hold      time.Duration
	next      time.Time // no request goes before it
	pausedTo  time.Time
	reached   float64 // answers a second, each fading with its age
	reachedAt time.Time
}

func newPacer(most int) *pacer {
	return &pacer{most: float64(most), slowedTo: float64(most), hold: firstHold, turn: make(chan struct{}, 1)}
}

func (p *pacer) paceAt(now time.Time) float64 {
	holds := float64(now.Sub(p.slowedAt)) / float64(p.hold)
	return min(p.most, p.slowedTo*math.Exp(holds*holds*holds))
}

// perSecond returns about how many devices go in the next second, which is at least one.
func (p *pacer) perSecond() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return int(math.Ceil(p.paceAt(time.Now())))
}

// wait returns when the round may ask again, or ctx has ended.
func (p *pacer) wait(ctx context.Context) {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	for early := p.take(time.Now()); early > 0 && ctx.Err() == nil; early = p.take(time.Now()) {
		sleep(ctx, early)
	}
}

// take uses up a turn, or says how much too early it is for one.
func (p *pacer) take(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if early := p.next.Sub(now); early > 0 {
		return early
	}
	p.next = now.Add(max(p.next.Sub(now), -paceSlack) + time.Duration(float64(time.Second)/p.paceAt(now)))
	return 0
}

func (p *pacer) fade(now time.Time) {
	p.reached, p.reachedAt = p.reached*math.Exp(-now.Sub(p.reachedAt).Seconds()/reachedOver), now
}

// answered notes that the server has served the round.
func (p *pacer) answered() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fade(time.Now())
	p.reached += 1 / reachedOver
}

// limited pauses the round, and slows it down: once, for all the requests that were in flight.
func (p *pacer) limited(by cause, retryAfter time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	least, pause, slows := slowest, max(retryAfter, leastPause), true
	if by != byRound {
		// The join must be the first to ask again. Joins may pass the limit by themselves, so they take back only what the round has gained,
		// and only in its first try, which is the steep one. Otherwise they could keep it slow for ever.
		least, pause, slows = p.slowedTo, pause+leastPause, p.slowedTo < p.most && p.hold == firstHold
	}
	if slows && now.After(p.pausedTo) {
		p.fade(now)
		p.slowedTo, p.hold = max(least, keptShare*min(p.paceAt(now), p.reached)), min(holdGrowth*p.hold, longestHold)
		if now.Sub(p.slowedAt) > forgetAfter {
			p.hold = firstHold
		}
		p.slowedAt = now
	}
	if end := now.Add(pause); end.After(p.pausedTo) {
		p.pausedTo, p.next = end, end
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
