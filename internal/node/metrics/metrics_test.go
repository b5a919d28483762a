package metrics

import (
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"pgregory.net/rapid"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/health"
)

func scrape(n *Node) string {
	w := httptest.NewRecorder()
	promhttp.HandlerFor(n.Registry(), promhttp.HandlerOpts{}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return w.Body.String()
}

// busyNode has touched every instrument. It leads shard 0 and follows in shard 1.
func busyNode() *Node {
	looks := uint64(0)
	n := New(func() *api.NodeStatus {
		looks++
		totals := &api.ShardTotals{Sessions: 7, ReadingsClean: 1000 + 10*looks, Unrecoverable: []uint64{0, 3 * looks}}
		lag := []*api.ConsumerLag{{Name: "bill\"ing\n", OldestNeeded: 1000, Confirmed: 1008, InDoubt: 3}}
		return &api.NodeStatus{Id: 1, UptimeS: secondsAYear / 100, ExpectedWrong: 2e-6, FailedMicTrials: 1 << 30, Pace: &api.Pace{DiskWaitS: 0.3, Relief: &api.Relief{Steps: 5, Cause: api.Resource_RESOURCE_DISK}}, Replicas: []*api.ReplicaStatus{
			{Group: 0, Leader: 1, Ready: true, Totals: totals, Consumers: lag},
			{Group: 1, Leader: 2, Ready: true, Totals: totals, Consumers: lag},
			{Group: 2, Waiting: "node 3"},
		}}
	})
	n.Refused(api.RefusalReason_REFUSAL_REASON_DISK_FULL, 5)
	n.Acked(20 * time.Millisecond)
	n.Resolved(11 * time.Second)
	n.Searched("quick", time.Millisecond)
	n.SearchDropped()
	n.WatchYields(func(tell func(string, uint64, uint64, uint64)) { tell("full/no_meter/once", 3, 2, 1) })
	n.SetHealth(health.Report{FaultyStations: []health.StationFault{{Station: 7, Fault: health.StationDown}}, CrowdedZones: []topology.Crowding{{Zone: "a", Groups: 2}}, Problems: []health.Problem{{Kind: "silence", Risk: health.Losing}, {Risk: health.AtRisk}, {Kind: health.StationDown, Risk: health.AtRisk}, {Kind: "upgrade_not_final", Risk: health.AtRisk}}})
	n.WatchLevel(func() admit.Level { return admit.Batch })
	n.WatchWaiting(func() int { return 12e6 })
	n.WatchPlainRepair(func() (_, _, _ float64) { return 3, 2, 1 }, func() uint64 { return 4 })
	n.WatchConformantRepair(func() (_, _ uint64) { return 9, 1 })
	n.SetFsync(time.Millisecond)
	n.led.update(n.status)
	return n
}

func TestScrape(t *testing.T) {
	text := scrape(busyNode())
	for series, want := range map[string]float64{
		`reweave_readings_total{outcome="clean"}`:                   10,
		`reweave_reports_unrecoverable_total{reason="too_damaged"}`: 3,
		`reweave_sessions`: 7,
		`reweave_conformant_repairs_total{result="proved"}`: 9,
		`reweave_alerts`: 4,
		`reweave_problems{kind="silence",risk="losing"}`:          1,
		`reweave_problems{kind="other",risk="at_risk"}`:           1,
		`reweave_consumer_lag_readings{consumer="bill\"ing\n"}`:   15,
		`reweave_consumer_kept_readings{consumer="bill\"ing\n"}`:  20,
		`reweave_replicas{role="leaderless"}`:                     1,
		`reweave_replicas_waiting`:                                1,
		`reweave_elections_won_total`:                             1,
		`reweave_reports_refused_total{reason="disk_full"}`:       5,
		`reweave_reports_refused_total{reason="overloaded"}`:      0,
		`reweave_resolve_seconds_bucket{le="10"}`:                 0,
		`reweave_resolve_seconds_count`:                           1,
		`reweave_expected_wrong_deliveries_per_year{check="tag"}`: 2e-4,
		`reweave_expected_wrong_deliveries_per_year{check="mic"}`: 25,
	} {
		_, rest, _ := strings.Cut(text, "\n"+series+" ")
		value, _, _ := strings.Cut(rest, "\n")
		if got, err := strconv.ParseFloat(value, 64); err != nil || math.Abs(got-want) > want*1e-9 {
			t.Errorf("%s = %q, want %v", series, value, want)
		}
	}
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("lint: %v %v", problems, err)
	}
}

func TestEveryReasonIsCounted(t *testing.T) {
	if len(api.Reason_name) != reasons {
		t.Fatalf("api has %d reasons, and the accruer %d", len(api.Reason_name), reasons)
	}
}

// Three nodes look at one shard once a step, while its leader changes and
// replicas are rebuilt from nothing.
func TestAccruersAddUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var accruers [3]accruer
		var want uint64
		total, leader, term := uint64(1e9), 1, uint64(1)
		for step := range rapid.IntRange(1, 50).Draw(t, "steps") {
			grown := rapid.Uint64Range(0, 100).Draw(t, "grown")
			total += grown
			if rapid.IntRange(0, 4).Draw(t, "election") == 0 {
				leader, term = rapid.IntRange(1, 3).Draw(t, "leader"), term+1
			} else if step > 0 {
				want += grown
			}
			for i := range accruers {
				r := &api.ReplicaStatus{Leader: uint32(leader), Term: term, Ready: true, Totals: &api.ShardTotals{ReadingsClean: total}}
				if i+1 != leader && rapid.Bool().Draw(t, "rebuilding") {
					r.Ready, r.Totals = false, &api.ShardTotals{}
				}
				accruers[i].update(func() *api.NodeStatus { return &api.NodeStatus{Id: uint32(i + 1), Replicas: []*api.ReplicaStatus{r}} })
			}
		}
		if got := accruers[0].counts.clean + accruers[1].counts.clean + accruers[2].counts.clean; got != want {
			t.Fatalf("the nodes counted %d readings, want %d", got, want)
		}
	})
}
