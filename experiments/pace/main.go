// Command pace plays a storm to small nodes whose speed changes every minute or so, to compare policies for moving work.
// It needs root. Apply all-or-nothing.patch to build the policy that lost. See journal/work-follows-pace.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

var (
	program = flag.String("program", "bin/reweave", "what the nodes run")
	nodes   = flag.Int("nodes", 6, "nodes")
	cores   = flag.Float64("cores", 0.5, "of a node at its full speed")
	rate    = flag.Float64("rate", 16_000, "packets a second")
	length  = flag.Duration("duration", 3*time.Minute, "of the load")
	slow    = flag.Int("slow", 2, "the most nodes that are slow at once")
	seed    = flag.Uint64("seed", 1, "of the load, and of the speeds")
)

// speeds are drawn with equal chances.
var speeds = []float64{1, 1, 1, 1, 0.6, 0.4}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	fleet := sim.Fleet{Seed: *seed, Format: frame.Default(), Profile: frame.Full}
	s, err := sim.NewScenario("regional-storm", fleet.Layout().OnAirSize())
	if err != nil {
		return err
	}
	s.Seed, s.Profile, s.Meters, s.Stations, s.Rate, s.Duration = *seed, fleet.Profile, 100_000, 450, *rate, *length
	s.Population = sim.Population{Sources: []sim.Source{sim.Water()}, Earlier: sim.DefaultEarlier}
	traffic, err := play.FromScenario(fleet, s)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "pace-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Dir: dir, Binary: *program, Replicas: 3, ReadingBytes: traffic.ReadingBytes(),
		Specs:      slices.Repeat([]localcluster.NodeSpec{{Wrap: []string{"env", "GOMAXPROCS=1"}}}, *nodes),
		ServeFlags: func(uint32) []string { return []string{"--history-bytes", "300MB"} },
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	var moves uint64
	r, err := play.Run(ctx, play.Config{
		Traffic: traffic, Local: cluster, Interval: 2 * time.Second, Drain: 10 * time.Second, OnPoint: func(p play.Point) { log.Print(p) },
		During: func(ctx context.Context, start time.Time, _ sim.Fleet) error {
			before := terms(ctx, cluster)
			err := changeSpeeds(cluster, start)
			moves = terms(ctx, cluster) - before
			return err
		},
	})
	if err != nil {
		return err
	}
	late := slices.DeleteFunc(slices.Clone(r.Timeline), func(p play.Point) bool { return p.AckP99Ms < 1000 })
	fmt.Printf("%.2f%% recovered, %d of %d reports given up, %d refusals, receipts' p99 %.0f ms and over 1 s for %d s, %d changes of leader, clean audit: %t\n",
		100*r.RecoveredShare, r.Reports-r.Acked, r.Reports, r.Refused, r.AckP99Ms, 2*len(late), moves, r.Err() == nil)
	return nil
}

// changeSpeeds draws each node's speed again after 45 to 75 s. All begin at full speed, and first change in turn.
func changeSpeeds(cluster *localcluster.Cluster, start time.Time) error {
	random, all := rand.New(rand.NewPCG(*seed, 0)), cluster.Nodes()
	slowed := map[int]bool{}
	for due := make([]time.Duration, len(all)); ; {
		i := slices.Index(due, slices.Min(due))
		if time.Sleep(time.Until(start.Add(min(due[i], *length)))); due[i] >= *length {
			return nil
		}
		speed, lasts := 1.0, time.Duration(i+1)*45*time.Second/time.Duration(len(all))
		if due[i] > 0 {
			speed, lasts = speeds[random.IntN(len(speeds))], 45*time.Second+time.Duration(random.Int64N(int64(30*time.Second)))
		}
		if delete(slowed, i); speed < 1 && len(slowed) < *slow {
			slowed[i] = true
		} else {
			speed = 1
		}
		log.Printf("node %d runs at %g", all[i].ID, speed)
		if err := all[i].Throttle(speed * *cores / float64(runtime.NumCPU())); err != nil {
			return err
		}
		due[i] += lasts
	}
}

// terms adds up the groups' terms. It returns 0 if no node answers.
func terms(ctx context.Context, cluster *localcluster.Cluster) (sum uint64) {
	admin, err := client.New(cluster.Admin, client.Options{})
	if err != nil {
		return 0
	}
	defer admin.Close()
	status, _ := admin.GetStatus(ctx, &api.StatusRequest{})
	newest := map[uint32]uint64{}
	for _, n := range status.GetNodes() {
		for _, r := range n.Replicas {
			newest[r.Group] = max(newest[r.Group], r.Term)
		}
	}
	for _, term := range newest {
		sum += term
	}
	return sum
}
