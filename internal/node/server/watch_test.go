package server

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/node/roster"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/store/vfs"
)

func TestASecondProblemOfOneKindIsLoggedToo(t *testing.T) {
	var logged strings.Builder
	var logAt map[string]time.Time
	node, now := &api.NodeStatus{Id: 1}, time.Now()
	cluster := &api.ClusterStatus{Nodes: []*api.NodeStatus{node}, Topology: &api.Topology{Nodes: []*api.Node{{Id: 1}}, Metadata: &api.Placement{Nodes: []uint32{1}}}}
	for _, alert := range []string{"the disk is slow", "the memory is full"} {
		node.Alerts = append(node.Alerts, alert)
		for range 3 {
			now = now.Add(judgeEvery)
			logAt = logProblems(slog.New(slog.NewTextHandler(&logged, nil)), health.Assess(cluster, now).Problems, logAt, now)
		}
	}
	for _, alert := range node.Alerts {
		if strings.Count(logged.String(), alert) != 1 {
			t.Errorf("want %q once in:\n%s", alert, &logged)
		}
	}
}

func TestAJudgementIsWithdrawnWhileTheNextOneHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seen, err := roster.Open(vfs.System, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		s := &server{roster: seen}
		s.Logger = slog.New(slog.DiscardHandler)
		var shown atomic.Pointer[health.Report]
		answer := make(chan struct{})
		go s.watch(t.Context(), 1, func(ctx context.Context) *api.ClusterStatus {
			select {
			case <-answer:
			case <-ctx.Done():
			}
			return &api.ClusterStatus{
				Nodes:    []*api.NodeStatus{{Id: 1, Alerts: []string{"the disk is slow"}}},
				Topology: &api.Topology{Nodes: []*api.Node{{Id: 1}}, Metadata: &api.Placement{Nodes: []uint32{1}}},
			}
		}, func(r health.Report) { shown.Store(&r) })
		for range 2 {
			answer <- struct{}{}
			if time.Sleep(2*judgeEvery - time.Second); len(shown.Load().Problems) == 0 {
				t.Error("a judgement is not shown for as long as the next one may take")
			}
			if time.Sleep(2 * time.Second); len(shown.Load().Problems) > 0 {
				t.Error("a stale judgement is still shown")
			}
		}
	})
}

func TestASecondAlertThatDiffersOnlyInItsFiguresIsLoggedToo(t *testing.T) {
	const first, second = "node 4 is silent", "node 5 is silent"
	for _, both := range [][]string{{first, second}, {second, first}} {
		var logged strings.Builder
		var logAt map[string]time.Time
		node, now := &api.NodeStatus{Id: 1}, time.Now()
		cluster := &api.ClusterStatus{Nodes: []*api.NodeStatus{node}, Topology: &api.Topology{Nodes: []*api.Node{{Id: 1}}, Metadata: &api.Placement{Nodes: []uint32{1}}}}
		for _, node.Alerts = range [][]string{{first}, {first}, both, both, both} {
			now = now.Add(judgeEvery)
			logAt = logProblems(slog.New(slog.NewTextHandler(&logged, nil)), health.Assess(cluster, now).Problems, logAt, now)
		}
		if strings.Count(logged.String(), second) != 1 {
			t.Errorf("want %q once in:\n%s", second, &logged)
		}
	}
}
