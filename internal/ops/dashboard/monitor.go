package dashboard

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/report"
	"fernmoor.example/reweave/internal/shard/stats"
)

const (
	pollEvery        = time.Second
	pollTimeout      = 20 * time.Second // two opinions, each of which may wait twice for a slow node
	keptPoints       = 300
	listedRecoveries = 8
)

// view is all that the page shows. It is never changed once published.
type view struct {
	// Error says why the last poll failed. The rest is then from the one before, unless the credential is refused.
	Error       *failure            `json:"error,omitempty"`
	Health      *health.Report      `json:"health"`
	History     []point             `json:"history"`
	Loads       map[uint32]load     `json:"loads"`
	Stations    []station           `json:"stations"`
	WorstMeters []report.WorstMeter `json:"worst_meters"`
	Recoveries  []explain.Packet    `json:"recoveries"`
	// Labels has those of the meters in the last two lists.
	Labels map[frame.EUI64]report.Labels `json:"labels,omitempty"`

	at time.Time // of the poll that gave it
}

// monitor polls the cluster once for all open pages, and also while none is
// open, so that a page starts with the last minutes' history.
type monitor struct {
	latest   atomic.Pointer[view]
	clock    statusClock
	rates    rates
	stations stationMap
}

func newMonitor() *monitor {
	m := &monitor{}
	m.latest.Store(&view{})
	return m
}

// run never takes two statuses close together, since a node's figures are a fraction of a second old.
func (m *monitor) run(ctx context.Context, source Source) {
	for {
		asked := time.Now()
		m.poll(ctx, source)
		select {
		case <-ctx.Done():
			return
		case <-time.After(pollEvery - min(time.Since(asked), time.Since(m.clock.at))):
		}
	}
}

func (m *monitor) poll(ctx context.Context, source Source) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	asked := time.Now()
	cluster, err := health.Ask(ctx, source, &api.StatusRequest{Detail: true})
	if err == nil {
		now := m.clock.read(cluster, asked, time.Now())
		m.observe(cluster, now, labelsOfListed(ctx, source, cluster))
		return
	}
	stale := *m.latest.Load()
	if stale.Error = failureOf(err); stale.Error.Refused {
		stale = view{Error: stale.Error}
	}
	m.latest.Store(&stale)
}

func (m *monitor) observe(cluster *api.ClusterStatus, now time.Time, labels map[frame.EUI64]report.Labels) {
	before := m.latest.Load()
	lengths := topology.Lengths(cluster.Topology)
	assessed := health.Assess(cluster, now)
	v := &view{Health: &assessed, at: now, History: before.History, Labels: labels,
		Stations: m.stations.update(cluster, now), WorstMeters: worstMeters(cluster), Recoveries: recoveries(lengths, cluster)}
	var p point
	var known bool
	p, v.Loads, known = m.rates.update(cluster, assessed, now)
	if known {
		v.History = slices.Concat(v.History[max(0, len(v.History)-keptPoints+1):], []point{p})
	}
	m.latest.Store(v)
}

// worstMeters merges the nodes' lists, each meter once. It is cut as they are, so no worse meter is left out.
func worstMeters(cluster *api.ClusterStatus) []report.WorstMeter {
	var all []*api.MeterTrouble
	for _, n := range cluster.Nodes {
		all = append(all, n.WorstMeters...)
	}
	slices.SortFunc(all, api.WorstFirst)
	var worst []report.WorstMeter
	for _, t := range all {
		eui := frame.EUI64(t.DevEui)
		if len(worst) < stats.WorstListed && !slices.ContainsFunc(worst, func(m report.WorstMeter) bool { return m.DevEUI == eui }) {
			worst = append(worst, report.WorstMeter{DevEUI: eui, Profile: explain.ProfileName(t.Profile), Lost: t.Lost, Rescued: t.Recovered})
		}
	}
	return worst
}

// recoveries merges the nodes' lists, newest first and each reading once.
func recoveries(lengths frame.Lengths, cluster *api.ClusterStatus) []explain.Packet {
	var all []*api.Reading
	for _, n := range cluster.Nodes {
		all = append(all, n.RecentRecoveries...)
	}
	order := func(a, b *api.Reading) int {
		return cmp.Or(cmp.Compare(b.TimeUnixMs, a.TimeUnixMs), cmp.Compare(a.DevEui, b.DevEui), cmp.Compare(a.Fcnt, b.Fcnt))
	}
	slices.SortFunc(all, order)
	all = slices.CompactFunc(all, func(a, b *api.Reading) bool { return order(a, b) == 0 })
	var packets []explain.Packet
	for _, r := range all[:min(len(all), listedRecoveries)] {
		packets = append(packets, explain.Delivered(lengths, r, nil))
	}
	return packets
}
