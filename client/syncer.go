package client

import (
	"sync"
	"sync/atomic"
)

// syncer calls a program's Sync for the shards, one call at a time. A file tells of a failure only once, so
// a success means nothing after one, or beside one. Shards that wait together share the next call.
type syncer struct {
	sync  func() error
	begun atomic.Uint64

	mu     sync.Mutex
	failed error
}

func (s *syncer) do() error {
	before := s.begun.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failed == nil && s.begun.CompareAndSwap(before, before+1) { // or else one has begun since, and covers this too
		s.failed = s.sync()
	}
	return s.failed
}
