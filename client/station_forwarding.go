package client

import "fernmoor.example/reweave/api"

// Forwarding returns how the forwarder to the network server stood, by the last receipt that was not a node's greeting.
// That is no longer fresh while the station has no node.
func (s *Station) Forwarding() (_ api.Forwarding, fresh bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.forwarding, s.link != nil
}
