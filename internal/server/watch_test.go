package server

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/health"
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
