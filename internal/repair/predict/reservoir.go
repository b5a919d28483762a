package predict

import (
	"maps"
	"math/rand/v2"
	"slices"

	"fernmoor.example/reweave/internal/shard/record"
)

// A sample is one delivered reading and the trace before it. Its data never changes.
type sample struct {
	meter     uint32 // a hash
	gap       uint16 // the low bits of Trace.Gap
	overtaken bool   // which is not saved
	fresh     bool   // since the last fit or review; nor is this
	data      []byte // the trace, then the reading
}

// A reservoir is a bounded sample of one kind's readings, in which no meter has
// much more than its share. Each quarter turns over more slowly than the one
// before, so it holds both the last minute and other times of day.
type reservoir struct {
	samples  []sample
	held     map[uint32]int // by meter
	fresh    int            // samples taken since the last fit or review
	taken    int64          // and ever
	capacity int
	random   *rand.Rand
}

const (
	tiers = 4
	// tierRatio is how much longer samples stay in a tier than in the one before.
	tierRatio = 16
)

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
		slot := r.victim()
		r.release(r.samples[slot].meter)
		r.samples[slot] = s
	}
	r.held[s.meter]++
	r.fresh++
	r.taken++
}

// takeFresh returns up to so many of the fresh samples, after which none is.
func (r *reservoir) takeFresh(most int) (fresh []sample) {
	for i := range r.samples {
		if r.samples[i].fresh {
			fresh, r.samples[i].fresh = append(fresh, r.samples[i]), false
		}
	}
	r.fresh = 0
	shuffle(rand.New(rand.NewPCG(3, 3)), fresh)
	return fresh[:min(len(fresh), most)]
}

// victim picks the slot for a new sample. The tiers' slots alternate.
func (r *reservoir) victim() int {
	size := r.capacity / tiers
	tier, draw, rate := 0, r.random.Float64(), 1.0
	for slower := 1; slower < tiers && draw >= 0; slower++ {
		// Until a tier has turned over once, it is an even sample of all so far.
		rate /= tierRatio
		draw -= max(rate, float64(size)/float64(max(r.taken, int64(r.capacity))))
		if draw < 0 {
			tier = slower
		}
	}
	return tier + tiers*r.random.IntN(size)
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
			r := row{unpack(s.data[:record.TraceSize(n)], space), s.data[record.TraceSize(n):], s.meter, s.overtaken}
			r.ask(int(s.gap+record.LateCounters)-record.LateCounters, 1)
			rows, space = append(rows, r), space[featureCount(n):]
		}
	}
	shuffle(random, rows) // such a meter's came first
	return rows
}

func shuffle[T any](random *rand.Rand, all []T) {
	random.Shuffle(len(all), func(a, b int) { all[a], all[b] = all[b], all[a] })
}
