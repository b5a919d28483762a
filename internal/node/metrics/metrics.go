// Package metrics exports one node's state to Prometheus.
//
// Every series may be summed over nodes. What a shard's replicas share is
// exported by its leader alone. The exception is the cluster's problems, which every node exports.
package metrics

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/ops/health"
)

// waitBuckets have edges at the 50 ms and 100 ms targets, the 3 s lag and the
// 10 s deadline, so that a share on either side of each is exact.
var waitBuckets = []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 1.5, 3, 5, 8, 10, 30}

// Node holds a node's instruments. Its methods are safe for concurrent use.
type Node struct {
	registry *prometheus.Registry
	status   func() *api.NodeStatus
	led      accruer
	health   atomic.Pointer[health.Report]

	refused           map[api.RefusalReason]prometheus.Counter
	ack, resolve      prometheus.Histogram
	standstill        prometheus.Histogram
	searches          *prometheus.CounterVec
	searchSeconds     *prometheus.CounterVec
	dropped, lookedUp prometheus.Counter
	fsync             prometheus.Gauge
}

// New returns the instruments of the node that status describes. It does not
// call status; Look and each scrape do.
func New(status func() *api.NodeStatus) *Node {
	n := &Node{registry: prometheus.NewRegistry(), status: status}
	n.SetHealth(health.Report{})
	n.registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{n})
	with := promauto.With(n.registry)

	refused := with.NewCounterVec(prometheus.CounterOpts{
		Name: "reweave_reports_refused_total", Help: "Reports refused to stations."}, []string{"reason"})
	n.refused = map[api.RefusalReason]prometheus.Counter{}
	for reason, name := range api.RefusalReason_name {
		n.refused[api.RefusalReason(reason)] = refused.WithLabelValues(label(name, "REFUSAL_REASON_"))
	}
	n.ack = with.NewHistogram(prometheus.HistogramOpts{Buckets: waitBuckets,
		Name: "reweave_ack_seconds", Help: "Time from a batch's arrival to its acknowledgement."})
	n.resolve = with.NewHistogram(prometheus.HistogramOpts{Buckets: waitBuckets,
		Name: "reweave_resolve_seconds", Help: "Time for which a damaged copy waited for its verdict."})
	n.standstill = with.NewHistogram(prometheus.HistogramOpts{Buckets: waitBuckets,
		Name: "reweave_standstill_wait_seconds", Help: "The same by the time of day, for a copy that was held while no node ran."})
	n.searches = with.NewCounterVec(prometheus.CounterOpts{
		Name: "reweave_searches_total", Help: "Repair searches run."}, []string{"effort"})
	n.searchSeconds = with.NewCounterVec(prometheus.CounterOpts{
		Name: "reweave_search_seconds_total", Help: "Time spent in repair searches."}, []string{"effort"})
	n.dropped = with.NewCounter(prometheus.CounterOpts{
		Name: "reweave_searches_dropped_total", Help: "Repair searches left out for lack of time."})
	n.lookedUp = with.NewCounter(prometheus.CounterOpts{
		Name: "reweave_wanted_copies_total", Help: "Copies whose senders other nodes have asked this one to look up."})
	n.fsync = with.NewGauge(prometheus.GaugeOpts{
		Name: "reweave_fsync_seconds", Help: "Recent average time of the log's fsync."})
	return n
}

// Look counts what the node's shards have done, and should be called every second. Without it
// they are looked at only when scraped, and a change of leader leaves a longer stretch uncounted.
func (n *Node) Look() { n.led.update(n.status) }

// SetHealth records the latest judgement of the whole cluster.
func (n *Node) SetHealth(r health.Report) { n.health.Store(&r) }

// Registry returns all the metrics.
func (n *Node) Registry() prometheus.Gatherer { return n.registry }

// Refused counts reports refused for one of the reasons that api defines.
func (n *Node) Refused(reason api.RefusalReason, reports int) {
	n.refused[reason].Add(float64(reports))
}

// Acked records how long a batch waited for its acknowledgement.
func (n *Node) Acked(wait time.Duration) { n.ack.Observe(wait.Seconds()) }

// Resolved records how long a damaged copy waited for its verdict.
func (n *Node) Resolved(wait time.Duration) { n.resolve.Observe(wait.Seconds()) }

// StoodStill records the wait of a copy that was held while no node ran, as the time of day measures it.
func (n *Node) StoodStill(wait time.Duration) { n.standstill.Observe(wait.Seconds()) }

// Searched records one repair search. Effort is one of a few fixed names.
func (n *Node) Searched(effort string, cpu time.Duration) {
	n.searches.WithLabelValues(effort).Inc()
	n.searchSeconds.WithLabelValues(effort).Add(cpu.Seconds())
}

// WatchLevel exports the overload controller's level. Call it once.
func (n *Node) WatchLevel(level func() admit.Level) {
	n.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "reweave_overload_level", Help: "How hard the node is driven: 0 calm, 1 batch, 2 defer, 3 refuse.",
	}, func() float64 { return float64(level()) }))
}

// WatchWaiting exports the memory of the copies that wait. Call it once.
func (n *Node) WatchWaiting(bytes func() int) {
	promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "reweave_waiting_bytes", Help: "A bound on the memory of damaged copies, held or in the search."},
		func() float64 { return float64(bytes()) })
}

// WatchPlainRepair exports what the repair of plain frames spends, and the CRCs that it cannot use. Call it once.
func (n *Node) WatchPlainRepair(trials func() (earned, expected, charged float64), crcsDropped func() uint64) {
	with := promauto.With(n.registry)
	for i, account := range [...]string{"earned", "expected", "charged"} {
		with.NewCounterFunc(prometheus.CounterOpts{
			Name: "reweave_plain_repair_trials_total", Help: "Trials of a MIC for repair: its income, the failures that it foresaw, and its charges.",
			ConstLabels: prometheus.Labels{"account": account},
		}, func() float64 {
			earned, expected, charged := trials()
			return [...]float64{earned, expected, charged}[i]
		})
	}
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "reweave_received_crcs_dropped_total", Help: "Damaged reports whose received CRC was not used, since their station's values are unproved or wrong."},
		func() float64 { return float64(crcsDropped()) })
}

// WatchConformantRepair shows a wrong fleet key, under which no repair is proved.
func (n *Node) WatchConformantRepair(repairs func() (proved, unproved uint64)) {
	for i, result := range [...]string{"proved", "unproved"} {
		promauto.With(n.registry).NewCounterFunc(prometheus.CounterOpts{
			Name: "reweave_conformant_repairs_total", Help: "Damaged conformant frames whose tags were weighed.", ConstLabels: prometheus.Labels{"result": result},
		}, func() float64 {
			proved, unproved := repairs()
			return float64([...]uint64{proved, unproved}[i])
		})
	}
}

// LookedUp counts the copies in a peer's list of wanted ones.
func (n *Node) LookedUp(copies int) { n.lookedUp.Add(float64(copies)) }

// SearchDropped counts a search that was left out.
func (n *Node) SearchDropped() { n.dropped.Inc() }

// SetFsync records the recent average time of an fsync.
func (n *Node) SetFsync(average time.Duration) { n.fsync.Set(average.Seconds()) }

// label turns an enum's name into a label value.
func label(name, prefix string) string { return strings.ToLower(strings.TrimPrefix(name, prefix)) }
