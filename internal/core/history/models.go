package history

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// A Kind is the readings that share a set of models. Type may be empty.
type Kind struct {
	Type string
	Len  int
	Port uint8
}

func (k Kind) compare(other Kind) int {
	return cmp.Or(cmp.Compare(k.Len, other.Len), cmp.Compare(k.Port, other.Port), cmp.Compare(k.Type, other.Type))
}

// Models learns every kind of reading on a node. It is safe for concurrent use.
type Models struct {
	learners atomic.Pointer[map[Kind]*learner] // replaced, never changed
	adding   sync.Mutex
	fitting  sync.Mutex
}

// A learner is all that is known of one kind.
type learner struct {
	family  atomic.Pointer[family]
	offered atomic.Uint32 // readings since the last call of Fit
	stride  atomic.Uint32 // one reading in this many is sampled

	mu        sync.Mutex
	reservoir reservoir

	// These are Fit's.
	recent float64 // readings offered, fading over turnoverFits
	idle   int     // calls since one was
}

const (
	// Types beyond maxTypedKinds are learned with the untyped meters, and kinds
	// beyond maxKinds not at all, until an idle kind has made way.
	maxTypedKinds, maxKinds = 448, 512
	// idleFits is how many calls of Fit without a reading make a kind idle: two days.
	idleFits = 2 * 24 * 3600
	// A kind's sample is at most kindBytes of readings, and all of them about totalBytes.
	kindBytes, totalBytes = 160 << 10, 4 << 20
	maxSamples            = 4096
	// turnoverFits is how many calls of Fit a busy kind takes to renew its sample.
	turnoverFits = 600
)

// NewModels returns models that know nothing.
func NewModels() *Models {
	ms := new(Models)
	ms.learners.Store(&map[Kind]*learner{})
	return ms
}

// find returns the learner that serves a kind, or nil.
func (ms *Models) find(kind Kind) *learner {
	learners := *ms.learners.Load()
	l := learners[kind]
	if l == nil && len(learners) >= maxTypedKinds {
		kind.Type = ""
		l = learners[kind]
	}
	return l
}

// add is find, but makes the learner if there is room.
func (ms *Models) add(kind Kind) *learner {
	if l := ms.find(kind); l != nil || len(*ms.learners.Load()) >= maxKinds {
		return l
	}
	ms.adding.Lock()
	defer ms.adding.Unlock()
	learners := maps.Clone(*ms.learners.Load())
	if l := ms.find(kind); l != nil || len(learners) >= maxKinds {
		return l
	}
	if len(learners) >= maxTypedKinds {
		kind.Type = ""
	}
	l := &learner{reservoir: newReservoir()}
	l.stride.Store(1)
	learners[kind] = l
	ms.learners.Store(&learners)
	return l
}

// capacity returns how many samples a kind of n-byte readings may keep.
func (ms *Models) capacity(n int) int {
	return min(maxSamples, max(4*leastRows, min(kindBytes, totalBytes/len(*ms.learners.Load()))/n))
}

// Learn offers a delivered reading, with the meter's trace from before it was
// pushed. At most it copies them: the work is left to Fit. Meter is any number
// that tells meters apart.
func (ms *Models) Learn(kind Kind, meter uint64, t Trace, fcnt uint32, reading []byte) {
	if !kind.fits(t) || len(reading) != kind.Len || t.Gap(fcnt) <= 0 {
		return
	}
	l := ms.add(kind)
	if l == nil {
		return
	}
	// A burst, as when a log is replayed, is thinned before Fit has seen it.
	stride := max(l.stride.Load(), l.offered.Add(1)/maxSamples)
	if id := mix(meter); stride == 1 || uint32(mix(id+uint64(fcnt)))%stride == 0 {
		s := sample{meter: uint32(id), gap: uint16(t.Gap(fcnt)), data: slices.Concat(t, reading)}
		l.mu.Lock()
		l.reservoir.add(s, ms.capacity(kind.Len))
		l.mu.Unlock()
	}
}

// fits reports whether t holds a reading of this kind's length.
func (k Kind) fits(t Trace) bool {
	return t.Known() && k.Len >= 1 && k.Len <= maxLen && len(t) == TraceSize(k.Len)
}

// For returns the model for a meter of a kind. It returns nil if there is none
// yet, or the meter is unpredictable. It takes no lock.
func (ms *Models) For(kind Kind, t Trace) *Model {
	f := ms.familyOf(kind)
	if f == nil || !kind.fits(t) {
		return nil
	}
	var space viewSpace
	v := unpack(t, space[:])
	return f.pick(&v)
}

// familyOf returns nil unless some of a kind's meters are predictable.
func (ms *Models) familyOf(kind Kind) *family {
	if l := ms.find(kind); l != nil {
		return l.family.Load()
	}
	return nil
}

// Fit refits the kinds whose samples have changed enough, which takes about a
// tenth of a second each. Call it about once a second, away from anything urgent:
// it is also the models' clock. It reports whether some meters now have other
// fingerprints, so that the Index should be refilled from the traces.
func (ms *Models) Fit() (refill bool) {
	ms.fitting.Lock()
	defer ms.fitting.Unlock()
	learners := *ms.learners.Load()
	var due []Kind
	for kind, l := range learners {
		if l.tick(ms.capacity(kind.Len)) {
			due = append(due, kind)
		}
		if l.idle > idleFits && len(learners) >= maxTypedKinds {
			ms.drop(kind)
		}
	}
	slices.SortFunc(due, Kind.compare)
	for _, kind := range due {
		refill = ms.refit(kind, learners[kind]) || refill
	}
	return refill
}

func (ms *Models) drop(kind Kind) {
	ms.adding.Lock()
	defer ms.adding.Unlock()
	learners := maps.Clone(*ms.learners.Load())
	delete(learners, kind)
	ms.learners.Store(&learners)
}

// tick sets the stride from the rate of readings, and reports whether a fit is due.
func (l *learner) tick(capacity int) bool {
	offered := l.offered.Swap(0)
	l.recent += float64(offered) - l.recent/turnoverFits
	l.stride.Store(max(1, uint32(l.recent)/uint32(capacity)))
	l.idle++
	if offered > 0 {
		l.idle = 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reservoir.trim(capacity)
	return l.reservoir.fresh >= max(leastRows, len(l.reservoir.samples)/3)
}

// refit reports whether the kind has a mask that it did not have.
func (ms *Models) refit(kind Kind, l *learner) (refill bool) {
	l.mu.Lock()
	samples := slices.Clone(l.reservoir.samples)
	l.reservoir.fresh = 0
	l.mu.Unlock()
	f := fitFamily(rowsOf(samples, kind.Len))
	had, used := l.family.Load().masks(), ms.masks(kind.Len)
	predictable := false
	for _, layout := range f.layouts {
		if layout.model != nil {
			used, predictable = layout.model.chooseMasks(had, used), true
		}
	}
	if !predictable {
		f = nil
	}
	l.family.Store(f)
	return slices.ContainsFunc(f.masks(), func(m *mask) bool { return !slices.ContainsFunc(had, m.equal) })
}

// masks returns those that the models for n-byte readings use.
func (ms *Models) masks(n int) (all []*mask) {
	for kind, l := range *ms.learners.Load() {
		if kind.Len == n {
			all = append(all, l.family.Load().masks()...)
		}
	}
	slices.SortFunc(all, func(a, b *mask) int { return cmp.Compare(a.seed, b.seed) })
	return slices.CompactFunc(all, (*mask).equal)
}

func (f *family) masks() (all []*mask) {
	if f == nil {
		return nil
	}
	for _, l := range f.layouts {
		if l.model != nil {
			all = append(all, l.model.masks...)
		}
	}
	return all
}
