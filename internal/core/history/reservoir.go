package history

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// A sample is one delivered reading and the trace before it. It is immutable.
type sample struct {
	meter uint32 // a hash
	gap   uint16
	data  []byte // the trace, then the reading
}

// A reservoir is a bounded sample of one kind's readings, in which no meter has
// much more than its share. Most of it is recent. A quarter turns over slowly, so
// that it holds other times of day.
type reservoir struct {
	samples  []sample
	held     map[uint32]int // by meter
	fresh    int            // samples taken since the last fit
	capacity int
	random   *rand.Rand
}

// slowTurnover is how much longer samples stay in the slow quarter.
const slowTurnover = 32

func newReservoir(capacity int) reservoir {
	return reservoir{capacity: capacity, held: map[uint32]int{}, random: rand.New(rand.NewPCG(1, 1))}
}

func (r *reservoir) add(s sample) {
	held := r.held[s.meter]
	switch {
	case held > 2+2*len(r.samples)/max(len(r.held), 1):
		r.samples[r.oneOf(s.meter)] = s // and that is no reason to refit
		return
	case len(r.samples) < r.capacity:
		r.samples = append(r.samples, s)
	default:
		slow := r.capacity / 4
		slot := slow + r.random.IntN(r.capacity-slow)
		if r.random.IntN(3*slowTurnover) == 0 {
			slot = r.random.IntN(slow)
		}
		r.release(r.samples[slot].meter)
		r.samples[slot] = s
	}
	r.held[s.meter]++
	r.fresh++
}

// oneOf returns the slot of one of a meter's samples.
func (r *reservoir) oneOf(meter uint32) int {
	slot := r.random.IntN(len(r.samples))
	for r.samples[slot].meter != meter {
		slot = (slot + 1) % len(r.samples)
	}
	return slot
}

func (r *reservoir) release(meter uint32) {
	r.held[meter]--
	if r.held[meter] == 0 {
		delete(r.held, meter)
	}
}

func (r *reservoir) resize(capacity int) {
	r.capacity = capacity
	if len(r.samples) > capacity {
		for _, s := range r.samples[capacity:] {
			r.release(s.meter)
		}
		r.samples = slices.Clone(r.samples[:capacity])
	}
}

// rowsOf unpacks samples, which it reorders, into rows in random order. A meter that
// had the reservoir to itself for a while gives at most twice what the median meter does.
func rowsOf(samples []sample, n int) []row {
	random := rand.New(rand.NewPCG(2, 2))
	shuffle(random, samples)
	held := map[uint32]int{}
	for _, s := range samples {
		held[s.meter]++
	}
	counts := slices.Sorted(maps.Values(held))
	most := max(2*counts[len(counts)/2], leastRows/2)
	clear(held)
	rows, space := make([]row, 0, len(samples)), make([]byte, len(samples)*featureCount(n))
	for _, s := range samples {
		held[s.meter]++
		if held[s.meter] <= most {
			r := row{unpack(s.data[:TraceSize(n)], space), s.data[TraceSize(n):], s.meter}
			r.ask(int(s.gap), 1)
			rows, space = append(rows, r), space[featureCount(n):]
		}
	}
	shuffle(random, rows) // such a meter's came first
	return rows
}

func shuffle[T any](random *rand.Rand, all []T) {
	random.Shuffle(len(all), func(a, b int) { all[a], all[b] = all[b], all[a] })
}
