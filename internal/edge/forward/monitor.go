package forward

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"fernmoor.example/reweave/api"
)

const (
	// lookEvery is longer than a Retrier's longest pause, so a target that is down fails between any two looks.
	lookEvery = longestPause + time.Second
	// stuckAfter looks, at which readings waited and none had been forwarded, a forwarder is stuck.
	stuckAfter = 2
)

// Counts is what a forwarder has done since it started.
type Counts struct {
	forwarded, failures atomic.Uint64
	due                 atomic.Uint64 // forwarded reaches this once the target takes one more of the readings that it was given
}

// Offer says that the target has been given a reading, so it has stalled unless it takes one.
func (c *Counts) Offer() { c.due.Store(c.forwarded.Load() + 1) }

func (c *Counts) awaitsTarget() bool { return c.forwarded.Load() < c.due.Load() }

// Monitor is a forwarder's probe.Subject, whatever its target. It goes by the cluster's word on what waits.
type Monitor struct {
	source               Source
	registry             *prometheus.Registry
	unconfirmed, inDoubt prometheus.Gauge

	// These belong to Run, and are as of the last look.
	forwarded, failures uint64
	idleLooks           int

	mu      sync.Mutex
	problem error
}

// NewMonitor returns a monitor, which knows nothing until it runs.
func NewMonitor(source Source) *Monitor {
	m := &Monitor{source: source, registry: prometheus.NewRegistry(), problem: errors.New("starting")}
	with := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"consumer": source.Name}, m.registry))
	with.NewCounterFunc(prometheus.CounterOpts{Name: "reweave_forward_readings_total", Help: "Readings that the target has taken."},
		func() float64 { return float64(source.Counts.forwarded.Load()) })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "reweave_forward_failures_total", Help: "Times that the target failed."},
		func() float64 { return float64(source.Counts.failures.Load()) })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "reweave_forward_standing_by", Help: "1 while this forwarder waits for another to fail."}, func() float64 {
		if source.Post.get().GetWaiting() {
			return 1
		}
		return 0
	})
	m.unconfirmed = with.NewGauge(prometheus.GaugeOpts{Name: "reweave_forward_unconfirmed_readings", Help: "Readings that wait for this forwarder."})
	m.inDoubt = with.NewGauge(prometheus.GaugeOpts{Name: "reweave_forward_in_doubt_readings", Help: "Readings that may not have arrived."})
	return m
}

// Run looks until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for ticks := time.Tick(lookEvery); ; {
		problem := m.look(ctx)
		m.mu.Lock()
		m.problem = problem
		m.mu.Unlock()
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (m *Monitor) look(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	consumer, err := m.source.owed(ctx, m.source.Client.GetConsumer)
	if err != nil {
		return fmt.Errorf("cluster: %w", err)
	}
	unconfirmed := readingsIn(consumer.Unconfirmed)
	m.unconfirmed.Set(float64(unconfirmed))
	m.inDoubt.Set(float64(readingsIn(consumer.InDoubt)))

	forwarded, failures := m.source.Counts.forwarded.Load(), m.source.Counts.failures.Load()
	moved, failed := forwarded > m.forwarded, failures > m.failures
	m.forwarded, m.failures, m.idleLooks = forwarded, failures, m.idleLooks+1
	post := m.source.Post.get()
	if moved || unconfirmed == 0 || post.GetWaiting() {
		m.idleLooks = 0
	}
	switch {
	case failed:
		return errors.New("the target is failing: the log says why")
	case post.GetProblem() != "":
		return errors.New("the target is out of reach: the log says why")
	case m.idleLooks >= stuckAfter:
		return fmt.Errorf("%d readings wait, and the target takes none", unconfirmed)
	}
	return nil
}

func readingsIn(spans []*api.Span) (readings uint64) {
	for _, span := range spans {
		readings += span.To - span.From - span.Gap
	}
	return readings
}

// Metrics implements probe.Subject.
func (m *Monitor) Metrics() prometheus.Gatherer { return m.registry }

// Problem says why readings are not being forwarded, as of the last look.
func (m *Monitor) Problem() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.problem
}
