package forward

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

const (
	// Unless its rate is fixed, a Pace allows catchUpRate readings a second, and the cluster's own
	// rate times liveMargin. Mosquitto's default queue holds half a second of the first.
	catchUpRate, liveMargin = 2000, 1.25
	// The cluster's rate is the median of the last liveSamples seconds. So frames that were
	// kept for late keys, and come out all at once, count as a backlog.
	liveSamples = 5
	// longestBurst is how much time's worth of readings may go at once.
	longestBurst = 100 * time.Millisecond
)

// Pace limits the rate at which a Target sends readings. It is for a broker, which acknowledges
// faster than its subscribers read, and drops what they cannot take. A nil Pace sets no limit.
type Pace struct {
	limiter *rate.Limiter
	fixed   bool
}

// NewPace allows so many readings a second. With 0, it stays a little ahead of live traffic.
func NewPace(perSecond int) *Pace {
	p := &Pace{limiter: rate.NewLimiter(0, 0), fixed: perSecond > 0}
	if !p.fixed {
		perSecond = catchUpRate
	}
	p.set(float64(perSecond))
	return p
}

func (p *Pace) set(perSecond float64) {
	p.limiter.SetLimit(rate.Limit(perSecond))
	p.limiter.SetBurst(max(1, int(perSecond*longestBurst.Seconds())))
}

// Take waits until some readings are due, and returns how many: from one up to most.
// A Target calls it just before it writes, so that it need not wait for answers between bursts.
func (p *Pace) Take(ctx context.Context, most int) (int, error) {
	if p == nil {
		return most, nil
	}
	for ctx.Err() == nil {
		if due := min(most, p.limiter.Burst()); p.limiter.WaitN(ctx, due) == nil { // or else the burst has just shrunk
			return due, nil
		}
	}
	return 0, ctx.Err()
}

// portion returns the first of some items, which take about half a second.
func (p *Pace) portion(items []*Item) []*Item {
	if p == nil {
		return items
	}
	return items[:min(len(items), 1+int(p.limiter.Limit()/2))]
}

// follow keeps the pace ahead of the rate at which the source's feeds grow, until ctx ends.
func (p *Pace) follow(ctx context.Context, from Source) {
	p.keepAhead(ctx, func() (*api.Consumer, error) { return from.owed(ctx, from.Client.GetConsumerPartly) })
}

func (p *Pace) keepAhead(ctx context.Context, standing func() (*api.Consumer, error)) {
	if p == nil || p.fixed {
		return
	}
	var rates []float64
	ends, endsAt := client.Cursors{}, time.Now()
	for ticks := time.Tick(time.Second); ctx.Err() == nil; {
		if consumer, err := standing(); err == nil {
			before, elapsed, grown := ends, time.Since(endsAt), uint64(0)
			ends, endsAt = client.Cursors{}, time.Now()
			for _, span := range consumer.Unconfirmed {
				ends[span.Shard] = span.To
				if was, known := before[span.Shard]; known && was < span.To && !api.Jumps(was, span.To) {
					grown += span.To - was
				}
			}
			if len(before) > 0 {
				rates = append(rates[max(0, len(rates)+1-liveSamples):], float64(grown)/elapsed.Seconds())
				p.set(catchUpRate + liveMargin*slices.Sorted(slices.Values(rates))[(len(rates)-1)/2])
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}
