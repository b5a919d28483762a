package audit

import (
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

type stage int

const (
	stageAck     stage = iota // offer to acknowledgement
	stageResolve              // acknowledgement to verdict
	stageDeliver              // offer of the copy that sufficed to delivery
	// These are stageDeliver for the uplinks whose meters wait for an answer.
	stageConfirmedClean
	stageConfirmedRepaired
	stages
)

// slot is the resolution of WorstAck.
const slot = instant(100 * time.Millisecond / tick)

// waits is one stripe of the latency statistics.
type waits struct {
	mu       sync.Mutex
	earlier  [stages]spread
	recent   [stages]spread            // since the last call of Interval
	worstAck map[instant]time.Duration // by the slot of the offer
	_        apart
}

// spread is a distribution of waits. The zero value is empty.
type spread struct {
	ticks   *hdr.Histogram
	longest time.Duration
}

func (s *spread) histogram() *hdr.Histogram {
	if s.ticks == nil {
		s.ticks = hdr.New(1, 1<<32, 2)
	}
	return s.ticks
}

func (s *spread) merge(other spread) {
	if other.ticks != nil {
		s.histogram().Merge(other.ticks)
		s.longest = max(s.longest, other.longest)
	}
}

// ms returns a percentile in milliseconds. The 100th is exact.
func (s *spread) ms(percentile float64) float64 {
	wait := min(s.longest, time.Duration(s.histogram().ValueAtQuantile(percentile))*tick)
	return float64(wait) / float64(time.Millisecond)
}

func (a *Auditor) recordWait(spread uint64, s stage, from, to instant) {
	w, wait := &a.waits[spread%stripes], to.since(from)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.worstAck == nil {
		w.worstAck = map[instant]time.Duration{}
	}
	_ = w.recent[s].histogram().RecordValue(int64(wait / tick)) // every instant is in range
	w.recent[s].longest = max(w.recent[s].longest, wait)
	if s == stageAck && wait > w.worstAck[from/slot] {
		w.worstAck[from/slot] = wait
	}
}

// WorstAck returns the longest wait for an acknowledgement among the reports
// first offered between two times, which are rounded outwards to 100 ms.
// Around a fault, that is the failover time as stations feel it.
func (a *Auditor) WorstAck(from, to time.Time) time.Duration {
	var worst time.Duration
	for i := range a.waits {
		w := &a.waits[i]
		w.mu.Lock()
		for s := a.instant(from) / slot; s <= a.instant(to)/slot; s++ {
			worst = max(worst, w.worstAck[s])
		}
		w.mu.Unlock()
	}
	return worst
}

// Interval holds the waits that ended in a stretch of time.
type Interval struct {
	AckP99Ms, AckMaxMs, DeliverP99Ms, DeliverMaxMs, ResolveMaxMs float64
}

// Interval returns the waits recorded since it was last called.
func (a *Auditor) Interval() Interval {
	var all [stages]spread
	a.eachSpread(func(s stage, earlier, recent *spread) {
		all[s].merge(*recent)
		earlier.merge(*recent)
		*recent = spread{}
	})
	return Interval{all[stageAck].ms(99), all[stageAck].ms(100), all[stageDeliver].ms(99), all[stageDeliver].ms(100), all[stageResolve].ms(100)}
}

func (a *Auditor) allWaits() (all [stages]spread) {
	a.eachSpread(func(s stage, earlier, recent *spread) {
		all[s].merge(*earlier)
		all[s].merge(*recent)
	})
	return all
}

func (a *Auditor) eachSpread(visit func(s stage, earlier, recent *spread)) {
	for i := range a.waits {
		w := &a.waits[i]
		w.mu.Lock()
		for s := range stages {
			visit(s, &w.earlier[s], &w.recent[s])
		}
		w.mu.Unlock()
	}
}
