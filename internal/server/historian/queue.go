package historian

import (
	"math"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/shard/stats"
)

const (
	// A queue has room for 3 s of its shard's readings, if each meter sends every 15 minutes. A single
	// lesson that finds none costs a walk over all the shard's traces, so a short stall must not fill it.
	sessionsPerLesson = 300
	leastRoom         = 2048
	// recallAtOnce traces hold up a shard for about 100 µs.
	recallAtOnce = 1024
)

// Queue carries one replica's lessons to the historian. It implements shard.Learner.
type Queue struct {
	visit  func(func(*shard.State)) bool
	models atomic.Pointer[history.Models] // nil until it is attached

	mu      sync.Mutex
	waiting lessons

	sessions, traces, bookmarks atomic.Int64
	sealed                      atomic.Bool // its meters have gone to its children
	// stale is set while a refill has yet to begin, and refilling until it has ended.
	stale, refilling, recalling atomic.Bool
	// missed is how many traces the index may lack until then.
	missed atomic.Int64

	// These belong to the state's goroutine.
	place    stats.TracePlace
	walking  bool
	makingUp int64 // what was missed before the walk
	seen     *shard.State
}

// NewQueue returns an empty queue. Visit must run its argument soon, on the
// goroutine that owns the replica's state, or else report false.
func NewQueue(visit func(func(*shard.State)) bool) *Queue { return &Queue{visit: visit} }

// lessons have their traces in one array.
type lessons struct {
	items  []shard.Lesson
	traces []byte
}

func (ls *lessons) keep(t history.Trace) history.Trace {
	if t == nil {
		return nil
	}
	ls.traces = append(ls.traces, t...)
	return ls.traces[len(ls.traces)-len(t):]
}

func (q *Queue) room() int { return max(leastRoom, int(q.sessions.Load()/sessionsPerLesson)) }

// Learn copies a lesson, if it is of use. If there is no room, the traces are read again later.
func (q *Queue) Learn(l *shard.Lesson) {
	if models := q.models.Load(); models != nil && models.Skip(l.Kind, l.Meter, l.Before, l.FCnt) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting.items) >= q.room() {
		q.miss(1)
		return
	}
	kept := *l
	kept.Before, kept.After = q.waiting.keep(l.Before), q.waiting.keep(l.After)
	q.waiting.items = append(q.waiting.items, kept)
}

// Predicts implements shard.Learner.
func (q *Queue) Predicts(kind history.Kind) bool {
	models := q.models.Load()
	return models != nil && models.Predicts(kind)
}

// swap gives the waiting lessons for the memory of some that are done with.
func (q *Queue) swap(done *lessons) {
	clear(done.items)                                   // they hold keys
	if cap(done.items) > q.room()/8+4*len(done.items) { // a rush is over
		*done = lessons{}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	*done, q.waiting = q.waiting, lessons{done.items[:0], done.traces[:0]}
}

// refill has all the replica's traces entered in the index.
func (q *Queue) refill() { q.miss(math.MaxInt32) }

func (q *Queue) miss(traces int64) {
	q.missed.Add(traces)
	q.stale.Store(true)
	q.refilling.Store(true)
}

// covered reports whether the index has seven in eight of the replica's traces. A few
// lessons lost in a rush are no reason to have every other node look up its copies.
func (q *Queue) covered() bool { return 8*q.missed.Load() <= q.traces.Load() }

// recallSome asks for the next few traces of a refill. A walk that is under way
// goes on to its end, so that frequent refills cannot starve the last traces.
func (q *Queue) recallSome() {
	if !q.refilling.Load() || q.recalling.Swap(true) {
		return
	}
	asked := q.visit(func(state *shard.State) {
		defer q.recalling.Store(false)
		if !q.walking {
			q.stale.Store(false)
			q.place, q.makingUp = stats.TracePlace{}, q.missed.Load()
		}
		q.walking = state.Recall(&q.place, recallAtOnce)
		if !q.walking {
			q.missed.Add(-q.makingUp)
			q.refilling.Store(false)
			if q.stale.Load() {
				q.refilling.Store(true)
			}
		}
	})
	if !asked {
		q.recalling.Store(false)
	}
}

// count asks for the replica's size, and notices if a snapshot has replaced its state.
func (q *Queue) count() {
	q.visit(func(state *shard.State) {
		if q.seen != nil && q.seen != state {
			q.refill()
		}
		q.seen = state
		q.sealed.Store(len(state.Children()) > 0)
		q.sessions.Store(int64(state.Totals().Sessions))
		traces, bookmarks := state.Traces()
		q.traces.Store(int64(traces))
		q.bookmarks.Store(int64(bookmarks))
	})
}
