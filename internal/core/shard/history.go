package shard

import (
	"math"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/shard/bookmarks"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/stats"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// Lesson is a change of a meter's trace, with all that models and the index of senders need of it. It points into the shard.
type Lesson struct {
	Kind  history.Kind
	Meter uint64
	Addr  frame.DevAddr
	Keys  *frame.KeyStream // of its AppSKey
	FCnt  uint32
	// After holds the reading with counter FCnt, and Before is the nearest trace without it.
	// Before is nil in a lesson that only recalls a trace, and After in one that only withdraws one.
	Before, After history.Trace
	// As a rule, After takes the place of Before. BeforeStays says that a reading may still follow that, and AfterEnds that none can follow After.
	BeforeStays, AfterEnds bool
	// Overtaken says that the meter has a later reading.
	Overtaken bool
}

// Teach gives the lesson to a node's models and its index of senders.
func (l *Lesson) Teach(scribe *history.Scribe) {
	before, after := l.Before, l.After
	if before != nil && after != nil {
		scribe.Learn(l.Kind, l.Meter, before, l.FCnt, after.Last(), l.Overtaken)
	}
	if l.BeforeStays {
		before = history.Trace{} // nil would stand for a refill
	}
	if l.AfterEnds {
		after = nil
	}
	scribe.Enter(l.Kind, l.Addr, l.Keys, l.FCnt, before, after)
}

// Learner takes the lessons that a State puts out, on its goroutine. It must not keep them, and never wait.
type Learner interface {
	Learn(*Lesson)
	// Flush follows the lessons of each entry, and of each call of Recall.
	Flush()
	// Predicts reports whether a kind's readings are worth bookmarks.
	Predicts(history.Kind) bool
}

// SetLearner says where the lessons of delivered readings go. Without one, only the traces are kept.
func (s *State) SetLearner(l Learner) {
	s.teaching.learner, s.bookmarks.Dropped = l, memory{&s.parts}.withdraw
}

// Traces returns how many traces there are.
func (s *State) Traces() (own, bookmarks int) { return s.traces.Count(), s.bookmarks.Count() }

// BytesToCome returns the memory that a shard's sessions may yet take, as their readings come.
func BytesToCome(s *State) uint64 { return s.traces.BytesToCome() }

// memory keeps the meters' last readings, and gives the learner its lessons.
type memory struct{ *parts }

// teaching is its state, which is not replicated.
type teaching struct {
	learner Learner // may be nil

	// Scratch.
	lesson Lesson
	keys   frame.KeyStream
}

// flush also forgets the last key, whose meter may be erased.
func (t *teaching) flush() {
	if t.keys = (frame.KeyStream{}); t.learner != nil {
		t.learner.Flush()
	}
}

// teach makes the lesson's keys, unless it has them.
func (d memory) teach(kind history.Kind, m record.Session, fcnt uint32, l *Lesson) {
	l.Kind, l.Meter, l.Addr, l.FCnt = kind, m.EUI(), m.Addr(), fcnt
	if l.Keys == nil {
		const anyAppPort = 1
		d.teaching.keys.Reset(&frame.Session{Addr: m.Addr(), AppSKey: m.AppSKey()}, anyAppPort)
		if l.Keys = &d.teaching.keys; record.SendsPayloadTags(m) {
			l.Keys.ForReadings(frame.Conformant)
		}
	}
	d.teaching.learner.Learn(l)
}

// remember adds a delivered reading to its meter's history. keys have decrypted it, or are nil if those are not its session's any more.
func (d memory) remember(r table.Row, m record.Session, u *frame.Uplink, keys *frame.KeyStream, wasKept bool) {
	kind, ok := d.sessions.Ways().TraceKind(m, len(u.Payload))
	if !ok || record.LacksAppSKey(m) || !d.belongsInTrace(r, m, u, kind) {
		return
	}
	trace := d.traces.Edit(r, byte(kind.Len), byte(d.format.ReadingLen()))
	if trace.Gap(u.FCnt) <= 0 && u.FCnt+1 == m.Next() {
		clear(trace) // its counter's low bits only seem to lie ahead
	}
	l := &d.teaching.lesson
	l.Before, l.After, l.Keys, l.BeforeStays, l.AfterEnds = append(l.Before[:0], trace...), trace, keys, false, false
	if l.Overtaken = !trace.Push(u.FCnt, u.Payload); d.teaching.learner == nil {
		return
	}
	if l.Before.Known() && l.Before.Gap(u.FCnt) != 1 && d.teaching.learner.Predicts(kind) {
		awaitsPass := int64(l.Before.Gap(u.FCnt)) == int64(u.FCnt)+1 && d.passes.Owed() > 0 // its first frames since the join may have come before its keys
		reading := bookmarks.Reading{
			Owner: bookmarks.Owner{ID: m.ID(), Row: r}, FCnt: u.FCnt, Payload: u.Payload, Backlog: wasKept || awaitsPass || u.FCnt+1 < m.Next(),
			OpenBelow: u.FCnt > 0 && d.isOpen(r, u.FCnt-1), OpenAbove: d.isOpen(r, u.FCnt+1), Clock: d.clock, Sessions: d.sessions.Used(),
		}
		if !l.Overtaken {
			l.BeforeStays = d.bookmarks.Leave(&reading, l.Before)
		} else {
			l.Before = append(l.Before, trace...)
			l.Before, l.After = l.Before[:len(trace)], l.Before[len(trace):]
			ended, begun := d.bookmarks.Fill(&reading, l.Before, l.After)
			l.BeforeStays, l.AfterEnds = !ended, !begun
		}
	} else if l.Overtaken {
		return
	}
	if d.teach(kind, m, u.FCnt, l); l.AfterEnds && !l.BeforeStays {
		d.enterAgain(kind, m, u.FCnt+1, trace)
	}
}

// belongsInTrace lets an unmodified meter have traces for the lengths that it is registered with, and for the first few that it sends.
func (d memory) belongsInTrace(r table.Row, m record.Session, u *frame.Uplink, kind history.Kind) bool {
	if !m.Sending().IsStandard() {
		return u.Header.Port == kind.Port
	}
	if frame.UsesNwkSKey(u.Header.Port) {
		return false
	}
	room := 1 + sessions.MaxOtherFormats
	for readingLen := range d.traces.Lengths(r) {
		if room--; readingLen == kind.Len {
			return true
		}
	}
	_, registered := d.sessions.Ways().HeaderFor(m, kind.Len)
	return room > 0 || registered
}

// enterAgain is for a trace that a backlog has caught up with. The bookmark that has ended may have shared some of its entries in the index.
func (d memory) enterAgain(kind history.Kind, m record.Session, fcnt uint32, trace history.Trace) {
	for _, bookmark := range d.bookmarks.Of(m.ID(), len(trace)) {
		if bookmark.Gap(fcnt) == 0 {
			trace = bookmark
		}
	}
	if trace.Gap(fcnt) == 0 {
		d.teach(kind, m, fcnt, &Lesson{After: trace, BeforeStays: true})
	}
}

// withdraw takes a bookmark out of the index of senders.
func (d memory) withdraw(b bookmarks.Bookmark) {
	if owner := b.Owner(); d.teaching.learner != nil && d.sessions.Holds(owner.Row, owner.ID) {
		m := d.sessions.At(owner.Row)
		if kind, ok := d.sessions.Ways().TraceKind(m, len(b.Trace().Last())); ok {
			d.teach(kind, m, m.Next()-1, &Lesson{Before: b.Trace()})
		}
	}
}

// forget erases a session's history.
func (d memory) forget(r table.Row) {
	d.traces.Forget(r)
	d.bookmarks.Forget(d.sessions.At(r).ID())
}

// bequest returns a copy of a session's trace for the first length that it has sent, or nil.
func (d memory) bequest(r table.Row) []byte { return slices.Clone(d.traces.First(r)) }

// inherit gives new sessions the traces of those that they replace, as if their last readings had come just before counter 0.
func (d memory) inherit(put *control.Put) {
	for i, data := range put.Traces[:min(len(put.Traces), len(put.Meters))] {
		inherited := history.Trace(data)
		if !inherited.Sound() {
			continue
		}
		r, stored := d.sessions.RowOf(record.OriginOfMeter(put.Meters[i]))
		if !stored || !d.sessions.At(r).Live() || record.LacksAppSKey(d.sessions.At(r)) || d.traces.First(r) != nil {
			continue
		}
		if kind, ok := d.sessions.Ways().TraceKind(d.sessions.At(r), len(inherited.Last())); ok {
			trace := d.traces.Edit(r, byte(kind.Len), byte(d.format.ReadingLen()))
			copy(trace, inherited)
			if trace.Renumber(math.MaxUint32); d.teaching.learner != nil {
				d.teach(kind, d.sessions.At(r), 0, &Lesson{After: trace})
			}
		}
	}
}

// Recall gives the learner about count more traces from a place on, bookmarks included, for an index that
// must be filled afresh. It reports false once it has given all.
func (s *State) Recall(at *stats.TracePlace, count int) (more bool) {
	defer s.teaching.flush()
	l := new(Lesson)
	for ; count > 0; count-- {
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
			*l = Lesson{After: trace}
			memory{&s.parts}.teach(kind, m, m.Next()-1, l)
			for _, bookmark := range s.bookmarks.Of(m.ID(), len(trace)) {
				l.After, l.BeforeStays = bookmark, true // which makes no entries for a leap
				memory{&s.parts}.teach(kind, m, m.Next()-1, l)
				count--
			}
		}
	}
	_, more = s.traces.Next(new(*at))
	return more
}
