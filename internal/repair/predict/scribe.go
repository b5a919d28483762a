package predict

import (
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/prefetch"
	"fernmoor.example/reweave/internal/shard/record"
)

// A Scribe keeps a node's Models and its Index up to date from within one replica's turn, while the trace and the key are at hand.
// It gathers its changes until Flush, so that their cache misses overlap. It waits for no fit and
// for no new table. It is not safe for concurrent use.
type Scribe struct {
	models *Models
	index  *Index

	changes          []change
	lines            []prefetch.Line // scratch
	masks            []*mask         // of the insertions
	readings, wanted int             // and the entries that they have use for

	// kinds are the last few since the flush. A fleet's readings come mixed, and a look in the Models costs a hash.
	kinds []metKind

	// These are of the meter that is being entered.
	table    *table
	addr     frame.NwkAddr
	keys     *frame.KeyStream
	streamed []uint32 // the counter of each of streams
	streams  [2 * maxProbes][maxLen]byte
	space    viewSpace
}

type metKind struct {
	record.ReadingKind
	learner *learner // nil if it has none yet
	passed  uint32   // readings that it has not been offered
}

type change struct {
	fingerprint uint64
	addr        frame.NwkAddr
	remove      bool
}

// mostChanges are few enough that their buckets are still in the nearest cache when they are made.
const mostChanges = 64

// NewScribe returns one with nothing to flush.
func NewScribe(models *Models, index *Index) *Scribe { return &Scribe{models: models, index: index} }

// meet returns what it knows of a kind, until the next call.
func (s *Scribe) meet(kind record.ReadingKind) *metKind {
	const mostKinds = 8
	for i := range s.kinds {
		if k := &s.kinds[i]; k.Port == kind.Port && k.ReadingKind == kind {
			if k.learner == nil {
				k.learner = s.models.find(kind)
			}
			return k
		}
	}
	if len(s.kinds) == mostKinds {
		s.leaveKinds()
	}
	s.kinds = append(s.kinds, metKind{ReadingKind: kind, learner: s.models.find(kind)})
	return &s.kinds[len(s.kinds)-1]
}

func (s *Scribe) leaveKinds() {
	for _, k := range s.kinds {
		if k.passed > 0 {
			k.learner.offered.Add(k.passed)
		}
	}
	s.kinds = s.kinds[:0]
}

// Learn is Models.Learn, or for a reading that came after a later one, Models.LearnOvertaken.
// Nearly all are not sampled, and then it writes to nothing that other cores share.
func (s *Scribe) Learn(kind record.ReadingKind, meter uint64, t record.Trace, fcnt uint32, reading []byte, overtaken bool) {
	switch k := s.meet(kind); {
	case !t.Known():
	case overtaken:
		s.models.LearnOvertaken(kind, meter, t, fcnt, reading)
	case k.learner != nil && t.Gap(fcnt) > 0 && t.Gap(fcnt) < leastLeap && k.learner.passesOver(meter, fcnt, k.passed):
		k.passed++
	default:
		s.models.Learn(kind, meter, t, fcnt, reading)
	}
}

// Enter replaces the entries that a meter's trace gave before a reading was pushed
// with those that it gives after. Either trace may be nil: before, when the index is
// being refilled, and after, when the meter is gone. Fcnt is the reading's counter,
// or any other near the traces'. Entering a trace twice does no harm.
func (s *Scribe) Enter(kind record.ReadingKind, addr frame.DevAddr, keys *frame.KeyStream, fcnt uint32, before, after record.Trace) {
	l := s.meet(kind).learner
	if l == nil {
		return
	}
	f := l.family.Load()
	if f == nil {
		return
	}
	s.table, s.addr, s.keys = s.index.table.Load(), addr.NwkAddr(), keys
	start := len(s.changes)
	if fits(kind, before) {
		s.probe(f, before, fcnt, nil, true)
	}
	if removals := len(s.changes); fits(kind, after) {
		var leaps []leap
		if before == nil {
			leaps = l.leaps.likeliest()
		}
		s.wanted += s.probe(f, after, fcnt, leaps, false)
		s.readings++
		s.spare(start, removals)
	}
	s.table, s.keys, s.streamed = nil, nil, s.streamed[:0]
	if len(s.changes) >= mostChanges {
		s.makeChanges()
	}
}

// spare drops those of a meter's removals that the insertions after them would undo.
// What was expected after next is often what is now expected next.
func (s *Scribe) spare(removals, insertions int) {
	kept, inserted := s.changes[:removals], s.changes[insertions:]
	for _, c := range s.changes[removals:insertions] {
		if !slices.ContainsFunc(inserted, func(in change) bool { return in.fingerprint == c.fingerprint }) {
			kept = append(kept, c)
		}
	}
	s.changes = append(kept, inserted...)
}

// probe adds the changes for one trace, and returns how many entries it has use for.
func (s *Scribe) probe(f *family, t record.Trace, near uint32, leaps []leap, remove bool) int {
	v := glance(t, s.space[:])
	m := f.layouts[0].model // an odd meter's entries cost less than looking for it
	if len(f.layouts) > 1 || len(leaps) > 0 || m != nil && m.probesNeedChanges {
		v.addChanges(t)
	}
	if len(f.layouts) > 1 {
		m = f.pick(&v)
	}
	if m == nil {
		return 0
	}
	last := near - uint32(t.Gap(near))
	for i := range min(len(m.probes), s.table.probes) {
		v.ask(m.probes[i].periods*m.period, m.period)
		s.add(&m.recipes[i], &v, last, remove)
	}
	left := leapProbes
	for _, l := range leaps {
		far, masks := m.within(distanceOf(t, l.gap), &v), 1
		if l.share > 2*leaps[len(leaps)-1].share || len(leaps) <= leapProbes/2 {
			masks = 2
		}
		v.ask(l.gap, far.period)
		for i := range min(len(far.masks), masks, left) {
			s.add(&far.anyGap[sketchFor(v.periods)][i], &v, last, remove)
			left--
		}
	}
	return len(m.probes)
}

// add adds the change for the reading that a view has been asked about.
func (s *Scribe) add(r *recipe, v *view, last uint32, remove bool) {
	// A short mask would match too many of a large fleet.
	if r.mask.count < bits.Len(uint(s.table.meters))+4 {
		return
	}
	fingerprint := r.fingerprint(v, s.streamFor(last+uint32(v.gap), v.n))
	s.changes = append(s.changes, change{fingerprint, s.addr, remove})
	if !remove && !slices.Contains(s.masks, r.mask) {
		s.masks = append(s.masks, r.mask)
	}
}

// streamFor returns the present meter's key stream for a counter, of which n bytes count.
func (s *Scribe) streamFor(fcnt uint32, n int) *[maxLen]byte {
	if k := slices.Index(s.streamed, fcnt); k >= 0 {
		return &s.streams[k]
	}
	stream := &s.streams[len(s.streamed)]
	s.streamed = append(s.streamed, fcnt)
	clear(stream[:n])
	s.keys.XOR(stream[:n], fcnt)
	return stream
}

// Flush makes the changes.
func (s *Scribe) Flush() {
	s.leaveKinds()
	s.makeChanges()
}

func (s *Scribe) makeChanges() {
	if len(s.changes) == 0 && s.readings == 0 {
		return
	}
	t := s.index.table.Load()
	now := t.count(s.readings)
	t.wanted.Add(int64(s.wanted))
	for _, m := range s.masks {
		t.use(m, now)
	}
	s.lines = s.lines[:0]
	for _, c := range s.changes {
		s.lines = t.appendLines(s.lines, c.fingerprint)
	}
	prefetch.All(s.lines)
	for _, c := range s.changes {
		t.apply(c)
	}
	s.changes, s.masks, s.readings, s.wanted = s.changes[:0], s.masks[:0], 0, 0
}
