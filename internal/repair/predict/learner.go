package predict

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/internal/shard/record"
)

// A learner is all that is known of one kind, at one distance.
type learner struct {
	family  atomic.Pointer[family]
	offered atomic.Uint32 // readings since the last call of Fit
	stride  atomic.Uint32 // one reading in this many is sampled

	// These are only in the learner of near readings.
	distant distant
	leaps   leaps

	mu        sync.Mutex
	reservoir reservoir
	erased    bool // some of its samples, since the last fit

	// These are Fit's.
	recent       float64 // readings offered, fading over turnoverFits
	idle         int     // calls since one was
	rows, meters int     // in the last fit
	reviews      reviews
}

const (
	// A layout's sample is at most layoutSamples, and layoutBytes of readings. A kind
	// has room for maxMix such, and all kinds together for twice totalBytes.
	layoutSamples, layoutBytes, totalBytes = 4096, 160 << 10, 4 << 20
	maxMix                                 = 3
	leastSamples, maxSamples               = 4 * leastRows, maxMix * layoutSamples
	// turnoverFits is in how many calls of Fit a busy kind takes as many samples as it holds.
	turnoverFits = 60
	// maxRarity is how many times as often as the mean a rare layout may be sampled.
	maxRarity = 4
)

// capacity returns how many n-byte readings a kind may keep, given its share of the room.
func capacity(n int, share float64, f *family) int {
	samples := min(layoutSamples, layoutBytes/n) * min(maxMix, (f.size()+1)/2)
	return max(leastSamples, min(samples, int(share*totalBytes)/n))
}

func newLearner(capacity int) *learner {
	l := &learner{reservoir: newReservoir(capacity)}
	l.stride.Store(1)
	return l
}

// byDistance is for a learner of near readings.
func (l *learner) byDistance() [nearAhead + 1]*learner {
	return [...]*learner{farAhead: l.distant[farAhead], behind: l.distant[behind], nearAhead: l}
}

// strideAfter thins a burst, as when a log is replayed, before Fit has seen it.
func (l *learner) strideAfter(offered uint32) uint32 {
	return max(l.stride.Load(), offered/layoutSamples)
}

// A lot is a hash that decides whether a reading is sampled.
type lot uint64

func lotOf(meter uint64, fcnt uint32) lot { return lot(mix(mix(meter) + uint64(fcnt))) }

// draw is even between 0 and stride.
func (l lot) draw(stride uint32) float64 { return float64(l>>32) / (1 << 32) * float64(stride) }

// passesOver reports whether offer would only count a reading, after so many that are not counted yet.
func (l *learner) passesOver(meter uint64, fcnt, uncounted uint32) bool {
	draw := lotOf(meter, fcnt).draw(l.strideAfter(l.offered.Load() + uncounted + 1))
	return draw >= maxRarity || draw >= 1 && l.family.Load() == nil
}

func (l *learner) offer(meter uint64, t record.Trace, fcnt uint32, reading []byte, overtaken bool) {
	stride := l.strideAfter(l.offered.Add(1))
	// A rare layout, or a new one, is sampled more often than a common one.
	draw, rarity := lotOf(meter, fcnt).draw(stride), 1.0
	if draw >= maxRarity {
		return
	}
	if f := l.family.Load(); f != nil && stride > 1 {
		rarity = math.Sqrt(f.rarity(t))
	}
	if draw >= rarity {
		return
	}
	s := sample{meter: uint32(mix(meter)), gap: uint16(t.Gap(fcnt)), overtaken: overtaken, fresh: true, data: slices.Concat(t, reading)}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reservoir.add(s)
}

// tick returns the readings that were offered since its last call.
func (l *learner) tick() int {
	offered := l.offered.Swap(0)
	l.recent += float64(offered) - l.recent/turnoverFits
	l.idle++
	if offered > 0 {
		l.idle = 0
	}
	return int(offered)
}

// A need is how much a kind wants refitting.
type need struct {
	staleness float64 // at 1 it is due
	growing   bool    // there is much more to learn from than last time
	cost      int     // in samples; screening a layout's candidates is worth a thousand
}

// plan sets the size of the sample, and the stride that renews it in good time.
func (l *learner) plan(capacity int) need {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := &l.reservoir
	r.resize(capacity)
	if len(r.samples) == capacity {
		l.stride.Store(uint32(max(1, l.recent/float64(capacity))))
	} else {
		l.stride.Store(1)
	}
	enough := max(leastRows, l.rows/3)
	if len(r.held) > 2*l.meters {
		enough = leastRows // what the first few meters sent may have been odd
	}
	return need{
		staleness: float64(r.fresh) / float64(enough),
		growing:   4*l.rows < 3*capacity,
		cost:      len(r.samples) + 4*min(len(r.samples), screenRows)*l.family.Load().size(),
	}
}

func (l *learner) samples() []sample {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.reservoir.samples)
}

// review returns the rows that have come since the last fit or review, if they are enough to judge by. Otherwise the next one cannot let it rest.
func (l *learner) review(n int) []row {
	l.mu.Lock()
	fresh, erased := l.reservoir.takeFresh(mostReviewed), l.erased
	l.erased = false
	l.mu.Unlock()
	if len(fresh) < leastReviewed || erased {
		l.reviews.known = nil
		return nil
	}
	return rowsOf(fresh, n)
}

// fit fits the sample, which is of n-byte readings.
func (l *learner) fit(n int, fitRows func([]row) *family) *family {
	l.mu.Lock()
	samples := slices.Clone(l.reservoir.samples)
	l.meters = len(l.reservoir.held)
	l.mu.Unlock()
	if len(samples) == 0 { // its meters have been erased, perhaps since it was found due
		l.rows = 0
		return &family{}
	}
	rows := rowsOf(samples, n)
	l.rows = len(rows)
	return fitRows(rows)
}

// adopt takes over saved samples, unless it has as many.
func (l *learner) adopt(samples []sample) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := &l.reservoir; len(samples) > len(r.samples) {
		*r = newReservoir(max(r.capacity, len(samples))) // until the next Fit
		r.samples, r.fresh = samples, len(samples)
		r.taken = int64(len(samples)) * tierRatio * tierRatio // they are not the first few
		for _, s := range samples {
			r.held[s.meter]++
		}
	}
}
