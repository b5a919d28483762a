package forward

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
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

	mu         sync.Mutex
	challenges []uint64 // the next look answers them
	endRound   context.CancelFunc
}

func newScout(from Source, reach func(context.Context) error) *scout {
	return &scout{Source: from, reach: reach, asked: make(chan struct{}, 1), endRound: func() {}}
}

func (s *scout) ask() {
	select {
	case s.asked <- struct{}{}:
	default:
	}
}

// hurry has a new look begin at once.
func (s *scout) hurry() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endRound()
	s.ask()
}

// answer takes the standbys' challenges, and looks afresh if one is new.
func (s *scout) answer(challenges []uint64) {
	s.mu.Lock()
	known := s.challenges
	s.challenges = challenges
	s.mu.Unlock()
	if slices.ContainsFunc(challenges, func(c uint64) bool { return !slices.Contains(known, c) }) {
		s.hurry()
	}
}

func (s *scout) reachedSince(t time.Time) bool {
	at := s.reachedAt.Load()
	return at != nil && !at.Before(t)
}

// run goes in rounds, each of which is a look and a pause.
func (s *scout) run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-s.asked:
		case <-ctx.Done():
			return
		}
		round, end := context.WithCancel(ctx)
		s.mu.Lock()
		challenges := s.challenges
		s.endRound = end
		s.mu.Unlock()
		s.look(round, challenges)
		select {
		case <-time.After(reachEvery):
		case <-round.Done():
		}
		end()
	}
}

// look counts a target that has taken readings meanwhile as reached, though it may have had no time or room for the look itself.
func (s *scout) look(ctx context.Context, challenges []uint64) {
	began, forwarded := time.Now(), s.Counts.forwarded.Load()
	switch err := s.reach(ctx); {
	case ctx.Err() != nil:
	case err == nil || s.Counts.forwarded.Load() > forwarded:
		s.clear()
		s.reachedAt.Store(&began)
	default:
		if s.Post.get().Problem == "" {
			s.Log.Warn("the target is out of reach", "error", err)
		}
		problem := strings.ToValidUTF8(fmt.Sprintf("%.256s", err), "?")
		s.Post.set(func(f *api.Forwarder) { f.Problem, f.FailedChallenges = problem, challenges })
		s.reachedAt.Store(nil)
		s.ask()
	}
}

// clear says that the target is within reach.
func (s *scout) clear() {
	if s.Post.get().Problem != "" {
		s.Post.set(func(f *api.Forwarder) { f.Problem, f.FailedChallenges = "", nil })
	}
}

// stallWatch notices that a target fails, or has been given readings and takes none.
type stallWatch struct {
	counts              *Counts
	forwarded, failures uint64
	movedAt             time.Time
}

func newStallWatch(counts *Counts) stallWatch {
	return stallWatch{counts, counts.forwarded.Load(), counts.failures.Load(), time.Now()}
}

func (w *stallWatch) look(now time.Time) (moved, stalled bool) {
	forwarded, failures := w.counts.forwarded.Load(), w.counts.failures.Load()
	if moved = forwarded > w.forwarded; moved || !w.counts.awaitsTarget() {
		w.movedAt = now
	}
	stalled = failures > w.failures || now.Sub(w.movedAt) >= stalledAfter
	w.forwarded, w.failures = forwarded, failures
	return moved, stalled
}
