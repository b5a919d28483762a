// Package demo plays a small fleet through a storm and the death of a node, and
// tells the story in plain words.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/ops/dashboard"
)

// Options are the choices that a viewer has.
type Options struct {
	Duration time.Duration
	Profile  frame.Profile
	Rate     float64
	Seed     uint64
	Stay     bool
}

// Demo is a show that is ready to run.
type Demo struct {
	options  Options
	out      io.Writer
	fleet    sim.Fleet
	scenario sim.Scenario
	traffic  play.Traffic
}

// New checks the options. The story goes to out.
func New(options Options, out io.Writer) (*Demo, error) {
	fleet := sim.Fleet{Seed: options.Seed, Format: frame.Default(), Profile: options.Profile, Version: frame.Version}
	s, err := sim.NewScenario("regional-storm", fleet.Layout().OnAirSize())
	if err != nil {
		return nil, err
	}
	// Small enough for three nodes and the fleet to share two cores.
	s.Meters, s.Stations, s.StormStations = 100_000, 600, 1.0/3
	s.Seed, s.Rate, s.Duration, s.StormFrom = options.Seed, options.Rate, options.Duration, options.Duration/5
	s.Population = sim.Population{Sources: []sim.Source{sim.Water()}, Earlier: sim.DefaultEarlier, Missed: sim.DefaultMissed}
	traffic, err := play.FromScenario(fleet, s)
	return &Demo{options: options, out: out, fleet: fleet, scenario: s, traffic: traffic}, err
}

func (d *Demo) say(format string, args ...any) { fmt.Fprintf(d.out, format+"\n", args...) }

// Run shows the demo on a new cluster. It returns an error if a promise was broken.
func (d *Demo) Run(ctx context.Context, cluster *localcluster.Cluster) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	admin, err := client.New(cluster.Admin, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	viewer, err := dashboard.Listen("127.0.0.1:0", admin)
	if err != nil {
		return err
	}
	go func() {
		if err := viewer.Serve(ctx); err != nil && ctx.Err() == nil {
			d.say("The dashboard has stopped: %v", err)
		}
	}()
	d.say("Watch it at %s", viewer.Link())

	killAt := d.options.Duration / 2
	result, err := play.Run(ctx, play.Config{
		Traffic: d.traffic, Local: cluster, KillAt: &killAt, During: d.announce,
		Interval: 2 * time.Second, OnPoint: d.progress, Logf: d.say,
	})
	if ctx.Err() != nil {
		return errors.New("interrupted before the end, so nothing was checked")
	} else if err != nil {
		return err
	}
	if err := d.showExample(ctx, admin); err != nil {
		return err
	}
	d.summarise(result)
	if err := result.Err(); err != nil || !d.options.Stay {
		return err
	}
	d.say("\nNode %d is starting again, and storms come and go until Ctrl-C. Watch at %s", result.KilledNode, viewer.Link())
	if err := d.stay(ctx, cluster, cluster.Node(result.KilledNode)); ctx.Err() == nil {
		return err
	}
	return nil
}

func (d *Demo) announce(ctx context.Context, start time.Time, _ sim.Fleet) error {
	s := d.scenario
	d.say("The water meters send %s readings a second for %v. %.0f%% of the copies that stations hear are damaged.", grouped(int64(s.Rate)), s.Duration, 100*s.Damaged)
	select {
	case <-time.After(time.Until(start.Add(s.StormFrom))):
		d.say("A storm breaks over a third of the stations, and damages most of what they hear.")
	case <-ctx.Done():
	}
	return nil
}

func (d *Demo) progress(p play.Point) {
	if p.OfferedPerS+p.DeliveredPerS > 0 {
		d.say("  %3.0f s  %7s reports/s in, %6s readings/s out, %5s of them rebuilt",
			p.Seconds, grouped(int64(p.AckedPerS)), grouped(int64(p.DeliveredPerS)), grouped(int64(p.RebuiltPerS)))
	}
}

// stay plays round after round, each audited by itself, so memory stays level.
func (d *Demo) stay(ctx context.Context, cluster *localcluster.Cluster, dead *localcluster.Node) error {
	if err := dead.Start(); err != nil {
		return err
	}
	s := d.scenario
	s.Duration, s.StormFrom = 3*time.Minute, 20*time.Second
	for {
		traffic, err := play.FromScenario(d.fleet, s)
		if err != nil {
			return err
		}
		result, err := play.Run(ctx, play.Config{Traffic: traffic, Local: cluster})
		if err := cmp.Or(err, result.Err()); err != nil {
			return err
		}
		d.say("Another %s readings, %s of them recovered, and every promise kept.", grouped(result.Delivered), grouped(result.Recovered))
	}
}
