package shard

import "time"

// Clock returns the shard's own time at its last entry.
func (s *State) Clock() time.Duration { return s.clock }
