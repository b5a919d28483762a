package shard

import "fernmoor.example/reweave/internal/core/shard/sessions"

// Meters returns how many a shard earns its risk budget for.
func Meters(s *State) uint64 { return sessions.Meters(s.sessions, s.directory) }
