// Package trend turns a shard's totals, which run from the cluster's beginning, into what has happened lately.
package trend

import (
	"math"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
)

// Window is how far the counts reach back, or up to one step more.
const Window = 10 * time.Minute

const step = 30 * time.Second

// Shard follows one replica. The zero value is ready, and it is safe for concurrent use.
type Shard struct {
	// Setbacks must be told of all that the replica applies.
	Setbacks Setbacks

	mu        sync.Mutex
	samples   []sample // oldest first
	consumers map[string]progress
}

type sample struct {
	at     time.Duration
	totals *api.ShardTotals
}

// progress is when a consumer last confirmed a reading, or had none to confirm.
type progress struct {
	at        time.Duration
	confirmed uint64
}

// Restart is for a replica that has loaded its state, and so has not seen what led to it.
func (s *Shard) Restart() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.samples = nil
	s.Setbacks.losses.forget(math.MaxUint64)
	s.Setbacks.frames.forget(math.MaxUint64)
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
		s.samples = append(s.samples, sample{now, r.Totals})
	}
	s.samples = slices.DeleteFunc(s.samples, func(old sample) bool { return now-old.at > Window+step })

	first := s.samples[0]
	s.Setbacks.losses.forget(first.totals.Losses)
	s.Setbacks.frames.forget(first.totals.Verdicts)
	was, is := first.totals.Tally(), r.Totals.Tally()
	lost := min(is.Lost, s.Setbacks.losses.standing(growth(first.totals.Losses, r.Totals.Losses), r.Totals.Losses, api.Reason_REASON_UNSPECIFIED))
	// The readings that took back losses from before the window are no new ones.
	older := growth(is.Lost, was.Lost+lost)
	t := &api.Trend{
		Seconds: (now - first.at).Seconds(), Verdicts: growth(first.totals.Verdicts, r.Totals.Verdicts),
		Delivered: growth(was.Delivered+older, is.Delivered), Lost: lost,
		Unrecoverable: slices.Clone(r.Totals.Unrecoverable), StalledS: s.stalls(now, r.Consumers, is.Delivered),
	}
	for reason, reports := range t.Unrecoverable {
		if reason < len(first.totals.Unrecoverable) {
			reports = growth(first.totals.Unrecoverable[reason], reports)
		}
		t.Unrecoverable[reason] = s.Setbacks.frames.standing(reports, r.Totals.Verdicts, api.Reason(reason))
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
