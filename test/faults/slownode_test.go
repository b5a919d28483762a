//go:build faults && linux

package faults

import (
	"context"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

// TestSlowNode finds what three nodes of one core can take, offers 60% of that, and holds one node to a part of its core.
// From 10 s after that, the other two must have its work.
func TestSlowNode(t *testing.T) { apart(t, alone, slowNode) }

func slowNode(t *testing.T) {
	if runtime.NumCPU() < 5 {
		t.Skip("it needs a core for each node, and two for the load")
	}
	const faultAt, settled, length = 6 * time.Second, 16 * time.Second, 36 * time.Second
	overload := onSmallNodes(t, 88_000, 14*time.Second, func(c *play.Config) { c.Drain = time.Second })
	capacity := between(overload, 7*time.Second, 14*time.Second, func(p play.Point) float64 { return p.AckedPerS })
	const copiesEach = 2.96 // reports for one packet in this scenario
	rate := 0.6 * mean(capacity) / copiesEach

	for _, share := range []float64{0.4, 0.1} {
		r := onSmallNodes(t, rate, length, func(c *play.Config) {
			c.KillAt, c.Slow, c.During = new(faultAt), share, func(ctx context.Context, start time.Time, _ sim.Fleet) error {
				time.Sleep(time.Until(start.Add(settled)))
				return requireBlamesCPU(ctx, t, c.Local)
			}
		})
		taken := mean(between(r, settled, length, func(p play.Point) float64 { return p.AckedPerS })) /
			mean(between(r, settled, length, func(p play.Point) float64 { return p.OfferedPerS }))
		p99 := slices.Max(between(r, settled, length, func(p play.Point) float64 { return p.AckP99Ms }))
		t.Logf("with %g of a core, at %.0f packets/s: %.1f%% acknowledged, p99 %.0f ms, %.2f%% recovered", share, rate, 100*taken, p99, 100*r.RecoveredShare)
		if err := r.Err(); err != nil || taken < 0.97 || p99 >= 2000 || r.Acked < r.Reports {
			t.Errorf("%d of %d reports were acknowledged, and the audit says: %v\n%v", r.Acked, r.Reports, err, r.Timeline)
		}
	}
}

// onSmallNodes plays a regional storm of so many packets a second to a new cluster.
func onSmallNodes(t *testing.T, rate float64, length time.Duration, adjust func(*play.Config)) play.Result {
	check := func(err error) {
		if err != nil {
			t.Helper()
			t.Fatal(err)
		}
	}
	fleet := sim.Fleet{Seed: 1, Format: frame.Default(), Profile: frame.Full}
	s, err := sim.NewScenario("regional-storm", fleet.Layout().OnAirSize())
	check(err)
	s.Seed, s.Profile, s.Meters, s.Stations, s.Rate, s.Duration = fleet.Seed, fleet.Profile, 300_000, 450, rate, length
	s.Population = sim.Population{Sources: []sim.Source{sim.Water()}, Earlier: sim.DefaultEarlier}
	traffic, err := play.FromScenario(fleet, s)
	check(err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Dir: t.TempDir(), Binary: os.Getenv(binaryVariable), CoresPerNode: 1, ReadingBytes: traffic.ReadingBytes(),
	})
	check(err)
	defer cluster.Close()
	config := play.Config{Traffic: traffic, Local: cluster, Interval: 3 * time.Second, Drain: 20 * time.Second}
	adjust(&config)
	r, err := play.Run(t.Context(), config)
	check(err)
	return r
}

// requireBlamesCPU asks until the first node has answered, which a starved one may take some attempts to do.
func requireBlamesCPU(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) error {
	admin, err := client.New(cluster.Admin, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	var first *api.NodeStatus
	if !within(patience/4, func() bool {
		status, _ := admin.GetStatus(ctx, &api.StatusRequest{}) // one that fails names no node
		if len(status.GetNodes()) > 0 {
			first = status.Nodes[0]
		}
		return first.GetPace().GetRelief().GetCause() == api.Resource_RESOURCE_CPU || first.GetSlow().GetRelief().GetCause() == api.Resource_RESOURCE_CPU
	}) {
		t.Errorf("status does not say that the node is short of CPU: %v %v %s", first.GetPace(), first.GetSlow(), first.GetError())
	}
	return nil
}

// between returns a figure of each interval that ends in some time.
func between(r play.Result, from, to time.Duration, figure func(play.Point) float64) (figures []float64) {
	for _, p := range r.Timeline {
		if p.Seconds > from.Seconds()+0.5 && p.Seconds < to.Seconds()+0.5 {
			figures = append(figures, figure(p))
		}
	}
	return figures
}

func mean(figures []float64) (mean float64) {
	for _, f := range figures {
		mean += f / float64(len(figures))
	}
	return mean
}
