package derived

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/derived/bookmarks"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/view"
)

// Lesson is a change of a meter's trace, with all that models and the index of senders need of it. It points into the shard.
type Lesson struct {
	Kind  record.ReadingKind
	Meter uint64
	Addr  frame.DevAddr
	Keys  *frame.KeyStream // of its AppSKey
	FCnt  uint32
	// After holds the reading with counter FCnt, and Before is the nearest trace without it.
	// Before is nil in a lesson that only recalls a trace, and After in one that only withdraws one.
	Before, After record.Trace
	// As a rule, After takes the place of Before. BeforeStays says that a reading may still follow that, and AfterEnds that none can follow After.
	BeforeStays, AfterEnds bool
	// Overtaken says that the meter has a later reading.
	Overtaken bool
}

// Teach gives the lesson to a node's models and its index of senders.
func (l *Lesson) Teach(scribe *predict.Scribe) {
	before, after := l.Before, l.After
	if before != nil && after != nil {
		scribe.Learn(l.Kind, l.Meter, before, l.FCnt, after.Last(), l.Overtaken)
	}
	if l.BeforeStays {
		before = record.Trace{} // nil would stand for a refill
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
	Predicts(record.ReadingKind) bool
}

// teacher gives a learner its lessons, and keeps the bookmarks that they need.
type teacher struct {
	shard     *view.View
	learner   Learner // may be nil
	bookmarks bookmarks.Shelf

	// Scratch.
	lesson Lesson
	filled record.Trace
	keys   frame.KeyStream
}

// SetLearner says where the lessons of delivered readings go.
func (t *teacher) SetLearner(l Learner) { t.learner, t.bookmarks.Dropped = l, t.withdraw }

// Bookmarks returns the meters' places in their backlogs.
func (t *teacher) Bookmarks() *bookmarks.View { return &t.bookmarks.View }

// Traces returns how many traces there are.
func (t *teacher) Traces() (own, bookmarks int) { return t.shard.Traces.Count(), t.bookmarks.Count() }

// flush also forgets the last key, whose meter may be erased.
func (t *teacher) flush() {
	if t.keys = (frame.KeyStream{}); t.learner != nil {
		t.learner.Flush()
	}
}

// teach makes the lesson's keys, unless it has them.
func (t *teacher) teach(kind record.ReadingKind, m record.Session, fcnt uint32, l *Lesson) {
	l.Kind, l.Meter, l.Addr, l.FCnt = kind, m.EUI(), m.Addr(), fcnt
	if l.Keys == nil {
		const anyAppPort = 1
		t.keys.Reset(&frame.Session{Addr: m.Addr(), AppSKey: m.AppSKey()}, anyAppPort)
		if l.Keys = &t.keys; record.SendsPayloadTags(m) {
			l.Keys.ForReadings(frame.Conformant)
		}
	}
	t.learner.Learn(l)
}

// Traced implements effects.Observer.
func (t *teacher) Traced(u *effects.Traced) {
	if t.learner == nil {
		return
	}
	m, shard, l := u.Session, t.shard, &t.lesson
	l.Before, l.After, l.Keys, l.BeforeStays, l.AfterEnds, l.Overtaken = u.Before, u.After, u.Keys, false, false, u.Overtaken
	if l.Before.Known() && l.Before.Gap(u.FCnt) != 1 && t.learner.Predicts(u.Kind) {
		awaitsPass := int64(l.Before.Gap(u.FCnt)) == int64(u.FCnt)+1 && shard.Passes.Owed() > 0 // its first frames since the join may have come before its keys
		reading := bookmarks.Reading{
			Owner: bookmarks.Owner{ID: m.ID(), Row: u.Row}, FCnt: u.FCnt, Payload: u.Payload, Backlog: u.WasKept || awaitsPass || u.FCnt+1 < m.Next(),
			OpenBelow: u.FCnt > 0 && shard.IsOpen(u.Row, u.FCnt-1), OpenAbove: shard.IsOpen(u.Row, u.FCnt+1), Clock: shard.Clock(), Sessions: shard.Sessions.Used(),
		}
		if !l.Overtaken {
			reading.BesideBacklog = t.holdsLateCopy()
			l.BeforeStays = t.bookmarks.Leave(&reading, l.Before)
		} else {
			t.filled = append(append(t.filled[:0], u.Before...), u.After...) // the shard's own trace must not change
			l.Before, l.After = t.filled[:len(u.Before)], t.filled[len(u.Before):]
			ended, begun := t.bookmarks.Fill(&reading, l.Before, l.After)
			l.BeforeStays, l.AfterEnds = !ended, !begun
		}
	} else if l.Overtaken {
		return
	}
	if t.teach(u.Kind, m, u.FCnt, l); l.AfterEnds && !l.BeforeStays {
		t.enterAgain(u.Kind, m, u.FCnt+1, u.After)
	}
}

// holdsLateCopy tells of a backlog from its first second. Stations replay it in the order in which meters send, so
// a live reading may not overtake any of it until a large part of the fleet has sent one.
func (t *teacher) holdsLateCopy() bool {
	const newest = 16
	for c := range t.shard.Held.From(max(t.shard.Held.End(), newest) - newest) {
		if c.Report.Late() {
			return true
		}
	}
	return false
}

// Inherited implements effects.Observer.
func (t *teacher) Inherited(kind record.ReadingKind, m record.Session, trace record.Trace) {
	if t.learner != nil {
		t.teach(kind, m, 0, &Lesson{After: trace})
	}
}

// enterAgain is for a trace that a backlog has caught up with. The bookmark that has ended may have shared some of its entries in the index.
func (t *teacher) enterAgain(kind record.ReadingKind, m record.Session, fcnt uint32, trace record.Trace) {
	for _, bookmark := range t.bookmarks.Of(m.ID(), len(trace)) {
		if bookmark.Gap(fcnt) == 0 {
			trace = bookmark
		}
	}
	if trace.Gap(fcnt) == 0 {
		t.teach(kind, m, fcnt, &Lesson{After: trace, BeforeStays: true})
	}
}

// withdraw takes a bookmark out of the index of senders.
func (t *teacher) withdraw(b bookmarks.Bookmark) {
	if owner := b.Owner(); t.learner != nil && t.shard.Sessions.Holds(owner.Row, owner.ID) {
		m := t.shard.Sessions.At(owner.Row)
		if kind, ok := t.shard.Sessions.Ways().TraceKind(m, len(b.Trace().Last())); ok {
			t.teach(kind, m, m.Next()-1, &Lesson{Before: b.Trace()})
		}
	}
}

// Recall gives the learner about count more traces from a place on, bookmarks included, for an index that
// must be filled afresh. It reports false once it has given all.
func (t *teacher) Recall(at *stats.TracePlace, count int) (more bool) {
	defer t.flush()
	l := new(Lesson)
	for ; count > 0; count-- {
		place, ok := t.shard.Traces.Next(at)
		if !ok {
			return false
		}
		trace, owner, readingLen := t.shard.Traces.At(place)
		if readingLen == 0 || int64(owner) >= int64(t.shard.Sessions.Rows()) {
			continue
		}
		m := t.shard.Sessions.At(owner)
		if kind, ok := t.shard.Sessions.Ways().TraceKind(m, readingLen); ok {
			*l = Lesson{After: trace}
			t.teach(kind, m, m.Next()-1, l)
			for _, bookmark := range t.bookmarks.Of(m.ID(), len(trace)) {
				l.After, l.BeforeStays = bookmark, true // which makes no entries for a leap
				t.teach(kind, m, m.Next()-1, l)
				count--
			}
		}
	}
	_, more = t.shard.Traces.Next(new(*at))
	return more
}
