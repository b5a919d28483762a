package shard

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/stats"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// Lesson is a training sample: a meter's trace, with all that models and the index of senders need of it.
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

// SetLearner says where the lessons of delivered readings go. Without one, only the traces are kept.
func (s *State) SetLearner(l Learner) { s.delivery.learner = l }

// Traces returns how many traces there are.
func (s *State) Traces() int { return s.traces.Count() }

// remember adds a delivered reading to its meter's history.
func (d *delivery) remember(r table.Row, m record.Session, u *frame.Uplink) {
	kind, ok := d.sessions.Ways().TraceKind(m, len(u.Payload))
	if !ok || u.Header.Port != kind.Port {
		return
	}
	trace := d.traces.Edit(r, byte(kind.Len), byte(d.format.ReadingLen()))
	l := &d.lesson
	l.Before = append(l.Before[:0], trace...)
	if trace.Push(u.FCnt, u.Payload) && d.learner != nil {
		l.Kind, l.Meter, l.Addr, l.AppKey, l.FCnt, l.After = kind, m.EUI(), m.Addr(), m.AppSKey(), u.FCnt, trace
		d.learner.Learn(l)
	}
}

// Recall gives the learner up to count more traces from a place on, for an index that must be
// filled afresh. It reports false once it has given all.
func (s *State) Recall(at *stats.TracePlace, count int) (more bool) {
	for range count {
		place, ok := s.traces.Next(at)
		if !ok {
			return false
		}
		trace, owner, readingLen := s.traces.At(place)
		if readingLen == 0 || int64(owner) >= int64(s.sessions.Rows()) {
			continue
		}
		m := s.sessions.At(owner)
		if kind, ok := s.sessions.Ways().TraceKind(m, readingLen); ok {
			s.delivery.learner.Learn(&Lesson{Kind: kind, Meter: m.EUI(), Addr: m.Addr(), AppKey: m.AppSKey(), FCnt: m.Next() - 1, After: trace})
		}
	}
	_, more = s.traces.Next(new(*at))
	return more
}
