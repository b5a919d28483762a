package client

import "fernmoor.example/reweave/api"

// SetSpool tells the cluster how the station's queue on disk stands, with the next report.
func (s *Station) SetSpool(spool *api.Spool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spool = spool
}
