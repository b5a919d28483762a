package intake

import (
	"slices"

	"fernmoor.example/reweave/api"
)

// setStandby notes whether the station only keeps this stream for when another node fails.
func (s *stream) setStandby(on bool) {
	if s.standby.Load() == on {
		return
	}
	s.intake.mu.Lock()
	defer s.intake.mu.Unlock()
	s.standby.Store(on)
	s.intake.countStreams()
}

// countStreams needs mu.
func (in *Intake) countStreams() {
	var active int32
	for _, s := range *in.streams.Load() {
		if !s.standby.Load() {
			active++
		}
	}
	in.active.Store(active)
}

// SetLost tells every station if the list of lost peers has changed, and one that has just come if there are any:
// it may have dialled because its own node is among them. One goroutine may call it.
func (in *Intake) SetLost(peers []uint32) {
	changed := !slices.Equal(peers, in.lost)
	if !changed && len(peers) == 0 {
		return
	}
	in.lost = peers
	news := &api.Peers{Lost: peers}
	for _, s := range *in.streams.Load() {
		if s.toldLost && !changed {
			continue
		}
		s.toldLost = true
		s.mu.Lock()
		s.receipt.Peers = news
		s.dueBy(1)
		s.mu.Unlock()
	}
}
