//go:build faults && linux

package faults

import (
	"os"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

// The fleet's history is sent once. Each storm after that plays meters that have
// sent nothing since, so it is recovered only from what outlasted the faults.
func TestHistoryOutlastsFaults(t *testing.T) { apart(t, ordinary, historyOutlastsFaults) }

func historyOutlastsFaults(t *testing.T) {
	ctx, cluster := t.Context(), clustertest.Start(t, localcluster.Config{Shards: 12})
	check := func(err error) {
		if err != nil {
			t.Helper()
			t.Fatal(err)
		}
	}
	admin, err := client.New(cluster.Admin, client.Options{})
	check(err)
	defer admin.Close()
	fleet := sim.Fleet{Seed: 11, Format: frame.Default(), Profile: frame.Spread}
	s, err := sim.NewScenario("storm", fleet.Layout().OnAirSize())
	check(err)
	s.Meters, s.Stations, s.Rate, s.Duration = 150_000, 60, 2000, 8*time.Second
	s.Population = sim.Population{Sources: []sim.Source{sim.Water()}, Earlier: 2}
	storm := func(killAt *time.Duration) float64 {
		t.Helper()
		s.Seed++
		traffic, err := play.FromScenario(fleet, s)
		check(err)
		r, err := play.Run(ctx, play.Config{Traffic: traffic, Local: cluster, KillAt: killAt})
		check(err)
		check(r.Err())
		return 100 * float64(r.Recovered) / float64(r.NoCleanCopy)
	}
	before := storm(nil)
	if before < 90 {
		t.Fatalf("history recovers only %.1f%% before any fault", before)
	}
	compare := func(fault string, after float64) {
		t.Helper()
		t.Logf("%s: %.1f%%, against %.1f%%", fault, after, before)
		if after < before-1 {
			t.Errorf("%s cost more than a point", fault)
		}
	}

	compare("a kill", storm(new(2*time.Second)))
	check(cluster.Node(1).Start())
	check(cluster.WaitReady(ctx))

	for _, n := range cluster.Nodes() {
		check(n.Restart(ctx))
	}
	compare("a rolling restart", storm(nil))

	for _, n := range cluster.Nodes() {
		n.Kill()
		check(os.RemoveAll(cluster.Dir.NodeData(n.ID)))
		check(n.Start())
		check(cluster.WaitReady(ctx))
	}
	compare("each disk rebuilt in turn", storm(nil))

	for range 2 {
		_, err := cluster.AddNode(ctx, localcluster.NodeSpec{})
		check(err)
	}
	await.Until(t, "shards to move", func() bool {
		status, err := admin.GetStatus(ctx, &api.StatusRequest{})
		replicas := 0
		for _, n := range status.GetNodes() {
			replicas += len(n.Replicas)
		}
		return err == nil && replicas == 3*13 && !slices.ContainsFunc(cluster.Nodes(), func(n *localcluster.Node) bool { return !n.Ready() })
	})
	compare("shards moved to two more nodes", storm(nil))
}
