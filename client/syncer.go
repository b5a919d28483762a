package client

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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
		if s.failed = s.sync(); s.failed != nil && status.Code(s.failed) != codes.Unknown {
			s.failed = foreignError{s.failed}
		}
	}
	return s.failed
}

// foreignError hides the gRPC code of a program's own error, which would pass for a node's answer and be retried.
type foreignError struct{ error }

func (e foreignError) Unwrap() error              { return e.error }
func (e foreignError) GRPCStatus() *status.Status { return status.New(codes.Unknown, e.Error()) }
