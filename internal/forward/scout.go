package forward

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
)

// ReachWithin is how long a target has to take a login, before it counts as out of reach.
const ReachWithin = 3 * time.Second

const stalledAfter, reachEvery = time.Second, 2 * time.Second

// scout finds out whether a forwarder can reach its target, and posts that for the others. It looks only when it is asked,
// or has failed. A target that is slow, or refuses readings, is within reach: it would treat a standby just the same.
type scout struct {
	Source
	reach     func(context.Context) error
	asked     chan struct{}
	reachedAt atomic.Pointer[time.Time] // when the last look began, or nil if that failed
}

func newScout(from Source, reach func(context.Context) error) *scout {
	return &scout{Source: from, reach: reach, asked: make(chan struct{}, 1)}
}

func (s *scout) ask() {
	select {
	case s.asked <- struct{}{}:
	default:
	}
}

func (s *scout) reachedSince(t time.Time) bool {
	at := s.reachedAt.Load()
	return at != nil && !at.Before(t)
}

func (s *scout) run(ctx context.Context) {
	for {
		select {
		case <-s.asked:
			s.look(ctx)
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(reachEvery):
		case <-ctx.Done():
			return
		}
	}
}

func (s *scout) look(ctx context.Context) {
	began, problem := new(time.Now()), ""
	if err := s.reach(ctx); ctx.Err() != nil {
		return
	} else if err != nil {
		began, problem = nil, strings.ToValidUTF8(fmt.Sprintf("%.256s", err), "?")
		s.ask()
		if s.Post.get().Problem == "" {
			s.Log.Warn("the target is out of reach", "error", err)
		}
	}
	s.Post.set(func(f *api.Forwarder) { f.Problem = problem })
	s.reachedAt.Store(began)
}

// stallWatch notices that a target fails, or has been given readings and takes none.
type stallWatch struct {
	counts              *Counts
	forwarded, failures uint64
	movedAt             time.Time
}

func (w *stallWatch) look(now time.Time) (stalled bool) {
	forwarded, failures := w.counts.forwarded.Load(), w.counts.failures.Load()
	if forwarded > w.forwarded || !w.counts.awaitsTarget() {
		w.movedAt = now
	}
	stalled = failures > w.failures || now.Sub(w.movedAt) >= stalledAfter
	w.forwarded, w.failures = forwarded, failures
	return stalled
}
