package kept

import (
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/record"
)

// This file is frozen: it has the rules of earlier levels, by which their logs must be applied for ever.

// LegacyResolve is Resolve at the second level, which asked for no receipt, and did not count a
// frame that gave no reading. Such a frame is taken out of Added, which that level does not store.
func (s *Store) LegacyResolve(offset uint64, delivered bool) {
	if s.Waits(offset) {
		s.remove(offset)
		s.counts.Added--
	}
	if delivered {
		s.counts.Delivered++
		s.counts.Added++
	}
}

// LegacyUpgrade takes the store from the second level to the third.
func (s *Store) LegacyUpgrade() { s.movedEnd = s.end } // it was not stored, so replicas differ

// LegacyMove is Move below the fourth level, where a frame took the time of its move.
func (s *Store) LegacyMove(offset uint64, addr frame.DevAddr, r record.Report, clock time.Duration) {
	s.move(offset, addr, r, nil, clock, StretchTime)
}

// LegacyExpire is Expire below the fourth level, which did not wait for the due addresses.
func (s *Store) LegacyExpire(clock time.Duration) { s.expire(clock, clock) }
