// Command outage measures a bad day. With --outage all stations return at once with a backlog in their spools, with --gap
// they have kept nothing, and with --rejoin every meter has keys that the cluster has yet to be given.
// It prints the result of `reweave sim run --json`, with its own figures added.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

type cli struct {
	Binary       string        `arg:"" type:"existingfile" help:"The reweave program for the nodes."`
	Profile      frame.Profile `default:"lean"`
	Payloads     string        `default:"water"`
	Scenario     string        `default:"normal"`
	Seed         uint64        `default:"1"`
	Meters       int           `default:"100000"`
	Stations     int           `default:"200"`
	UplinkKbit   int           `help:"Limit what each station sends to so many kbit/s."`
	Unpaced      bool          `help:"The stations ask for no turns, and send 500 spooled reports a second."`
	CoresPerNode int           `default:"4"`
	ServeFlags   string        `help:"More flags for the nodes."`

	Gap     time.Duration `help:"For so long, before any outage, no station has kept anything."`
	Ragged  bool          `help:"Meters also send further uplinks in that gap, 3% on average, so their counters run on by different amounts."`
	Outage  time.Duration `help:"For so long the stations have spooled."`
	Rejoin  time.Duration `help:"Every meter has rejoined before that, and importing the new keys takes so long."`
	Kill    bool          `help:"Kill a node once a third of the backlog has been acknowledged."`
	Speedup float64       `default:"1" help:"Live traffic is played so many times faster than a reading in 15 minutes."`
	Live    time.Duration `default:"10s" help:"Live traffic goes on until the backlog has cleared, and at least so long."`
	Passes  time.Duration `default:"5m" help:"Wait at most so long for second passes afterwards."`

	SpoolMB  float64 `default:"1125" help:"The cluster's part of a spool, if the stations heard 50 reports a second on average. It is scaled to what they do hear. The default is for 1.5 GB beyond the reserve."`
	MemoryGB int64   `help:"Collect no garbage until this program has so much memory. Its pauses are part of every wait."`
	Spools   string  `default:"/dev/shm" help:"Where the spools lie. They should not share a disk with the nodes."`
	Dir      string  `help:"Keep the cluster's files in this new directory."`
	Progress bool    `help:"Print each step, and the timeline, on standard error."`
}

const (
	// interval is the time between a meter's readings.
	interval = 15 * time.Minute
	// metersPerStation make 50 reports a second.
	metersPerStation = 15_000
	// limit ends a run whose backlog never clears.
	limit = time.Hour
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c cli
	command := kong.Parse(&c)
	// Thousands of agents share this heap, and each collection holds them all up.
	if debug.SetGCPercent(400); c.MemoryGB > 0 {
		debug.SetGCPercent(-1)
		debug.SetMemoryLimit(c.MemoryGB * 1e9)
	}
	command.FatalIfErrorf(c.run(ctx))
}

func (c *cli) logf(format string, args ...any) {
	if c.Progress {
		fmt.Fprintf(os.Stderr, time.Now().Format("15:04:05 ")+format+"\n", args...)
	}
}

// traffic runs from the outage's start, at the meters' true pace.
func (c *cli) traffic() (play.Traffic, sim.Population, error) {
	fleet := sim.Fleet{Seed: c.Seed, Format: frame.Default(), Profile: c.Profile}
	source, err := sim.OpenSource(c.Payloads, frame.DefaultReadingLen)
	s, badScenario := sim.NewScenario(c.Scenario, fleet.Layout().OnAirSize())
	if err := cmp.Or(err, badScenario); err != nil {
		return play.Traffic{}, sim.Population{}, err
	}
	s.Seed, s.Profile, s.Meters, s.Stations = c.Seed, c.Profile, c.Meters, c.Stations
	s.Rate, s.Duration = float64(c.Meters)/interval.Seconds(), c.Outage+time.Duration(c.Speedup*float64(limit))
	s.Population = sim.Population{Sources: []sim.Source{source}, Earlier: sim.DefaultEarlier, Missed: sim.DefaultMissed}
	if !c.Ragged {
		s.Population.Gap = uint32(c.Gap / interval)
	}
	t, err := play.FromScenario(fleet, s)
	t.Unheard = uint32(c.Gap/interval) - s.Population.Gap
	t.EarlierAge = func(following int) time.Duration {
		return c.Gap + c.Outage + interval/2 + time.Duration(following)*interval
	}
	return t, s.Population, err
}

func (c *cli) run(ctx context.Context) error {
	traffic, population, err := c.traffic()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "reweave-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if c.Spools, err = os.MkdirTemp(c.Spools, "reweave-spools-"); err != nil {
		return err
	}
	defer os.RemoveAll(c.Spools)
	d := &day{cli: c, population: population, gateways: gateways{auditor: audit.New(audit.Config{}), kbit: c.UplinkKbit, unpaced: c.Unpaced}}
	d.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Dir: cmp.Or(c.Dir, dir), Binary: c.Binary, CoresPerNode: c.CoresPerNode, ReadingBytes: traffic.ReadingBytes(),
		ServeFlags: func(uint32) []string { return strings.Fields(c.ServeFlags) },
	})
	if err != nil {
		return err
	}
	defer d.cluster.Close()
	if d.admin, err = client.New(d.cluster.Admin, client.Options{}); err != nil {
		return err
	}
	defer d.admin.Close()
	defer d.close()
	defer d.follow(traffic.Log)()
	traffic.Log = d.live

	played, err := play.Run(ctx, play.Config{
		Traffic: traffic, Local: d.cluster, Auditor: d.auditor, Sink: d, Before: d.fillSpools, During: d.comeBack, Passes: c.Passes,
		Interval: 5 * time.Second, Logf: c.logf, OnPoint: func(p play.Point) { c.logf("%v  draining %d", p, d.draining()) },
	})
	if err != nil {
		return err
	}
	return cmp.Or(json.NewEncoder(os.Stdout).Encode(d.result(played)), played.Err())
}
