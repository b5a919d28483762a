package feedserver

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/base/loop"
)

// slowBeatEvery is how often every stream is woken, for its heartbeat.
const slowBeatEvery = 100 * time.Millisecond

// beat wakes all who have asked for its next sounding.
type beat struct {
	mu      sync.Mutex
	sounded chan struct{} // nil while nobody has asked
}

func (b *beat) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sounded == nil {
		b.sounded = make(chan struct{})
	}
	return b.sounded
}

func (b *beat) sound() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sounded != nil {
		close(b.sounded)
		b.sounded = nil
	}
}

// beatOf returns the beat that follows a shard's entries. Shards may share one.
func (s *Server) beatOf(shard int) *beat { return &s.beats[shard%len(s.beats)] }

// Applied notes that a shard has applied an entry.
func (s *Server) Applied(shard int) { s.applied.Or(1 << (shard % len(s.beats))) }

// Beat wakes the streams of the shards that have applied entries. It is due
// when a round of the groups' turns ends, so that their batches share a write.
func (s *Server) Beat() {
	for due := s.applied.Swap(0); due != 0; due &= due - 1 {
		s.beats[bits.TrailingZeros64(due)].sound()
	}
}

// Run sounds the slow beat until ctx ends.
func (s *Server) Run(ctx context.Context) {
	loop.Every(ctx, s.cfg.Process, slowBeatEvery, func() {
		for i := range s.beats {
			s.beats[i].sound()
		}
	})
}

// await takes what a beat's next gave before the caller last looked at the feed, so that it misses nothing.
func (s *Server) await(ctx context.Context, next <-chan struct{}) error {
	s.cfg.Process.Wait(ctx, next, loop.Forever)
	return status.FromContextError(ctx.Err()).Err()
}
