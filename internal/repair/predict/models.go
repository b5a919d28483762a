package predict

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/internal/shard/record"
)

func compareKinds(k, other record.ReadingKind) int {
	return cmp.Or(cmp.Compare(k.Len, other.Len), cmp.Compare(k.Port, other.Port), cmp.Compare(k.Type, other.Type))
}

// Models learns every kind of reading on a node. It is safe for concurrent use.
type Models struct {
	learners atomic.Pointer[map[record.ReadingKind]*learner] // replaced, never changed
	adding   sync.Mutex

	fitting sync.Mutex
	credit  int // the samples that Fit may refit
}

const (
	// Types beyond maxTypedKinds are learned with the untyped meters, and kinds
	// beyond maxKinds not at all, until an idle kind has made way.
	maxTypedKinds, maxKinds = 960, 1024
	// idleFits is how many calls of Fit without a reading make a kind idle: two days.
	idleFits = 2 * 24 * 3600
	// rowsPerFit is how many samples a call of Fit may refit, on average, in kinds
	// whose samples have stopped growing. It holds that work to about 1.5% of a core.
	rowsPerFit = 512
)

// NewModels returns models that know nothing.
func NewModels() *Models {
	ms := new(Models)
	ms.learners.Store(&map[record.ReadingKind]*learner{})
	return ms
}

// find returns the learner that serves a kind, or nil.
func (ms *Models) find(kind record.ReadingKind) *learner {
	learners := *ms.learners.Load()
	l := learners[kind]
	if l == nil && len(learners) >= maxTypedKinds {
		kind.Type = ""
		l = learners[kind]
	}
	return l
}

// add is find, but makes the learner if there is room.
func (ms *Models) add(kind record.ReadingKind) *learner {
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
	l := newLearner(capacity(kind.Len, 1/float64(len(learners)+1), nil))
	for r := range l.distant {
		l.distant[r] = newLearner(l.reservoir.capacity)
	}
	learners[kind] = l
	ms.learners.Store(&learners)
	return l
}

// Learn offers a meter's newest reading, with its trace from before that was
// pushed. At most it copies them: the work is left to Fit. Meter is any number
// that tells meters apart.
func (ms *Models) Learn(kind record.ReadingKind, meter uint64, t record.Trace, fcnt uint32, reading []byte) {
	if l := ms.offer(kind, meter, t, fcnt, reading, false); l != nil && t.Gap(fcnt) >= leastLeap && t.Gap(fcnt) != int(t.LastGap()) {
		l.leaps.note(t.Gap(fcnt))
	}
}

// LearnOvertaken is Learn for a reading that came after a later one. The trace is of any other, on either side.
func (ms *Models) LearnOvertaken(kind record.ReadingKind, meter uint64, t record.Trace, fcnt uint32, reading []byte) {
	ms.offer(kind, meter, t, fcnt, reading, true)
}

// offer returns the kind's learner, if it is predictable.
func (ms *Models) offer(kind record.ReadingKind, meter uint64, t record.Trace, fcnt uint32, reading []byte, overtaken bool) *learner {
	if !fits(kind, t) || len(reading) != kind.Len || t.Gap(fcnt) == 0 {
		return nil
	}
	l, r := ms.add(kind), distanceOf(t, t.Gap(fcnt))
	predictable := l != nil && l.family.Load() != nil
	if predictable || l != nil && r == nearAhead {
		l.byDistance()[r].offer(meter, t, fcnt, reading, overtaken)
	}
	if !predictable {
		return nil
	}
	return l
}

// fits reports whether t holds a reading of a kind's length.
func fits(k record.ReadingKind, t record.Trace) bool {
	return t.Known() && k.Len >= 1 && k.Len <= maxLen && len(t) == record.TraceSize(k.Len)
}

// For returns the model for a meter of a kind. It returns nil if there is none
// yet, or the meter is unpredictable. It takes no lock.
func (ms *Models) For(kind record.ReadingKind, t record.Trace) *Model {
	f := ms.familyOf(kind)
	if f == nil || !fits(kind, t) {
		return nil
	}
	var space viewSpace
	v := unpack(t, space[:])
	return f.pick(&v)
}

// Predicts reports whether some of a kind's meters are predictable. It takes no lock.
func (ms *Models) Predicts(kind record.ReadingKind) bool { return ms.familyOf(kind) != nil }

// familyOf returns nil unless some of a kind's meters are predictable.
func (ms *Models) familyOf(kind record.ReadingKind) *family {
	if l := ms.find(kind); l != nil {
		return l.family.Load()
	}
	return nil
}

// Fit refits the kinds whose samples have changed enough and may teach something, which takes up to a few
// tenths of a second each. Call it about once a second, away from anything urgent:
// it is also the models' clock. It reports whether some meters have fingerprints
// for the first time, or have leapt, so that the Index should be refilled from the traces.
func (ms *Models) Fit() (refill bool) {
	ms.fitting.Lock()
	defer ms.fitting.Unlock()
	learners := *ms.learners.Load()
	readings := 1.0
	for _, l := range learners {
		l.distant[behind].tick()
		refill = l.leaps.tick(l.tick()+l.distant[farAhead].tick()) || refill
		readings += l.recent
	}
	type work struct {
		kind     record.ReadingKind
		distance distance
		need
	}
	var due []work
	for kind, l := range learners {
		if l.idle > idleFits && len(learners) >= maxTypedKinds {
			ms.drop(kind)
			continue
		}
		share := max(1/float64(len(learners)), l.recent/readings)
		for r, one := range l.byDistance() {
			if need := one.plan(capacity(kind.Len, share, l.family.Load())); need.staleness >= 1 {
				due = append(due, work{kind, distance(r), need})
			}
		}
	}
	slices.SortStableFunc(due, func(a, b work) int {
		return cmp.Or(cmp.Compare(b.staleness, a.staleness), compareKinds(a.kind, b.kind))
	})
	ms.credit = min(ms.credit+rowsPerFit, layoutSamples)
	for _, w := range due {
		if !w.growing && ms.credit <= 0 {
			continue
		}
		work, newMasks := ms.renew(w.kind, learners[w.kind], w.distance, w.growing)
		if refill = refill || newMasks; !w.growing {
			ms.credit -= int(work * float64(w.cost))
		}
	}
	return refill
}

func (ms *Models) drop(kind record.ReadingKind) {
	ms.adding.Lock()
	defer ms.adding.Unlock()
	learners := maps.Clone(*ms.learners.Load())
	delete(learners, kind)
	ms.learners.Store(&learners)
}

// renew refits a kind that is due, unless a review shows that it has nothing to learn. It returns its work, in fits.
func (ms *Models) renew(kind record.ReadingKind, near *learner, r distance, growing bool) (work float64, refill bool) {
	l := near.byDistance()[r]
	fresh := l.review(kind.Len)
	if fresh == nil || r != nearAhead {
		return 1, ms.refit(kind, near, r)
	}
	before := l.family.Load().showingOn(fresh)
	if !growing {
		var rests bool
		if rests, work = l.reviews.mayRest(before, fresh); rests {
			return work, false
		}
	}
	refill = ms.refit(kind, near, r)
	l.reviews.fitted(before, l.family.Load().showingOn(fresh), growing)
	return work + 1, refill
}

// refit reports whether one of the kind's layouts has only masks that are new to the kind.
func (ms *Models) refit(kind record.ReadingKind, near *learner, r distance) (refill bool) {
	l, fitRows := near.byDistance()[r], fitFamily
	if r != nearAhead {
		fitRows = cmp.Or(near.family.Load(), new(family)).fitDistant
	}
	f := l.fit(kind.Len, fitRows)
	had, used := l.family.Load().masks(), ms.masks(kind.Len)
	predictable := false
	for _, layout := range f.layouts {
		if m := layout.model; m != nil {
			used, predictable = m.chooseMasks(had, used), true
			if r == nearAhead {
				m.distant = near.distant
			}
			kept := slices.ContainsFunc(m.masks, func(m *mask) bool { return slices.ContainsFunc(had, m.equal) })
			refill = refill || len(m.masks) > 0 && !kept
		}
	}
	if !predictable {
		f = nil
	}
	l.family.Store(f)
	return refill && (r == nearAhead || r == farAhead && near.leaps.likeliest() != nil)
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
