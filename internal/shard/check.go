package shard

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/internal/shard/table"
)

// Check returns the invariants that are broken, if any. It reads the whole state, and is for tests and simulations.
func (s *State) Check() error {
	live := func(r table.Row) bool { return int(r) < s.sessions.Rows() && s.sessions.At(r).Live() }
	errs := []error{
		s.sessions.Check(), s.dormant.Check(s.sessions), s.directory.Check(), s.tombstones.Table().Check(), s.repeats.Table().Check(), s.counters.Check(),
		s.kept.Check(), s.held.Check(), s.consumers.Check(), s.traces.Check(live), s.erased.Check(s.ends()), s.checkSplit(),
	}
	errs = append(errs, s.accounts.Check(&s.totals))
	if !s.counters.HasRowForEach() {
		errs = append(errs, errors.New("the digests do not have a row for each session"))
	}
	return errors.Join(errs...)
}

// Digest returns a hash of all that is replicated, which is the same on every replica that has applied
// the same entries, whichever checkpoints and snapshots it has been through. It reads the whole state.
func (s *State) Digest() uint64 {
	hash := xxhash.New()
	_, _ = hash.Write(s.appendHead([]byte{byte(s.level)})) // a hash takes all
	_ = s.tables().Write(hash)
	return hash.Sum64()
}
