// Command rejoin times a node's return to a cluster that is under load: first
// from its own disk after SIGKILL, then from an empty one. It prints the result
// of `reweave sim run --json`, with the two times added. With --absence it instead
// keeps the node away for that long, and starts it as another is killed.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

type cli struct {
	Binary       string        `arg:"" type:"existingfile" help:"The reweave program."`
	Profile      frame.Profile `default:"lean"`
	Seed         uint64        `default:"1"`
	Meters       int           `default:"27000000"`
	Rate         float64       `default:"30000" help:"Readings a second."`
	CoresPerNode int           `default:"4"`
	Pause        time.Duration `default:"20s" help:"Time under load before each kill."`
	Scenario     string        `default:"normal"`
	Dir          string        `help:"Keep the cluster's files in this new directory."`
	Absence      time.Duration `help:"Keep the node away for this long, and kill another as it returns."`
}

type result struct {
	play.Result
	RestartSeconds float64 `json:"restart_s"`
	RebuildSeconds float64 `json:"rebuild_s"`
	// These count from the start of the node that was absent: until every shard takes reports, and until it is ready.
	ServiceSeconds  float64 `json:"service_s"`
	CaughtUpSeconds float64 `json:"caught_up_s"`
}

// limit ends a run in which the node never becomes ready.
const limit = 15 * time.Minute

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c cli
	kong.Parse(&c).FatalIfErrorf(c.run(ctx))
}

func (c *cli) run(ctx context.Context) error {
	fleet := sim.Fleet{Seed: c.Seed, Format: frame.Default(), Profile: c.Profile}
	s, err := sim.NewScenario(c.Scenario, fleet.Layout().OnAirSize())
	if err != nil {
		return err
	}
	s.Seed, s.Meters, s.Rate, s.Duration = c.Seed, c.Meters, c.Rate, limit
	traffic, err := play.FromScenario(fleet, s)
	if err != nil {
		return err
	}
	// The load lasts for as long as the node takes.
	var done atomic.Bool
	whole := traffic.Log
	traffic.Log = func(yield func(sim.Transmission) bool) {
		whole(func(t sim.Transmission) bool { return !done.Load() && yield(t) })
	}

	dir, err := os.MkdirTemp("", "reweave-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := localcluster.Start(ctx, localcluster.Config{Dir: cmp.Or(c.Dir, dir), Binary: c.Binary, CoresPerNode: c.CoresPerNode})
	if err != nil {
		return err
	}
	defer cluster.Close()

	var r result
	r.Result, err = play.Run(ctx, play.Config{Traffic: traffic, Local: cluster, Interval: 5 * time.Second,
		During: func(ctx context.Context, start time.Time, _ sim.Fleet) (err error) {
			defer done.Store(true)
			ctx, cancel := context.WithDeadline(ctx, start.Add(limit))
			defer cancel()
			if c.Absence > 0 {
				return c.relieve(ctx, cluster, &r)
			}
			r.RestartSeconds, err = c.rejoin(ctx, cluster.Node(1), false)
			if err == nil {
				r.RebuildSeconds, err = c.rejoin(ctx, cluster.Node(1), true)
			}
			return err
		}})
	if err != nil {
		return err
	}
	return cmp.Or(json.NewEncoder(os.Stdout).Encode(r), r.Err())
}

// relieve kills node 3, and after the absence starts it as it kills node 2.
func (c *cli) relieve(ctx context.Context, cluster *localcluster.Cluster, r *result) error {
	survivor, lost, absent := cluster.Node(1), cluster.Node(2), cluster.Node(3)
	loop.Sleep(ctx, loop.System, c.Pause)
	absent.Kill()
	loop.Sleep(ctx, loop.System, c.Absence)
	lost.Kill()
	began := time.Now()
	if err := absent.Start(); err != nil {
		return err
	}
	for survivor.Ready() && loop.Sleep(ctx, loop.System, 10*time.Millisecond) { //nolint:revive // until it has noticed
	}
	err := survivor.WaitReady(ctx)
	r.ServiceSeconds = time.Since(began).Seconds()
	err = cmp.Or(err, absent.WaitReady(ctx))
	r.CaughtUpSeconds = time.Since(began).Seconds()
	return err
}

// rejoin kills a node, and returns the time from its start until it is ready.
func (c *cli) rejoin(ctx context.Context, n *localcluster.Node, wipe bool) (seconds float64, err error) {
	if !loop.Sleep(ctx, loop.System, c.Pause) {
		return 0, ctx.Err()
	}
	n.Kill()
	if wipe {
		if err := errors.Join(os.RemoveAll(n.Data), os.Mkdir(n.Data, 0o700)); err != nil {
			return 0, err
		}
	}
	began := time.Now()
	err = n.Restart(ctx)
	return time.Since(began).Seconds(), err
}
