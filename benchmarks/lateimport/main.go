// Command lateimport lets stations flush hours of a fleet's frames into a cluster
// that has no meters, imports the fleet, and times the delivery. It checks that each
// frame became the right reading, once, and that each meter's came in order.
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/pki"
)

type cli struct {
	Binary       string        `arg:"" type:"existingfile" help:"The reweave program."`
	Profile      frame.Profile `default:"lean"`
	Seed         uint64        `default:"1"`
	Meters       uint32        `default:"1000000"`
	Frames       uint32        `default:"8" help:"Of each meter."`
	NoCounters   bool          `help:"Import the meters, which are a year old, with no counter."`
	Kill         bool          `help:"Kill a node as the import ends."`
	CoresPerNode int           `default:"4"`

	fleet sim.Fleet
}

type result struct {
	Frames        uint64  `json:"frames"`
	FlushSeconds  float64 `json:"flush_s"`
	ImportSeconds float64 `json:"import_s"`
	// DeliverSeconds runs from the import's start to the last reading.
	DeliverSeconds float64 `json:"deliver_s"`
	// The largest node's memory, with all frames kept, and with all delivered.
	KeptMB      uint64 `json:"resident_kept_mb"`
	DeliveredMB uint64 `json:"resident_delivered_mb"`
}

const (
	limit    = 15 * time.Minute
	stations = 64
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c cli
	kong.Parse(&c).FatalIfErrorf(c.run(ctx))
}

func (c *cli) run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	c.fleet = sim.Fleet{Seed: c.Seed, Format: frame.Default(), Profile: c.Profile}
	dir, err := os.MkdirTemp("", "reweave-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := localcluster.Start(ctx, localcluster.Config{Dir: dir, Binary: c.Binary, CoresPerNode: c.CoresPerNode})
	if err != nil {
		return err
	}
	defer cluster.Close()
	admin, err := client.New(cluster.Admin, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()

	r, began := result{Frames: uint64(c.Meters) * uint64(c.Frames)}, time.Now()
	flushes, flushing := errgroup.WithContext(ctx)
	for station := range uint32(stations) {
		flushes.Go(func() error { return c.flush(flushing, cluster, station) })
	}
	if err := flushes.Wait(); err != nil {
		return err
	}
	r.FlushSeconds, r.KeptMB, began = time.Since(began).Seconds(), residentMB(ctx, admin), time.Now()

	steps, running := errgroup.WithContext(ctx)
	steps.Go(func() error { return c.check(running, admin, r.Frames) })
	steps.Go(func() error {
		_, err := admin.LoadMeters(running, c.meters, func(int) {})
		r.ImportSeconds = time.Since(began).Seconds()
		if c.Kill {
			cluster.Node(1).Kill()
		}
		return err
	})
	err = steps.Wait()
	r.DeliverSeconds, r.DeliveredMB = time.Since(began).Seconds(), residentMB(ctx, admin)
	return cmp.Or(err, json.NewEncoder(os.Stdout).Encode(r))
}

// firstCounter is that of a meter's oldest frame.
func firstCounter(meter uint32) uint32 { return 30_000 + meter*7919%10_000 }

// flush offers one station's share of the meters' frames, newest first.
func (c *cli) flush(ctx context.Context, cluster *localcluster.Cluster, number uint32) error {
	credential, err := cluster.Issue(pki.StationIdentity(1 + uint64(number)))
	if err != nil {
		return err
	}
	station, err := client.NewStation(credential, client.StationOptions{})
	if err != nil {
		return err
	}
	defer station.Close()
	report := &api.Report{FrequencyHz: 868_100_000, DataRate: 9}
	if c.Profile == frame.Plain {
		report.Crc = api.RadioCRC_RADIO_CRC_GOOD
	}
	for back := range c.Frames {
		for meter := number; meter < c.Meters && ctx.Err() == nil; meter += stations {
			report.Id++
			report.Frame = c.fleet.AppendFrame(report.Frame[:0], &sim.Transmission{Meter: meter, FCnt: firstCounter(meter) + c.Frames - 1 - back})
			for errors.Is(station.Offer(report, time.Now().Add(-time.Hour)), client.ErrFull) && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	return station.Flush(ctx)
}

func (c *cli) meters(yield func(*api.Meter) bool) {
	for meter := range c.Meters {
		s := c.fleet.Session(meter)
		m := &api.Meter{
			DevEui: uint64(c.fleet.EUI(meter)), DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:],
			Profile: api.Profile_PROFILE_PLAIN + api.Profile(s.Profile), Fport: uint32(s.Usual.Port), Confirmed: s.Usual.Confirmed, Adr: s.Usual.ADR,
			CounterUnknown: c.NoCounters,
		}
		if !c.NoCounters {
			last, _ := c.fleet.LastCounter(meter, firstCounter(meter))
			m.NextFcnt = last + 1
		}
		if !yield(m) {
			return
		}
	}
}

// check returns once it has seen every reading.
func (c *cli) check(ctx context.Context, admin *client.Client, want uint64) error {
	var seen atomic.Uint64
	counts, done := make([]uint32, c.Meters), errors.New("all are delivered") // a meter is in one shard
	err := admin.ReadReadings(ctx, client.ReadOptions{Concurrent: true}, func(b *api.ReadingBatch) error {
		for _, r := range b.Readings {
			meter, ok := c.fleet.Meter(frame.EUI64(r.DevEui))
			if !ok || meter >= c.Meters || r.Fcnt != firstCounter(meter)+counts[meter] || !bytes.Equal(r.Payload, c.fleet.AppendReading(nil, meter, r.Fcnt)) {
				return fmt.Errorf("meter %016x counter %d is wrong, repeated or out of order", r.DevEui, r.Fcnt)
			}
			counts[meter]++
		}
		if seen.Add(uint64(len(b.Readings))) == want {
			return done
		}
		return nil
	})
	if errors.Is(err, done) {
		return nil
	}
	return fmt.Errorf("after %d readings of %d: %w", seen.Load(), want, err)
}

func residentMB(ctx context.Context, admin *client.Client) (most uint64) {
	status, _ := admin.GetStatus(ctx, &api.StatusRequest{}) // a figure of 0 shows a failure
	for _, node := range status.GetNodes() {
		most = max(most, node.ResidentBytes/1e6)
	}
	return most
}
