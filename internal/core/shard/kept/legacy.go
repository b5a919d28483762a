package kept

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
