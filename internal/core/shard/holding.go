package shard

import "fernmoor.example/reweave/internal/core/shard/held"

// Held returns the copies that wait for a verdict.
func (s *State) Held() *held.View { return &s.held.View }
