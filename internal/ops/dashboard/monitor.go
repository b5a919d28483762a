package dashboard

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/ops/explain"
	"fernmoor.example/reweave/internal/ops/health"
)

const (
	pollEvery   = time.Second
	pollTimeout = 5 * time.Second
	keptPoints  = 300
	listed      = 8 // rows in each of the page's lists
)

// view is all that the page shows. It is never changed once published.
type view struct {
	// Error says why the last poll failed. The rest is then from the one before.
	Error       string           `json:"error,omitempty"`
	Health      *health.Report   `json:"health"`
	History     []point          `json:"history"`
	Loads       map[uint32]load  `json:"loads"`
	Stations    []station        `json:"stations"`
	WorstMeters []meter          `json:"worst_meters"`
	Recoveries  []explain.Packet `json:"recoveries"`

	lengths frame.Lengths // of the cluster's readings
}

type meter struct {
	DevEUI    frame.EUI64 `json:"dev_eui"`
	Profile   string      `json:"profile"`
	Recovered uint32      `json:"recovered"`
	Lost      uint32      `json:"lost"`
}

// monitor polls the cluster once for all open pages, and also while none is
// open, so that a page starts with the last minutes' history.
type monitor struct {
	latest   atomic.Pointer[view]
	rates    rates
	stations stationMap
}

func newMonitor() *monitor {
	m := &monitor{}
	m.latest.Store(&view{})
	return m
}

func (m *monitor) run(ctx context.Context, source Source) {
	tick := time.NewTicker(pollEvery)
	defer tick.Stop()
	for {
		m.poll(ctx, source)
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
	}
}

func (m *monitor) poll(ctx context.Context, source Source) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	cluster, err := health.Ask(ctx, source, &api.StatusRequest{Detail: true})
	if err == nil {
		m.observe(cluster, time.Now())
		return
	}
	stale := *m.latest.Load()
	stale.Error = status.Convert(err).Message()
	m.latest.Store(&stale)
}

func (m *monitor) observe(cluster *api.ClusterStatus, now time.Time) {
	before := m.latest.Load()
	lengths := topology.Lengths(cluster.Topology)
	report := health.Assess(cluster, now)
	v := &view{Health: &report, History: before.History, lengths: lengths,
		Stations: m.stations.update(cluster, now), WorstMeters: worstMeters(cluster), Recoveries: recoveries(lengths, cluster)}
	var p point
	var known bool
	p, v.Loads, known = m.rates.update(cluster, report.Groups, now)
	if known {
		v.History = slices.Concat(v.History[max(0, len(v.History)-keptPoints+1):], []point{p})
	}
	m.latest.Store(v)
}

// worstMeters merges the nodes' lists. Several replicas may count the same
// meter's transmissions, so the highest count stands and not the sum.
func worstMeters(cluster *api.ClusterStatus) []meter {
	var all []*api.MeterTrouble
	for _, n := range cluster.Nodes {
		all = append(all, n.WorstMeters...)
	}
	slices.SortFunc(all, func(a, b *api.MeterTrouble) int {
		return cmp.Or(cmp.Compare(b.Lost, a.Lost), cmp.Compare(b.Recovered, a.Recovered), cmp.Compare(a.DevEui, b.DevEui))
	})
	var worst []meter
	for _, t := range all {
		eui := frame.EUI64(t.DevEui)
		if len(worst) < listed && !slices.ContainsFunc(worst, func(m meter) bool { return m.DevEUI == eui }) {
			worst = append(worst, meter{eui, explain.ProfileName(t.Profile), t.Recovered, t.Lost})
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
	for _, r := range all[:min(len(all), listed)] {
		packets = append(packets, explain.Delivered(lengths, r, nil))
	}
	return packets
}
