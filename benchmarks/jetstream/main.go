// Command jetstream measures what a general broker spends on merely storing
// Reweave's reports, for comparison with `reweave sim run`.
//
// It starts three NATS JetStream servers with replicated, synced streams and
// mutual TLS. It plays them the same scenario, on the same schedule, over one
// connection for each station, with the same batches as the messages. Nothing is
// verified, repaired or read back. It prints one JSON object.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
)

type cli struct {
	Run   runCmd   `cmd:"" default:"withargs" help:"Run the benchmark."`
	Serve serveCmd `cmd:"" hidden:""`
}

type runCmd struct {
	Profile      frame.Profile `default:"lean" help:"plain, lean or strong."`
	Seed         uint64        `default:"1" help:"Seed of the traffic."`
	Rate         float64       `default:"30000" help:"Readings a second, each in about three reports."`
	Duration     time.Duration `default:"20s" help:"Length of the traffic."`
	Stations     int           `default:"1800" help:"Number of connections."`
	Linger       time.Duration `default:"10ms" help:"How long a station holds a report for others to join it."`
	CoresPerNode int           `default:"4" help:"Cores of each server; 0 for no limit."`
	Streams      int           `default:"3" help:"Number of streams, with their leaders spread evenly."`
	Direct       bool          `default:"true" negatable:"" help:"Connect each station to the leader of its stream, which saves the broker a hop."`
}

type result struct {
	Streams            int     `json:"streams"`
	Direct             bool    `json:"direct"`
	Reports            int64   `json:"reports"`
	Acked              int64   `json:"acked"`
	Messages           int64   `json:"messages"`
	Stored             uint64  `json:"stored"` // messages, as the streams count them
	AckP50Ms           float64 `json:"ack_p50_ms"`
	AckP99Ms           float64 `json:"ack_p99_ms"`
	ServerCPUSeconds   float64 `json:"server_cpu_s"`
	CPUMicrosPerReport float64 `json:"cpu_us_per_report"`
	NodeRSSMaxMB       float64 `json:"node_rss_max_mb"`
	PlayerLateP99Ms    float64 `json:"player_late_p99_ms"`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cmd := kong.Parse(&cli{}, kong.BindTo(ctx, (*context.Context)(nil)))
	cmd.FatalIfErrorf(cmd.Run())
}

func (c *runCmd) Run(ctx context.Context) error {
	if c.Streams < 1 {
		return errors.New("it takes at least one stream")
	}
	fleet := sim.Fleet{Seed: c.Seed, Format: frame.Default(), Profile: c.Profile}
	s, err := sim.NewScenario("normal", fleet.Layout().OnAirSize())
	if err != nil {
		return err
	}
	s.Seed, s.Rate, s.Duration, s.Stations = c.Seed, c.Rate, c.Duration, c.Stations
	traffic, err := play.FromScenario(fleet, s)
	if err != nil {
		return err
	}

	brokers := new(brokers)
	defer brokers.close()
	if err := brokers.start(ctx, c.CoresPerNode, c.Streams); err != nil {
		return err
	}
	stations := newStations(c.Linger)
	defer stations.close()
	for _, index := range traffic.Stations {
		stream := int(index) % c.Streams
		server := int(index) / c.Streams % servers
		if c.Direct {
			server = leaderOf(stream)
		}
		if err := stations.connect(brokers, index, server, stream); err != nil {
			return fmt.Errorf("connect station %d: %w", index, err)
		}
	}

	before, _ := brokers.usage()
	late := play.Schedule(ctx, traffic.Log, fleet, time.Now().Add(300*time.Millisecond), stations)
	stations.drain(ctx)
	after, peak := brokers.usage()
	r := stations.result()
	r.Streams, r.Direct, r.PlayerLateP99Ms = c.Streams, c.Direct, float64(late.ValueAtQuantile(99))/1000
	r.ServerCPUSeconds, r.NodeRSSMaxMB = (after - before).Seconds(), float64(peak)/1e6
	r.CPUMicrosPerReport = 1e6 * r.ServerCPUSeconds / float64(max(r.Acked, 1))
	r.Stored, err = brokers.stored(ctx)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
		return err
	}
	if r.Acked != r.Reports || r.Stored != uint64(r.Messages) {
		return errors.New("the broker did not keep up, so its CPU per report is not comparable")
	}
	return nil
}
