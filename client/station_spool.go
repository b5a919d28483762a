package client

import (
	"time"

	"fernmoor.example/reweave/api"
)

// SetSpool tells the cluster how the station's queue on disk stands, with the next report.
func (s *Station) SetSpool(spool *api.Spool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spool = spool; s.link != nil && s.link.spool.GetForwarderSilent() != spool.GetForwarderSilent() {
		s.wakeBy(time.Now())
	}
}

// tellSilence does not wait for the next report, since a silent packet forwarder gives none. The caller holds mu.
func (s *Station) tellSilence(b *batch, l *link) {
	if s.spool != nil && l.spool.GetForwarderSilent() != s.spool.ForwarderSilent {
		l.spool, b.wire = s.spool, b.wire.with(&api.ReportBatch{Spool: s.spool})
	}
}
