package shard

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
)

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
func (s *State) Traces() int { return s.traces.count }

// traceKind returns the kind of a meter's repairable readings of some length, if it has such.
// Those on ports 0 and 226 are left out, since repair would need the network key for them.
func (s *State) traceKind(m session, readingLen int) (history.Kind, bool) {
	if m.sending() == frame.Plain || readingLen < 1 || readingLen > frame.MaxReadingLen {
		return history.Kind{}, false
	}
	header, ok := s.headerFor(m, readingLen)
	kind := history.Kind{Type: s.kindOf(m).deviceType, Len: readingLen, Port: header[1]}
	return kind, ok && !frame.UsesNwkSKey(kind.Port)
}

// remember adds a delivered reading to its meter's history.
func (s *State) remember(r row, m session, u *frame.Uplink) {
	kind, ok := s.traceKind(m, len(u.Payload))
	if !ok || u.Header.Port != kind.Port || !s.modern() {
		return
	}
	place, found := s.traces.find(r, kind.Len)
	if !found {
		place = s.traces.add(r, byte(kind.Len), byte(s.format.ReadingLen()))
	}
	trace := s.traces.edit(place)
	before := append(s.lesson.Before[:0], trace...)
	if trace.Push(u.FCnt, u.Payload) && s.learner != nil {
		s.lesson = Lesson{kind, m.eui(), m.addr(), m.appKey(), u.FCnt, before, trace}
		s.learner.Learn(&s.lesson)
	}
}

// Recall gives the learner up to count more traces from a place on, for an index that must be
// filled afresh. It reports false once it has given all.
func (s *State) Recall(at *TracePlace, count int) (more bool) {
	for ; at.table < len(s.traces.tables); at.table, at.row = at.table+1, 0 {
		for t := s.traces.tables[at.table]; int(at.row) < t.rows; at.row++ {
			if count == 0 {
				return true
			}
			count--
			trace, owner, readingLen := s.traces.at(*at)
			if readingLen == 0 || int64(owner) >= int64(s.sessions.rows) {
				continue
			}
			m := session(s.sessions.at(owner))
			if kind, ok := s.traceKind(m, readingLen); ok {
				s.learner.Learn(&Lesson{Kind: kind, Meter: m.eui(), Addr: m.addr(), AppKey: m.appKey(), FCnt: m.next() - 1, After: trace})
			}
		}
	}
	return false
}
