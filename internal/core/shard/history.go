package shard

import (
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
)

// traces holds what each meter last sent, for repair to predict its next reading.
// There is a table for each length of reading, in the order of their first use:
//
//	| session row plus one (4) | history.Trace |
//
// Every replica keeps them and images carry them, so they outlast any fault
// that the sessions do. Nothing in the log or the feeds depends on them.
type traces struct {
	lengths []byte
	tables  []*table
}

const traceAt = 4

func traceKey(data []byte) uint64 { return uint64(le.Uint32(data)) }

func (ts *traces) addLength(readingLen byte) *table {
	t := newTable(traceAt+history.TraceSize(int(readingLen)), traceKey)
	ts.lengths, ts.tables = append(ts.lengths, readingLen), append(ts.tables, t)
	return t
}

// find returns a session's trace for one length. The table is nil if there is none for that length.
func (ts *traces) find(session row, readingLen int) (t *table, r row, found bool) {
	i := slices.Index(ts.lengths, byte(readingLen))
	if i < 0 {
		return nil, 0, false
	}
	for r := range ts.tables[i].find(uint64(session) + 1) {
		return ts.tables[i], r, true
	}
	return ts.tables[i], 0, false
}

// edit returns a session's trace, which is new if it had none.
func (ts *traces) edit(session row, readingLen int) history.Trace {
	t, r, found := ts.find(session, readingLen)
	if t == nil {
		t = ts.addLength(byte(readingLen))
	}
	if !found {
		var key [traceAt]byte
		le.PutUint32(key[:], uint32(session)+1)
		r = t.add(key[:])
	}
	return t.editVolatile(r)[traceAt:]
}

// forget erases a session's last readings.
func (ts *traces) forget(session row) {
	for _, readingLen := range ts.lengths {
		if t, r, found := ts.find(session, int(readingLen)); found {
			t.remove(r)
		}
	}
}

func (ts *traces) warm(sessions []row) (sum byte) {
	var space [warmBatch]uint64
	keys := space[:0]
	for _, r := range sessions {
		keys = append(keys, uint64(r)+1)
	}
	for _, t := range ts.tables {
		sum += t.warm(keys)
		for _, key := range keys {
			for r := range t.find(key) {
				sum += t.at(r)[t.width-1] + t.changes.warm(r)
			}
		}
	}
	return sum
}

// append appends the lengths, after their count (1).
func (ts *traces) append(head []byte) []byte { return appendSmall(head, ts.lengths) }

func (ts *traces) read(c *cursor) {
	for _, readingLen := range c.small() {
		ts.addLength(min(max(readingLen, 1), frame.MaxReadingLen))
	}
}

// Lesson is a meter's trace, with all that models and the index of senders need of it.
type Lesson struct {
	Kind   history.Kind
	Meter  uint64
	Addr   frame.DevAddr
	AppKey frame.Key
	FCnt   uint32
	// After holds the reading with counter FCnt, and Before is the trace without
	// it. Before is nil in a lesson that only recalls a trace.
	Before, After history.Trace
}

// Learner takes the lessons that a State puts out. It must copy them, and never wait.
type Learner interface{ Learn(*Lesson) }

func (s session) appKey() frame.Key { return s.keys(usual{}).AppSKey }

// SetLearner says where the lessons of delivered readings go. Without one, only the traces are kept.
func (s *State) SetLearner(l Learner) { s.learner = l }

// Traces returns how many traces there are.
func (s *State) Traces() (count int) {
	for _, t := range s.traces.tables {
		count += t.used()
	}
	return count
}

// traceKind returns the kind of a meter's repairable readings of some length, if it has such.
// Those on port 0 are left out, since repair would need the network key for them.
func (s *State) traceKind(m session, readingLen int) (history.Kind, bool) {
	if m.profile() == frame.Plain || readingLen < 1 || readingLen > frame.MaxReadingLen {
		return history.Kind{}, false
	}
	header, ok := s.usualFor(m, frame.LayoutOf(frame.Lean, readingLen+frame.LeanSpec().Overhead))
	kind := history.Kind{Type: s.kindOf(m).deviceType, Len: readingLen, Port: header[1]}
	return kind, ok && kind.Port != 0
}

// remember adds a delivered reading to its meter's history.
func (s *State) remember(r row, m session, u *frame.Uplink) {
	kind, ok := s.traceKind(m, len(u.Payload))
	if !ok || u.Header.Port != kind.Port || !s.modern() {
		return
	}
	trace := s.traces.edit(r, kind.Len)
	before := append(s.lesson.Before[:0], trace...)
	if trace.Push(u.FCnt, u.Payload) && s.learner != nil {
		s.lesson = Lesson{kind, m.eui(), m.addr(), m.appKey(), u.FCnt, before, trace}
		s.learner.Learn(&s.lesson)
	}
}

// TracePlace is how far Recall has come. The zero place is the start.
type TracePlace struct {
	table int
	row   row
}

// Recall gives the learner up to count more traces, for an index that must be
// filled afresh. It reports false once it has given all.
func (s *State) Recall(at *TracePlace, count int) (more bool) {
	for ; at.table < len(s.traces.tables); at.table, at.row = at.table+1, 0 {
		for t := s.traces.tables[at.table]; int(at.row) < t.rows; at.row++ {
			if count == 0 {
				return true
			}
			count--
			data := t.at(at.row)
			owner := row(traceKey(data) - 1)
			if int64(owner) >= int64(s.sessions.rows) { // a free row
				continue
			}
			m := session(s.sessions.at(owner))
			if kind, ok := s.traceKind(m, int(s.traces.lengths[at.table])); ok {
				s.learner.Learn(&Lesson{Kind: kind, Meter: m.eui(), Addr: m.addr(), AppKey: m.appKey(), FCnt: m.next() - 1, After: data[traceAt:]})
			}
		}
	}
	return false
}
