// Command answers closes the loop between meters and their network server: a confirmed meter sends again unless
// an answer reaches a gateway in time. The nodes, the forwarder and every station's agent are real.
// It prints the result of `reweave sim run --json`, with its own figures added.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

type cli struct {
	Binary       string        `arg:"" type:"existingfile" help:"The reweave program for the nodes and forwarders."`
	Profile      frame.Profile `default:"full"`
	Payloads     string        `default:"water"`
	Scenario     string        `default:"normal"`
	Seed         uint64        `default:"1"`
	Meters       int           `default:"100000"`
	Stations     int           `default:"20"`
	Rate         float64       `default:"50" help:"New readings a second. A quarter of them are confirmed."`
	Duration     time.Duration `default:"30s"`
	CoresPerNode int           `default:"4"`
	ServeFlags   string        `help:"More flags for the nodes."`

	RoundTrip       time.Duration  `default:"250ms" help:"Of each gateway's backhaul."`
	Shares          int            `default:"1" help:"So many forwarders divide the shards. With 0, the server gets only what it would without Reweave."`
	KillAt          *time.Duration `help:"Kill a node at this time."`
	KillForwarderAt *time.Duration `help:"Give the first forwarder a standby, and kill it at this time."`

	Spools string `default:"/dev/shm" help:"Where the spools lie. They should not share a disk with the nodes."`
	Dir    string `help:"Keep the cluster's files in this new directory."`
}

func main() {
	if len(os.Args) == 2 && os.Args[1] == asServer {
		if err := serve(os.Stdin, os.Stdout); err != nil {
			log.Fatal(err)
		}
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	debug.SetGCPercent(400) // thousands of agents share this heap, and each collection holds them all up
	var c cli
	parsed := kong.Parse(&c)
	r, err := c.run(ctx)
	parsed.FatalIfErrorf(err)
	parsed.FatalIfErrorf(cmp.Or(json.NewEncoder(os.Stdout).Encode(r), r.Err()))
}

func (c *cli) scenario() (sim.Fleet, sim.Scenario, error) {
	fleet := sim.Fleet{Seed: c.Seed, Format: frame.Default(), Profile: c.Profile}
	source, badSource := sim.OpenSource(c.Payloads, frame.DefaultReadingLen)
	s, badScenario := sim.NewScenario(c.Scenario, fleet.Layout().OnAirSize())
	s.Seed, s.Profile, s.Meters, s.Stations, s.Rate, s.Duration = c.Seed, c.Profile, c.Meters, c.Stations, c.Rate, c.Duration
	s.Population = sim.Population{Sources: []sim.Source{source}, Earlier: sim.DefaultEarlier, Missed: sim.DefaultMissed}
	s.Retransmit = 0 // the meters decide that here
	return fleet, s, cmp.Or(badSource, badScenario)
}

func (c *cli) run(ctx context.Context) (*result, error) {
	fleet, scenario, err := c.scenario()
	if err != nil {
		return nil, err
	}
	traffic, badTraffic := play.FromScenario(fleet, scenario)
	radio, badRadio := sim.NewGenerator(scenario)
	if err := cmp.Or(badTraffic, badRadio); err != nil {
		return nil, err
	}
	dir, badDir := os.MkdirTemp("", "reweave-")
	defer os.RemoveAll(dir)
	spools, badSpools := os.MkdirTemp(c.Spools, "reweave-spools-")
	defer os.RemoveAll(spools)
	if err := cmp.Or(badDir, badSpools); err != nil {
		return nil, err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Dir: cmp.Or(c.Dir, dir), Binary: c.Binary, CoresPerNode: c.CoresPerNode, ReadingBytes: traffic.ReadingBytes(),
		ServeFlags: func(uint32) []string { return strings.Fields(c.ServeFlags) },
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	admin, err := client.New(cluster.Admin, client.Options{})
	if err != nil {
		return nil, err
	}
	defer admin.Close()

	meters := &meters{radio: radio, oneWay: c.RoundTrip / 2}
	server, err := startRemoteServer()
	if err != nil {
		return nil, err
	}
	defer server.close()
	gateways := &gateways{meters: meters, auditor: audit.New(audit.Config{})}
	defer gateways.close()
	var forwarders forwarders
	defer forwarders.close()

	var accountsBefore *api.Tally
	var feedsBefore feedEnds
	traffic.Log = meters.withRetries(traffic.Log, c.Stations)
	played, err := play.Run(ctx, play.Config{
		Traffic: traffic, Local: cluster, Auditor: gateways.auditor, Sink: gateways, KillAt: c.KillAt,
		Before: func(ctx context.Context, registered *sim.Fleet) error {
			meters.fleet = *registered // its keys and headers do not follow the run's seed
			if err := gateways.start(ctx, cluster, sim.Sites(c.Seed, c.Stations), spools, server.address); err != nil {
				return err
			}
			if err := skipEarlier(ctx, admin); err != nil {
				return err
			}
			if accountsBefore, err = tally(ctx, admin); err != nil {
				return err
			}
			if feedsBefore, err = findFeedEnds(ctx, admin); err != nil {
				return err
			}
			return forwarders.start(ctx, c, cluster, server.address)
		},
		During: func(ctx context.Context, start time.Time, _ sim.Fleet) error {
			meters.start.Store(&start)
			if c.KillForwarderAt != nil && c.Shares > 0 && loop.Sleep(ctx, loop.System, *c.KillForwarderAt) {
				forwarders[0].Kill()
			}
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	if err := server.finish(meters.arrived); err != nil {
		return nil, err
	}
	topology, err := admin.Topology(ctx)
	if err != nil {
		return nil, err
	}
	shards := shardmap.Of(topology)
	if err := meters.trace(ctx, admin, shards, feedsBefore); err != nil {
		return nil, err
	}
	r := &result{Result: played, Answers: sumUp(meters, shards, c.Duration)}
	r.Answers.Downlinks, r.Answers.True.LateAnswers = gateways.downlinks.Load(), gateways.late.Load()
	if r.Answers.Reported, err = reported(ctx, admin, accountsBefore); err != nil {
		return nil, err
	}
	r.Answers.ForwarderCores = forwarders.cpu().Seconds() / c.Duration.Seconds()
	return r, nil
}
