package metersync

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
)

// outcome is what became of a device.
type outcome int

const (
	stored outcome = iota
	noSession
	unsupported
	bad    // the server's answer cannot be used
	failed // it gave none
)

var outcomeNames = [...]string{"stored", "no_session", "unsupported", "bad", "failed"}

// cause is why the server was asked.
type cause string

const (
	byEvent cause = "event"
	byRound cause = "round"
)

// part is something that a Syncer depends on.
type part int

const (
	serverPart part = iota
	eventsPart
	clusterPart
)

var partNames = [...]string{"server", "events", "cluster"}

// tally is what a round found.
type tally struct {
	devices             [len(outcomeNames)]int
	changed             int
	applicationsLeftOut int
}

func (t *tally) faults() int { return t.devices[bad] + t.devices[failed] + t.applicationsLeftOut }

// monitor logs, counts and answers health checks.
type monitor struct {
	log      *slog.Logger
	warnings *rate.Limiter

	registry          *prometheus.Registry
	devices, sessions *prometheus.CounterVec
	up                *prometheus.GaugeVec
	roundEnd, faults  prometheus.Gauge

	mu       sync.Mutex
	problems [len(partNames)]error
	unruled  map[string]bool
}

var errUntried = errors.New("not yet reached")

func newMonitor(log *slog.Logger, waiting func() int) *monitor {
	m := &monitor{log: log, warnings: rate.NewLimiter(rate.Every(5*time.Second), 20), registry: prometheus.NewRegistry(), unruled: map[string]bool{}}
	metric := promauto.With(m.registry)
	m.devices = metric.NewCounterVec(prometheus.CounterOpts{Name: "reweave_sync_devices_total", Help: "Devices that the server was asked about."}, []string{"by", "outcome"})
	m.sessions = metric.NewCounterVec(prometheus.CounterOpts{Name: "reweave_sync_sessions_total", Help: "Sessions that the registry did not have as the server has them."}, []string{"by", "change"})
	m.up = metric.NewGaugeVec(prometheus.GaugeOpts{Name: "reweave_sync_up", Help: "1 if the last use of the server, its events or the cluster succeeded."}, []string{"part"})
	m.roundEnd = metric.NewGauge(prometheus.GaugeOpts{Name: "reweave_sync_round_end_timestamp_seconds", Help: "When the last round ended, or 0."})
	m.faults = metric.NewGauge(prometheus.GaugeOpts{Name: "reweave_sync_round_faults", Help: "Bad or failed devices, and refused applications, in the last round."})
	metric.NewGaugeFunc(prometheus.GaugeOpts{Name: "reweave_sync_events_waiting", Help: "Events that are yet to be looked up."}, func() float64 { return float64(waiting()) })
	for of, name := range partNames {
		m.problems[of] = errUntried
		m.up.WithLabelValues(name).Set(0)
	}
	return m
}

// warn logs at a bounded rate.
func (m *monitor) warn(message string, args ...any) {
	if m.warnings.Allow() {
		m.log.Warn(message, args...)
	}
}

// report notes the result of the last use of a part.
func (m *monitor) report(of part, problem error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	was, name := m.problems[of], partNames[of]
	m.problems[of] = problem
	switch {
	case problem == nil && was != nil:
		m.up.WithLabelValues(name).Set(1)
		m.log.Info("connected", "to", name)
	case problem != nil && (was == nil || was.Error() != problem.Error()):
		m.up.WithLabelValues(name).Set(0)
		m.warn("not connected; trying again", "to", name, "error", problem)
	}
}

func (m *monitor) noteUnruled(deviceType string) {
	const mostNamed = 1000
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.unruled[deviceType] && len(m.unruled) < mostNamed {
		m.unruled[deviceType] = true
		m.log.Info("a type has no rule", "type", deviceType)
	}
}

func (m *monitor) count(found *tally, by cause, answers []answer, r *api.PutMetersResponse) {
	var devices [len(outcomeNames)]int
	for _, a := range answers {
		devices[a.outcome]++
	}
	for i, n := range devices {
		found.devices[i] += n
		m.devices.WithLabelValues(string(by), outcomeNames[i]).Add(float64(n))
	}
	for change, n := range map[string]uint32{"added": r.Added, "rekeyed": r.Rekeyed, "pending": r.Pending, "superseded": r.Superseded} {
		m.sessions.WithLabelValues(string(by), change).Add(float64(n))
	}
	found.changed += int(r.Added + r.Rekeyed + r.Pending)
}

func (m *monitor) finished(found *tally, took time.Duration) {
	m.roundEnd.SetToCurrentTime()
	m.faults.Set(float64(found.faults()))
	args := []any{"took", took.Round(time.Second), "new_sessions", found.changed}
	for i, n := range found.devices {
		args = append(args, outcomeNames[i], n)
	}
	m.log.Info("the round is over", args...)
}

// Metrics implements probe.Subject.
func (m *monitor) Metrics() prometheus.Gatherer { return m.registry }

// Problem says why joins are not being followed, if they are not.
func (m *monitor) Problem() (all error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for of, err := range m.problems {
		if err != nil {
			all = errors.Join(all, fmt.Errorf("%s: %w", partNames[of], err))
		}
	}
	return all
}
