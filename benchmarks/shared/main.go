// Command shared has many mock gateways send to one real shared agent, in front of a real cluster and a mock network server.
// It checks that every frame and downlink keeps its gateway, and prints what the agent took.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

type cli struct {
	Binary   string        `arg:"" type:"existingfile" help:"The reweave program for the nodes and the agent."`
	Profile  frame.Profile `default:"plain" help:"The network server gets only plain frames."`
	Seed     uint64        `default:"1"`
	Meters   uint32        `default:"200000"`
	Gateways int           `default:"500"`
	Rate     int           `default:"15000" help:"Frames a second at all gateways. Each comes in a datagram of its own."`
	Duration time.Duration `default:"30s"`
	Outage   time.Duration `help:"Freeze every node for so long, a third of the way through."`
	Cores    int           `default:"2" help:"The agent's own."`
	Dir      string        `help:"Keep the files in this new directory."`
}

type result struct {
	Frames int     `json:"frames"`
	Rate   float64 `json:"frames_per_s"`
	// Each of these should be 0.
	Unreported  int   `json:"unreported"`
	Unrelayed   int64 `json:"unrelayed"`
	Undelivered int64 `json:"downlinks_missed"`
	Astray      int64 `json:"astray"`

	Downlinks  int64   `json:"downlinks"`
	RelayP50   float64 `json:"relay_p50_ms"`
	RelayP99   float64 `json:"relay_p99_ms"`
	RelayMax   float64 `json:"relay_max_ms"`
	IdleCores  float64 `json:"idle_cores"`
	Cores      float64 `json:"cores"`
	PeakMB     uint64  `json:"peak_mb"`
	ConnectSec float64 `json:"connect_s"`
	DrainSec   float64 `json:"drain_s"`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c cli
	kong.Parse(&c).FatalIfErrorf(c.run(ctx))
}

func (c *cli) run(ctx context.Context) error {
	scratch, badDir := os.MkdirTemp("", "reweave-")
	defer os.RemoveAll(scratch)
	cpus, badCPUs := localcluster.CPUsFor(0, c.Cores)
	_, badAside := localcluster.KeepOff(cpus) // as the nodes then do
	if err := cmp.Or(badDir, badCPUs, badAside); err != nil {
		return err
	}
	dir := cmp.Or(c.Dir, scratch)
	cluster, err := localcluster.Start(ctx, localcluster.Config{Dir: dir, Binary: c.Binary})
	if err != nil {
		return err
	}
	defer cluster.Close()
	admin, err := client.New(cluster.Admin, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	fleet := sim.Fleet{Seed: c.Seed, Format: frame.Default(), Profile: c.Profile}
	if _, err := admin.LoadMeters(ctx, func(yield func(*api.Meter) bool) {
		for meter := uint32(0); meter < c.Meters && yield(fleet.Register(new(api.Meter), meter, sim.Sender{ReadingBytes: frame.DefaultReadingLen}, 0)); {
			meter++
		}
	}, func(int) {}); err != nil {
		return err
	}
	radios, err := openRadios(c.Gateways, c.Rate*int(c.Duration.Seconds()))
	if err != nil {
		return err
	}
	agent := &localcluster.Process{CPUs: cpus, Log: filepath.Join(dir, "agent.log"), Argv: []string{
		c.Binary, "shared-agent", "--credential", filepath.Join(dir, "agent.pem"), "--gateways", filepath.Join(dir, "gateways.csv"),
		"--spool", filepath.Join(dir, "spool"), "--listen", radios.agent.String(), "--network-server", radios.server.LocalAddr().String(),
	}}
	issuer := provision.Issuer{Authority: cluster.Authority, Servers: cluster.Servers(), ValidFor: pki.DefaultValidity}
	if err := cmp.Or(os.WriteFile(filepath.Join(dir, "gateways.csv"), radios.list(), 0o600),
		issuer.IssueFor(pki.Identity{Role: pki.Agent, Name: "all"}, radios.euis(), filepath.Join(dir, "agent.pem")), agent.Start()); err != nil {
		return err
	}
	defer agent.Kill()

	r := result{Frames: len(radios.frames)}
	if r.ConnectSec, err = await(ctx, func() bool { return connections(ctx, admin) >= c.Gateways }); err != nil {
		return fmt.Errorf("connecting: %w\n%s", err, agent.LogTail())
	}
	go radios.keepAlive(ctx)
	r.IdleCores = coresOf(agent, func() { loop.Sleep(ctx, loop.System, 5*time.Second) })
	go c.freeze(ctx, cluster)
	began := time.Now()
	r.Cores = coresOf(agent, func() { radios.play(ctx, fleet, c.Meters, c.Rate) })
	r.Rate = float64(r.Frames) / time.Since(began).Seconds()
	r.DrainSec, r.Unreported = drain(ctx, admin, radios)
	r.PeakMB = agent.Usage().PeakResident >> 20
	radios.sumUp(&r, c.Profile == frame.Plain)
	if err := json.NewEncoder(os.Stdout).Encode(r); err != nil || int64(r.Unreported)+r.Unrelayed+r.Undelivered+r.Astray == 0 {
		return err
	}
	return errors.New("frames or downlinks were lost, or went astray\n" + agent.LogTail())
}

func (c *cli) freeze(ctx context.Context, cluster *localcluster.Cluster) {
	if c.Outage == 0 || !loop.Sleep(ctx, loop.System, c.Duration/3) {
		return
	}
	for _, n := range cluster.Nodes() {
		_ = n.Pause() // a node that has died shows in the result
		time.AfterFunc(c.Outage, func() { _ = n.Resume() })
	}
}

func coresOf(p *localcluster.Process, during func()) float64 {
	before, began := p.Usage().CPU, time.Now()
	during()
	return (p.Usage().CPU - before).Seconds() / time.Since(began).Seconds()
}

func await(ctx context.Context, done func() bool) (seconds float64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	began := time.Now()
	for ctx.Err() == nil && !done() {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began).Seconds(), ctx.Err()
}

func connections(ctx context.Context, admin *client.Client) (all int) {
	status, _ := admin.GetStatus(ctx, &api.StatusRequest{}) // it is asked again
	for _, n := range status.GetNodes() {
		all += int(n.StationConnections)
	}
	return all
}

// drain reads the verdicts until each frame has one, or none has come for a while.
func drain(ctx context.Context, admin *client.Client, radios *radios) (seconds float64, missing int) {
	const patience = 20 * time.Second
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, last, quiet := time.Now(), time.Now(), time.AfterFunc(patience, cancel)
	missing = len(radios.frames)
	_ = admin.ReadVerdicts(ctx, client.ReadOptions{}, func(batch *api.VerdictBatch) error { // it ends with ctx
		for _, v := range batch.Verdicts {
			if radios.arrived(v.Report.Tmst, v.Station, func(f *heard) *atomic.Bool { return &f.reported }) {
				missing, last = missing-1, time.Now()
				quiet.Reset(patience)
			}
		}
		if missing == 0 {
			cancel()
		}
		return nil
	})
	return last.Sub(began).Seconds(), missing
}
