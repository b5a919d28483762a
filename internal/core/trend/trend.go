// Package trend turns a shard's totals, which run from the cluster's beginning, into what has happened lately.
package trend

import (
	"math"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
)

// The counts reach back from window to one step more.
const window, step = 10 * time.Minute, 30 * time.Second

// Shard follows one replica. The zero value is ready, and it is safe for concurrent use.
type Shard struct {
	mu        sync.Mutex
	samples   []sample // oldest first
	consumers map[string]progress
}

type sample struct {
	at     time.Duration
	totals *api.ShardTotals
	// leastLost is the lowest count of lost readings from then until the next sample.
	leastLost uint64
}

// progress is when a consumer last confirmed a reading, or had none to confirm.
type progress struct {
	at        time.Duration
	confirmed uint64
}

// Observe should be called about once a second. It keeps the status's totals, which must not change.
func (s *Shard) Observe(now time.Duration, r *api.ReplicaStatus) *api.Trend {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !r.Ready || r.Totals == nil || r.Totals.Behind && len(s.samples) == 0 {
		return nil
	}
	if n := len(s.samples); n > 0 && r.Totals.Verdicts < s.samples[n-1].totals.Verdicts { // a loss was accepted
		s.samples = nil
	}
	if n := len(s.samples); n == 0 || now-s.samples[n-1].at >= step {
		s.samples = append(s.samples, sample{now, r.Totals, math.MaxUint64})
	}
	s.samples = slices.DeleteFunc(s.samples, func(old sample) bool { return now-old.at > window+step })

	first := s.samples[0]
	was, is := first.totals.Tally(), r.Totals.Tally()
	// A backlog takes back losses from before the window. Those readings are no new ones, and make up for no new loss.
	last := &s.samples[len(s.samples)-1]
	last.leastLost = min(last.leastLost, is.Lost)
	leastLost := was.Lost
	for _, sample := range s.samples {
		leastLost = min(leastLost, sample.leastLost)
	}
	t := &api.Trend{
		Seconds: (now - first.at).Seconds(), Verdicts: growth(first.totals.Verdicts, r.Totals.Verdicts),
		Delivered: growth(was.Delivered+was.Lost-leastLost, is.Delivered), Lost: is.Lost - leastLost,
		Unrecoverable: slices.Clone(r.Totals.Unrecoverable), StalledS: s.stalls(now, r.Consumers, is.Delivered),
	}
	for reason := range min(len(t.Unrecoverable), len(first.totals.Unrecoverable)) {
		t.Unrecoverable[reason] = growth(first.totals.Unrecoverable[reason], t.Unrecoverable[reason])
	}
	return t
}

func (s *Shard) stalls(now time.Duration, consumers []*api.ConsumerLag, end uint64) map[string]float64 {
	stalled, before := map[string]float64{}, s.consumers
	s.consumers = make(map[string]progress, len(consumers))
	for _, c := range consumers {
		p, known := before[c.Name]
		if !known || c.Confirmed != p.confirmed || c.Confirmed >= end {
			p = progress{now, c.Confirmed}
		} else {
			stalled[c.Name] = (now - p.at).Seconds()
		}
		s.consumers[c.Name] = p
	}
	return stalled
}

func growth(before, now uint64) uint64 { return max(now, before) - before }
