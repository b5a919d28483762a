package client

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// NoteLateAnswer tells the cluster, with the next report, that a downlink reached the gateway too late. The address is 0 if it is not known.
// Nothing acknowledges this, so an outage loses some.
func (s *Station) NoteLateAnswer(addr frame.DevAddr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.lateAnswers) < api.MaxLateAnswers {
		s.lateAnswers = append(s.lateAnswers, uint32(addr))
	}
}
