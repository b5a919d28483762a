package station

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// forwarderSilence is several of a packet forwarder's keepalives, which come every 10 s as a rule.
const forwarderSilence = 2 * time.Minute

func (c *outboxCounters) forwarderIsSilent(now time.Time) bool {
	return now.Sub(time.Unix(c.heardUnix.Load(), 0)) > forwarderSilence
}

// monitor is the agent's probe.Subject.
type monitor struct {
	counts   *counters
	registry *prometheus.Registry
}

func newMonitor(c *counters) monitor {
	m := monitor{c, prometheus.NewRegistry()}
	c.register(m.registry)
	return m
}

func (c *counters) register(registry prometheus.Registerer) {
	with := promauto.With(registry)
	count := func(name, help string, labels prometheus.Labels, n *atomic.Uint64) {
		with.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(n.Load()) })
	}
	gauge := func(name, help string, labels prometheus.Labels, n *atomic.Int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(n.Load()) })
	}
	for outcome, n := range map[string]*atomic.Uint64{"reported": &c.reported, "passed": &c.passed, "noise": &c.noise, "malformed": &c.malformed} {
		count("reweave_agent_frames_total", "Frames from the packet forwarder.", prometheus.Labels{"outcome": outcome}, n)
	}
	for to, outcomes := range map[string]map[string]*atomic.Uint64{
		"cluster":        {"acked": &c.cluster.acked, "rejected": &c.cluster.rejected, "turned_away": &c.cluster.turnedAway},
		"network_server": {"acked": &c.server.acked, "rejected": &c.server.rejected, "turned_away": &c.server.turnedAway, "handed_over": &c.handedOver},
	} {
		for outcome, n := range outcomes {
			count("reweave_agent_reports_total", "Reports that the agent is done with. Those turned away are lost.", prometheus.Labels{"to": to, "outcome": outcome}, n)
		}
	}
	for to, spool := range map[string]struct{ bytes, limit *atomic.Int64 }{
		"cluster":        {&c.cluster.spoolBytes, &c.cluster.spoolLimit},
		"network_server": {&c.server.spoolBytes, &c.server.spoolLimit},
	} {
		gauge("reweave_agent_spool_bytes", "Size of the spool.", prometheus.Labels{"to": to}, spool.bytes)
		gauge("reweave_agent_spool_limit_bytes", "Size at which the spool is full.", prometheus.Labels{"to": to}, spool.limit)
	}
	count("reweave_agent_downlinks_total", "Downlinks passed to the packet forwarder.", nil, &c.downlinks)
	count("reweave_agent_late_downlinks_total", "Downlinks that the packet forwarder refused because they had missed their time.", nil, &c.lateDownlinks)
	gauge("reweave_agent_last_datagram_timestamp_seconds", "When the packet forwarder last sent anything, or 0.", nil, &c.cluster.heardUnix)
}

func (m monitor) Metrics() prometheus.Gatherer { return m.registry }

func (m monitor) Problem() error { return problemOf(m.counts) }

// problemOf some gateways counts a silence only if it is that of all, since one that is down is no fault of its agent's.
func problemOf(all ...*counters) (err error) {
	if slices.ContainsFunc(all, func(c *counters) bool { return c.cluster.stalled.Load() }) {
		err = errors.New("reports wait in the spool for the cluster")
	}
	if slices.ContainsFunc(all, func(c *counters) bool { return c.cluster.noSpool.Load() }) {
		err = errors.Join(err, errors.New("the spool cannot be opened, or written"))
	}
	if !slices.ContainsFunc(all, func(c *counters) bool { return !c.cluster.forwarderIsSilent(time.Now()) }) {
		err = errors.Join(err, errors.New("the packet forwarder is silent"))
	}
	return err
}
