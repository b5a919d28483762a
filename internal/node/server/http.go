package server

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/probe"
	"fernmoor.example/reweave/internal/node/metrics"
)

// serveHTTP begins before all else: a node that waits for its peers, or reads a long log, is alive.
func (s *server) serveHTTP() (stop func(), err error) { return probe.Serve(s.HTTP, s) }

// Metrics implements probe.Subject.
func (s *server) Metrics() prometheus.Gatherer {
	if n := s.node.Load(); n != nil {
		return n.Metrics().Registry()
	}
	return nil
}

// StationMetrics implements probe.Hub.
func (s *server) StationMetrics() prometheus.Gatherer {
	return metrics.OfStations(func() []*api.StationStatus {
		if n := s.node.Load(); n != nil {
			return n.Intake().Stations()
		}
		return nil
	}, time.Now)
}

// Problem implements probe.Subject.
func (s *server) Problem() error {
	if n := s.node.Load(); n == nil || !n.Serving() {
		return errors.New("not ready: reweave status says why")
	}
	return nil
}

// Unsettled implements probe.Member.
func (s *server) Unsettled() error {
	if n := s.node.Load(); n == nil || !n.Ready() {
		return errors.New("replicas are moving: stop no node")
	}
	return nil
}

var _ probe.Member = (*server)(nil)
