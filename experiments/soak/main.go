// Command soak plays a regional storm to a local cluster whose nodes fail in turn, audits every answer, and
// watches the nodes' memory. Start it with run.sh, which gives it a mixed fleet and a network of its own.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

type cli struct {
	Binary       string        `arg:"" type:"existingfile" help:"The reweave program."`
	Dir          string        `arg:"" help:"A new directory for the cluster."`
	Seed         uint64        `default:"1"`
	Meters       int           `default:"27000000"`
	Rate         float64       `default:"30000" help:"Readings a second."`
	Stations     int           `default:"1800"`
	CoresPerNode int           `default:"4"`
	Duration     time.Duration `default:"30m" help:"The faults' times and lengths shrink with it."`
	AuditDir     string        `default:"/dev/shm" help:"Where the audit keeps its file, of about 110 bytes a report."`
	Results      string        `default:"dist/soak" help:"The logs, metrics, heap profiles and whole result go here, under the seed."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c cli
	kong.Parse(&c).FatalIfErrorf(c.run(ctx))
}

func (c *cli) run(ctx context.Context) (err error) {
	results := filepath.Join(c.Results, strconv.FormatUint(c.Seed, 10))
	if err := os.MkdirAll(results, 0o750); err != nil {
		return err
	}
	progress, err := os.Create(filepath.Join(results, "run.log"))
	if err != nil {
		return err
	}
	defer progress.Close()
	log.SetOutput(progress)
	fmt.Printf("run      seed %d, %d meters, %.0f readings a second for %v; logs in %s\n", c.Seed, c.Meters, c.Rate, c.Duration, results)

	traffic, err := c.traffic()
	if err != nil {
		return err
	}
	cluster, err := c.start(ctx)
	if err != nil {
		return err
	}
	defer func() {
		cluster.Close()
		err = errors.Join(err, keepLogs(cluster, results))
	}()

	var o outcome
	o.Result, err = play.Run(ctx, play.Config{
		Traffic: traffic, Local: cluster, Auditor: audit.New(audit.Config{Dir: c.AuditDir}), Passes: time.Minute,
		Interval: c.Duration / 60, OnPoint: func(p play.Point) { log.Print(p) }, Logf: log.Printf,
		During: func(ctx context.Context, start time.Time, _ sim.Fleet) error {
			tasks, ctx := errgroup.WithContext(ctx)
			tasks.Go(func() (err error) {
				o.Recoveries, err = inflictAll(ctx, cluster, start, c.Duration)
				return err
			})
			tasks.Go(func() (err error) {
				o.Memory, err = watchMemory(ctx, cluster.Nodes(), start, c.Duration, results)
				return err
			})
			return tasks.Wait()
		},
	})
	if err != nil {
		return err
	}
	o.print()
	whole, err := json.Marshal(o)
	return errors.Join(err, os.WriteFile(filepath.Join(results, "result.json"), whole, 0o600), o.Err(), o.Memory[neverRestarted].level())
}

func (c *cli) traffic() (play.Traffic, error) {
	fleet := sim.Fleet{Seed: c.Seed, Format: frame.Default(), Profile: frame.Full, Version: 2, ReceivedCRC: true}
	s, err := sim.NewScenario("regional-storm", fleet.Layout().OnAirSize())
	if err != nil {
		return play.Traffic{}, err
	}
	s.Seed, s.Profile, s.ReadingBytes, s.FOpts, s.Noise = c.Seed, fleet.Profile, fleet.Format.ReadingLen(), 0.1, 0.02
	s.Meters, s.Rate, s.Stations, s.Duration = c.Meters, c.Rate, c.Stations, c.Duration
	s.Population = sim.Population{Earlier: sim.DefaultEarlier, Missed: sim.DefaultMissed}
	for _, name := range []string{"water", "gas", "random"} {
		source, err := sim.OpenSource(name, s.ReadingBytes)
		if err != nil {
			return play.Traffic{}, err
		}
		s.Population.Sources = append(s.Population.Sources, source)
	}
	return play.FromScenario(fleet, s)
}

func (c *cli) start(ctx context.Context) (*localcluster.Cluster, error) {
	specs, err := localcluster.Separable(3)
	if err != nil {
		return nil, err
	}
	return localcluster.Start(ctx, localcluster.Config{Dir: c.Dir, Binary: c.Binary, CoresPerNode: c.CoresPerNode, Specs: specs,
		ServeFlags: func(id uint32) []string { // a short history spares the disk, and has the nodes trim their feeds under load
			return []string{"--history", "5m", "--history-bytes", "2GB", "--pprof", profilesAt(id)}
		}})
}

func keepLogs(cluster *localcluster.Cluster, dir string) (all error) {
	for _, n := range cluster.Nodes() {
		text, err := os.ReadFile(n.Log)
		all = errors.Join(all, err, os.WriteFile(filepath.Join(dir, filepath.Base(n.Log)), text, 0o600))
	}
	return all
}
