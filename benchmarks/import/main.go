// Command import loads a new fleet into a new cluster, and prints what that cost the nodes: time, CPU, bytes written and memory.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/sim"
)

type cli struct {
	Binary       string        `arg:"" type:"existingfile" help:"The reweave program."`
	Seed         uint64        `default:"1"`
	Meters       uint32        `default:"1000000"`
	IDs          bool          `name:"ids" help:"Give each meter an external id."`
	Over         time.Duration `help:"Spread the import over this long."`
	Again        bool          `help:"Measure a second import of the same meters."`
	Kill         bool          `help:"Kill a node half way."`
	Settle       time.Duration `default:"10s" help:"How long to go on counting the bytes written after the import."`
	CoresPerNode int           `default:"4"`
	Shards       int
	ServeFlags   string `help:"More flags for each node."`
	Operate      bool   `help:"Import a file with the program's own command, and then time export, backup, restore and a rebuild."`
	Dir          string `help:"Keep the cluster here. By default it is temporary."`
}

type result struct {
	Meters  uint32  `json:"meters"`
	Seconds float64 `json:"import_s"`
	// These are of all nodes together, for each meter.
	CPU     float64 `json:"cpu_us_per_meter"`
	Written float64 `json:"written_bytes_per_meter"` // to the whole disk, so nothing else may use it
	// PeakMB is the largest node's.
	PeakMB uint64 `json:"node_rss_max_mb"`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c cli
	kong.Parse(&c).FatalIfErrorf(c.run(ctx))
}

func (c *cli) run(ctx context.Context) (err error) {
	if c.Dir == "" {
		if c.Dir, err = os.MkdirTemp("", "reweave-"); err != nil {
			return err
		}
		defer os.RemoveAll(c.Dir)
	}
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Dir: c.Dir, Binary: c.Binary, CoresPerNode: c.CoresPerNode, Shards: c.Shards, ServeFlags: func(uint32) []string { return strings.Fields(c.ServeFlags) },
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.StandAside(); err != nil {
		return err
	}
	admin, err := client.New(cluster.Admin, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	if c.Operate {
		return c.operate(ctx, cluster)
	}
	if c.Again {
		if _, err := admin.LoadMeters(ctx, c.meters, nil); err != nil {
			return err
		}
	}

	before, began := usageOf(cluster), time.Now()
	fmt.Fprintln(os.Stderr, "Started 3 nodes, as the processes", cluster.Node(1).PID(), cluster.Node(2).PID(), cluster.Node(3).PID())
	done, err := admin.LoadMeters(ctx, c.meters, func(stored int) {
		if c.Kill && stored > int(c.Meters/2) {
			cluster.Node(1).Kill()
		}
	})
	if err != nil {
		return err
	}
	took, after := time.Since(began), usageOf(cluster)
	fmt.Fprintf(os.Stderr, "Registered %d meters in %v\n", c.Meters, took.Round(time.Millisecond)) // experiments/timetable reads both lines
	time.Sleep(c.Settle)
	settled := usageOf(cluster)
	if err := c.audit(ctx, admin, done); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result{
		Meters: c.Meters, Seconds: took.Seconds(), PeakMB: settled.peak / 1e6,
		CPU: float64((after.cpu - before.cpu).Microseconds()) / float64(c.Meters), Written: (settled.written - before.written) / float64(c.Meters),
	})
}

func (c *cli) fleet() sim.Fleet {
	return sim.Fleet{Seed: c.Seed, Format: frame.Default(), Profile: frame.Full}
}

func (c *cli) meters(yield func(*api.Meter) bool) {
	var row api.Meter
	fleet, began := c.fleet(), time.Now()
	for meter := range c.Meters {
		if c.Over > 0 && meter%1000 == 0 {
			time.Sleep(time.Until(began.Add(time.Duration(float64(c.Over) * float64(meter) / float64(c.Meters)))))
		}
		if fleet.Register(&row, meter, sim.Sender{Type: "water"}, sim.FirstCounter(c.Seed, meter)); c.IDs {
			row.ExternalId = new(idOf(meter))
		}
		if !yield(&row) {
			return
		}
	}
}

// idOf puts the ids in another order than the EUIs.
func idOf(meter uint32) string { return fmt.Sprintf("W-%010d", uint64(meter)*7919%1_000_000_007) }

// audit checks the counts, and looks up a sample of the meters.
func (c *cli) audit(ctx context.Context, admin *client.Client, done *api.PutMetersResponse) error {
	// A leader that dies may have listed meters which the repeat then finds known.
	if done.Added+done.PerhapsNew+done.Known != c.Meters || c.Again && done.Added > 0 || !c.Again && !c.Kill && done.Known > 0 {
		return fmt.Errorf("of %d meters, the import says: %v", c.Meters, done)
	}
	fleet := c.fleet()
	for meter := uint32(0); meter < c.Meters; meter += c.Meters/200 + 1 {
		info, err := admin.GetMeter(ctx, uint64(fleet.EUI(meter)))
		if err != nil {
			return err
		}
		if len(info.Sessions) != 1 || info.Sessions[0].State != api.SessionState_SESSION_STATE_CURRENT || info.Sessions[0].DevAddr != uint32(fleet.Session(meter).Addr) || c.IDs && info.ExternalId != idOf(meter) {
			return fmt.Errorf("meter %d is stored as %v", meter, info)
		}
	}
	return nil
}

type usage struct {
	cpu     time.Duration
	written float64
	peak    uint64
}

func usageOf(cluster *localcluster.Cluster) (total usage) {
	for _, node := range cluster.Nodes() {
		used := node.Usage()
		total.cpu, total.peak = total.cpu+used.CPU, max(total.peak, used.PeakResident)
	}
	total.written = bytesWritten(string(cluster.Dir))
	return total
}

// bytesWritten reads the counter of a directory's disk, or returns 0. The one in /proc/PID/io is of no use:
// at each small write to the log it counts a whole folio of the page cache, which may be a megabyte.
func bytesWritten(dir string) float64 {
	const sectorsField, sectorBytes = 6, 512
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return 0
	}
	text, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(uint64(stat.Dev)), unix.Minor(uint64(stat.Dev)))) //nolint:unconvert // not on every system
	if err != nil {
		return 0
	}
	sectors, _ := strconv.ParseFloat(strings.Fields(string(text))[sectorsField], 64)
	return sectors * sectorBytes
}
