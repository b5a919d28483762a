package predictor

import (
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
)

// recallAtOnce traces hold up a shard for about 300 µs.
const recallAtOnce = 1024

// Link joins one replica to the predictor.
type Link struct {
	visit     func(func(*shard.State)) bool
	predictor atomic.Pointer[Predictor] // nil until it is attached

	sessions, traces, bookmarks atomic.Int64
	sealed                      atomic.Bool // its meters have gone to its children
	// stale is set while a refill has yet to begin, and refilling until it has ended.
	stale, refilling, recalling atomic.Bool

	// These belong to the state's goroutine.
	place   stats.TracePlace
	walking bool
	seen    *shard.State
}

// NewLink returns one that is not attached. Visit must run its argument soon, on the
// goroutine that owns the replica's state, or else report false.
func NewLink(visit func(func(*shard.State)) bool) *Link { return &Link{visit: visit} }

// NewLearner returns one for a state of the replica's. It learns nothing until the link is attached.
func (l *Link) NewLearner() derived.Learner { return &learner{link: l} }

type learner struct {
	link    *Link
	scribe  *predict.Scribe
	learned bool // since the last flush
}

func (l *learner) Learn(lesson *derived.Lesson) {
	if l.scribe == nil {
		h := l.link.predictor.Load()
		if h == nil {
			return
		}
		l.scribe = predict.NewScribe(h.Models, h.Index)
	}
	lesson.Teach(l.scribe)
	l.learned = true
}

func (l *learner) Flush() {
	if l.learned {
		l.scribe.Flush()
		if h := l.link.predictor.Load(); !h.learned.Load() { // every core comes here
			h.learned.Store(true)
		}
		l.learned = false
	}
}

func (l *learner) Predicts(kind record.ReadingKind) bool {
	h := l.link.predictor.Load()
	return h != nil && h.Models.Predicts(kind)
}

// refill has all the replica's traces entered in the index.
func (l *Link) refill() {
	l.stale.Store(true)
	l.refilling.Store(true)
}

// recallSome asks for the next few traces of a refill. If it reports true, done is signalled once they are in. A walk that is under way
// goes on to its end, so that frequent refills cannot starve the last traces.
func (l *Link) recallSome(done chan<- struct{}) (asked bool) {
	if !l.refilling.Load() || l.recalling.Swap(true) {
		return false
	}
	cfg := &l.predictor.Load().cfg
	asked = l.visit(func(state *shard.State) {
		defer func(began time.Duration) {
			cfg.Spare.Book(admit.Index, cfg.Process.Now()-began)
			l.recalling.Store(false)
			loop.Signal(done)
		}(cfg.Process.Now())
		if !l.walking {
			l.stale.Store(false)
			l.place = stats.TracePlace{}
		}
		l.walking = derived.Of(state).Recall(&l.place, recallAtOnce)
		if !l.walking && !l.stale.Load() {
			l.refilling.Store(false)
			if l.stale.Load() { // a refill was asked for just now
				l.refilling.Store(true)
			}
		}
	})
	if !asked {
		l.recalling.Store(false)
	}
	return asked
}

// count asks for the replica's size, and notices if a snapshot has replaced its state.
func (l *Link) count() {
	l.visit(func(state *shard.State) {
		if l.seen != nil && l.seen != state {
			l.refill()
		}
		l.seen = state
		l.sealed.Store(len(state.Children()) > 0)
		l.sessions.Store(int64(state.Totals().Sessions))
		traces, bookmarks := derived.Of(state).Traces()
		l.traces.Store(int64(traces))
		l.bookmarks.Store(int64(bookmarks))
	})
}
