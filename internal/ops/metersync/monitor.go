package metersync

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// outcome is what became of a device.
type outcome int

const (
	stored outcome = iota
	noSession
	unsupported
	bad    // the server's answer cannot be used
	failed // it gave none
	disabled
	mixedKeys  // only one of its keys has changed
	elsewhere  // another cluster of the server has it
	superseded // the registry has a later session
)

var outcomeNames = [...]string{"stored", "no_session", "unsupported", "bad", "failed", "disabled", "mixed_keys", "elsewhere", "superseded"}

// isFault reports whether the registry lacks a session that it should have.
func (o outcome) isFault() bool {
	return o == bad || o == failed || o == mixedKeys || o == elsewhere || o == superseded
}

// cause is why the server was asked.
type cause string

const (
	byEvent    cause = "event"
	byRound    cause = "round"
	byOperator cause = "operator"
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
	sessions, changed   int
	applicationsLeftOut int
}

func (t *tally) faults() int {
	faults := t.applicationsLeftOut
	for o, n := range t.devices {
		if outcome(o).isFault() {
			faults += n
		}
	}
	return faults
}

// monitor logs, counts and answers health checks.
type monitor struct {
	log      *slog.Logger
	warnings *rate.Limiter
	// Each outcome has an allowance of names, so that a common one cannot hide a rare one.
	names     [len(outcomeNames)]*rate.Limiter
	limitNote sync.Once

	registry          *prometheus.Registry
	devices, sessions *prometheus.CounterVec
	up                *prometheus.GaugeVec
	roundEnd, faults  prometheus.Gauge
	limited, removed  prometheus.Counter

	mu       sync.Mutex
	problems [len(partNames)]error
	refusals map[question]error // which outlast the answers to other questions
	unruled  map[string]bool
}

const namedAnHour = 1000

var errUntried = errors.New("not yet reached")

func newMonitor(log *slog.Logger, waiting func() int, unstored func() int64) *monitor {
	m := &monitor{log: log, warnings: rate.NewLimiter(rate.Every(5*time.Second), 20), registry: prometheus.NewRegistry(), refusals: map[question]error{}, unruled: map[string]bool{}}
	metric := promauto.With(m.registry)
	m.devices = metric.NewCounterVec(prometheus.CounterOpts{Name: "reweave_sync_devices_total", Help: "Devices that the server was asked about."}, []string{"by", "outcome"})
	m.sessions = metric.NewCounterVec(prometheus.CounterOpts{Name: "reweave_sync_sessions_total", Help: "Sessions that the registry did not have as the server has them."}, []string{"by", "change"})
	m.up = metric.NewGaugeVec(prometheus.GaugeOpts{Name: "reweave_sync_up", Help: "1 if the last use of the server, its events or the cluster succeeded."}, []string{"part"})
	m.roundEnd = metric.NewGauge(prometheus.GaugeOpts{Name: "reweave_sync_round_end_timestamp_seconds", Help: "When the last round ended, or 0."})
	m.faults = metric.NewGauge(prometheus.GaugeOpts{Name: "reweave_sync_round_faults", Help: "Devices that had a fault, and refused applications, in the last round."})
	metric.NewGaugeFunc(prometheus.GaugeOpts{Name: "reweave_sync_events_waiting", Help: "Events that are yet to be looked up."}, func() float64 { return float64(waiting()) })
	metric.NewGaugeFunc(prometheus.GaugeOpts{Name: "reweave_sync_events_unstored", Help: "Events that have been looked up, or are being so, and whose sessions the cluster has yet to get."}, func() float64 { return float64(unstored()) })
	m.limited = metric.NewCounter(prometheus.CounterOpts{Name: "reweave_sync_limited_requests_total", Help: "Requests that the server's rate limit refused."})
	m.removed = metric.NewCounter(prometheus.CounterOpts{Name: "reweave_sync_removed_meters_total", Help: "Meters that were removed because the server has disabled them."})
	for o := range m.names {
		m.names[o] = rate.NewLimiter(rate.Every(time.Hour/namedAnHour), namedAnHour)
	}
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

// name logs a device that needs the operator.
func (m *monitor) name(a answer) {
	if a.err != nil && m.names[a.outcome].Allow() {
		m.log.Warn("a device needs attention", "application", a.device.Application, "device", a.device.ID, "dev_eui", frame.EUI64(a.eui), "outcome", outcomeNames[a.outcome], "error", a.err)
	}
}

func (m *monitor) noteLimit() {
	m.limited.Inc()
	m.limitNote.Do(func() {
		m.log.Warn("the server limits the rate of requests, so rounds slow down and leave room for joins")
	})
}

func (m *monitor) countRemoved(meters int) {
	if meters > 0 {
		m.removed.Add(float64(meters))
		m.log.Info("removed meters that the server has disabled", "meters", meters)
	}
}

// question is a kind of request that a server may refuse, while it answers others.
type question struct {
	application string
	listing     bool
}

// noteAnswer must come before the report on a request to the server.
func (m *monitor) noteAnswer(q question, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if errors.Is(err, ErrRefused) {
		m.refusals[q] = err
	} else if err == nil {
		delete(m.refusals, q)
	}
}

// report notes the result of the last use of a part.
func (m *monitor) report(of part, problem error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if problem == nil && of == serverPart && len(m.refusals) > 0 {
		problem = m.refusals[slices.MinFunc(slices.Collect(maps.Keys(m.refusals)), func(a, b question) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })]
	}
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
	for change, n := range map[string]uint32{"added": r.Added, "rekeyed": r.Rekeyed, "pending": r.Pending, "superseded": r.Superseded, "app_key_changed": r.AppKeysChanged} {
		m.sessions.WithLabelValues(string(by), change).Add(float64(n))
	}
	found.changed += int(r.Added + r.Rekeyed + r.Pending + r.AppKeysChanged)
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
