package server

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/ops/health"
)

const (
	// judgeEvery leaves nearly all of the five minutes within which a problem must raise an alert to Prometheus.
	// Each judgement asks every node for all its stations, so a large cluster takes judgeEach for each of its nodes.
	judgeEvery, judgeEveryAtMost = 10 * time.Second, time.Minute
	judgeEach                    = 2500 * time.Millisecond
	// remindEvery is how often a problem that lasts is logged again.
	remindEvery = time.Hour
)

// watchCluster does on every node what `reweave status` does, and hands the problems to the metrics and the
// log. So there is one list of what can be wrong, in package health, and whatever it finds raises an alert.
func (s *server) watchCluster(ctx context.Context) {
	n := s.node.Load()
	s.watch(ctx, n.ID, n.ClusterStatus, n.Metrics().SetHealth)
}

func (s *server) watch(ctx context.Context, self uint32, status func(context.Context) *api.ClusterStatus, show func(health.Report)) {
	logAt := map[string]time.Time{}
	for wait := judgeEvery; loop.Sleep(ctx, loop.System, wait); {
		// Should this round hang, the last judgement must not go on to outrank the other nodes'.
		stale := time.AfterFunc(judgeEvery, func() { show(health.Report{}) })
		cluster, now := status(ctx), time.Now()
		if ctx.Err() != nil {
			stale.Stop()
			return
		}
		wait = min(max(judgeEvery, time.Duration(len(cluster.Nodes))*judgeEach), judgeEveryAtMost)
		s.roster.Learn(self, cluster, now)
		s.roster.NoteReports(health.ClusterReports(cluster, now))
		report := health.Assess(cluster, now)
		stale.Stop()
		show(report)
		logAt = logProblems(s.Logger, report.Problems, logAt, now)
	}
}

// logProblems logs each from its second sighting on, which leaves out an election. It returns when each is due next.
func logProblems(log *slog.Logger, problems []health.Problem, logAt map[string]time.Time, now time.Time) map[string]time.Time {
	next, alike, due := map[string]time.Time{}, map[string]int{}, map[string]bool{}
	for _, p := range problems {
		alike[p.Identity()]++
		key := fmt.Sprint(alike[p.Identity()], " ", p.Identity())
		at, seen := logAt[key]
		if seen && !now.Before(at) {
			at, due[p.Identity()] = now.Add(remindEvery), true
		}
		next[key] = at
	}
	for _, p := range problems {
		if due[p.Identity()] { // alerts that differ only in figures go together, since any of them may be the new one
			log.Warn("the cluster has a problem", "kind", p.Kind, "what", p.What, "do", p.Do)
		}
	}
	return next
}

// keepRoster stores whom the node has heard from, for its next run.
func (s *server) keepRoster(ctx context.Context) {
	complaint := rate.Sometimes{Interval: remindEvery}
	keep := func(save func(time.Time) error) {
		s.roster.Observe(s.node.Load().Intake().Stations(), time.Now().Add(-loop.System.Now()))
		if err := save(time.Now()); err != nil {
			complaint.Do(func() { s.Logger.Warn("cannot store the roster; peers will supply it after a restart", "error", err) })
		}
	}
	loop.Every(ctx, loop.System, time.Second, func() {
		keep(func(now time.Time) error { return s.roster.SaveIfDue(now, s.node.Load().DiskIsSlow()) })
	})
	keep(s.roster.Save)
}
