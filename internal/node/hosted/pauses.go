package hosted

import (
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

// pauses notices that the process has been stopped for a while. Its replicas time their leaders' silence
// by the clock that leaves pauses out, so they wake up feeling current. But an erasure may have
// given up waiting for them meanwhile, and they must not answer until they have heard what they missed.
type pauses struct{ loop.Pauses }

// recent reports whether a pause has only just ended. It must be called often, since it takes one for as new as it finds it.
func (p *pauses) recent(process loop.Process) bool {
	return p.Recent(process, timing.OutOfTouch)
}

// mayAnswer reports whether the replica knows enough to give records to a reader. An erasure does not wait long for one that is cut off either.
func (s *Shard) mayAnswer() bool {
	// Heartbeats wait in the same queue as entries, so behind a choked link the replica itself feels current.
	status := s.Replica.Status()
	return !s.env.pauses.recent(s.env.Process) && status.Informed && !s.env.Router.Choked(uint32(status.Leader))
}
