// Command disaster takes a scheduled backup under load, later destroys every node's disk, and restores the
// cluster as an operator would, while the meters go on. It prints the times, and what became of the readings, as JSON.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/play"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/ops/provision"
)

type cli struct {
	Binary       string        `arg:"" type:"existingfile" help:"The reweave program."`
	Profile      frame.Profile `default:"full"`
	Seed         uint64        `default:"1"`
	Meters       int           `default:"27000000"`
	Rate         float64       `default:"30000" help:"Readings a second."`
	Stations     int           `default:"1800"`
	CoresPerNode int           `default:"4"`
	Scenario     string        `default:"normal"`
	Payloads     string        `default:"water"`
	Calm         time.Duration `default:"30s" help:"How long to measure before the backup."`
	Age          time.Duration `default:"15m" help:"How old the backup is when the disks are lost."`
	Place        string        `help:"An empty directory or bucket for the backups. By default they lie beside the nodes."`
	Postgres     string        `placeholder:"URL" help:"An empty database. A forwarder then fills it, the restore reads it, and its rows are checked."`
	Spools       string        `default:"/dev/shm" help:"Where the spools lie. They should not share a disk with the nodes."`
	ServeFlags   []string      `sep:" " help:"More flags for the nodes."`
}

type result struct {
	Meters   int   `json:"meters"`
	Readings int64 `json:"readings"`

	BackupSeconds float64 `json:"backup_s"`
	BackupMB      float64 `json:"backup_mb"`
	// BackupCPUSeconds is what all nodes used meanwhile, beyond their rate before it.
	BackupCPUSeconds    float64 `json:"backup_node_cpu_s"`
	SchedulerCPUSeconds float64 `json:"scheduler_cpu_s"`
	SchedulerMB         float64 `json:"scheduler_mb"`
	// These have the median, the 99th percentile and the longest wait for an acknowledgement.
	CalmAckMs       [3]int64 `json:"calm_ack_ms"`
	BackupAckMs     [3]int64 `json:"backup_ack_ms"`
	CatchingUpAckMs [3]int64 `json:"catching_up_ack_ms"`
	CalmRecovered   float64  `json:"calm_recovered"`
	BackupRecovered float64  `json:"backup_recovered"`

	RestoreSeconds float64 `json:"restore_s"`
	RestoreMB      float64 `json:"restore_mb"`
	StartSeconds   float64 `json:"start_s"`
	ImportSeconds  float64 `json:"import_s"`
	// These count from the loss: until the cluster is open, and until no station has a backlog.
	ServiceSeconds  float64 `json:"service_s"`
	CaughtUpSeconds float64 `json:"caught_up_s"`

	// SinceBackup counts the readings from between the backup's end and the loss. The two shares are of those with no clean copy.
	SinceBackup    int64   `json:"since_backup"`
	RecoveredFirst float64 `json:"recovered_first"`
	RecoveredAgain float64 `json:"recovered_again"`
	// Lost counts those with an acknowledged clean copy that neither cluster gave, or that came after the backup and the restored one did not.
	Lost       int64 `json:"lost"`
	Wrong      int64 `json:"wrong"`
	Duplicates int64 `json:"duplicates"`
	// TableLacks counts the readings that a cluster gave, and TableRepeats the rows that it has twice.
	TableLacks   *int64 `json:"table_lacks,omitempty"`
	TableRepeats *int64 `json:"table_repeats,omitempty"`
}

// limit ends a run in which the stations never catch up.
const limit = time.Hour

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c cli
	kong.Parse(&c).FatalIfErrorf(c.run(ctx))
}

// drill is one run.
type drill struct {
	cli
	result
	dir     string
	cluster *localcluster.Cluster
	ledger  *ledger
	// files is the lost cluster's directory, and then the restored one's.
	files   provision.Dir
	running []*localcluster.Process
}

func (c *cli) run(ctx context.Context) (err error) {
	d := &drill{cli: *c, result: result{Meters: c.Meters}}
	if d.dir, err = os.MkdirTemp("", "reweave-"); err != nil {
		return err
	}
	defer os.RemoveAll(d.dir)
	if d.Spools, err = os.MkdirTemp(c.Spools, "reweave-spools-"); err != nil {
		return err
	}
	defer os.RemoveAll(d.Spools)
	d.Place, d.files = cmp.Or(c.Place, d.path("backups")), provision.Dir(d.path("lost"))
	d.cluster, err = localcluster.Start(ctx, localcluster.Config{Dir: string(d.files), Binary: c.Binary, CoresPerNode: c.CoresPerNode, ServeFlags: func(uint32) []string { return c.ServeFlags }})
	if err != nil {
		return err
	}
	defer d.cluster.Close()
	defer d.killAll()
	if err := d.play(ctx); err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(d.result); err != nil {
		return err
	}
	if d.Lost+d.Wrong+d.Duplicates > 0 || d.Postgres != "" && (*d.TableLacks != 0 || *d.TableRepeats > 0) {
		return errors.New("some readings were lost, wrong or repeated")
	}
	return nil
}

func (d *drill) path(name string) string { return filepath.Join(d.dir, name) }

func (d *drill) play(ctx context.Context) error {
	fleet := sim.Fleet{Seed: d.Seed, Format: frame.Default(), Profile: d.Profile}
	s, err := sim.NewScenario(d.Scenario, fleet.Layout().OnAirSize())
	if err != nil {
		return err
	}
	s.Seed, s.Profile, s.Meters, s.Rate, s.Stations, s.Duration = d.Seed, d.Profile, d.cli.Meters, d.Rate, d.Stations, d.Age+limit
	source, err := sim.OpenSource(d.Payloads, fleet.Format.ReadingLen())
	if err != nil {
		return err
	}
	s.Population = sim.Population{Sources: []sim.Source{source}, Earlier: sim.DefaultEarlier, Missed: sim.DefaultMissed}
	traffic, err := play.FromScenario(fleet, s)
	if err != nil {
		return err
	}
	enrolled, err := play.Enrol(ctx, play.Config{Traffic: traffic, Local: d.cluster, Logf: log.Printf})
	if err != nil {
		return err
	}
	if err := errors.Join(d.writeList(enrolled), d.cluster.StandAside()); err != nil {
		return err
	}
	earlierRows, err := d.forward(ctx)
	if err != nil {
		return err
	}
	d.ledger = newLedger(int(1.1 * s.Rate * s.Burst * s.Duration.Seconds()))
	gateways := &d.ledger.gateways
	defer gateways.close()
	if err := gateways.connect(ctx, d.cluster, sim.Sites(d.Seed, d.Stations), d.Spools, d.ledger.acked); err != nil {
		return err
	}
	stopReading, err := d.read(ctx, client.Newest, byLostCluster)
	if err != nil {
		return err
	}
	defer func() { _ = stopReading() }() // after an earlier error

	var playing sync.WaitGroup
	onAir, silence := context.WithCancel(ctx)
	stopPlaying := func() { silence(); playing.Wait() }
	defer stopPlaying()
	playing.Go(func() { play.Schedule(onAir, traffic.Log, enrolled.Fleet(), time.Now().Add(time.Second), d.ledger) })
	if err := errors.Join(d.backUp(ctx), stopReading()); err != nil {
		return err
	}
	lost := time.Now()
	if err := d.restore(ctx); err != nil {
		return err
	}
	d.ServiceSeconds = time.Since(lost).Seconds()
	if stopReading, err = d.read(ctx, client.Oldest, byRestoredCluster); err != nil {
		return err
	}
	if err := gateways.await(ctx, (*gateway).hasCaughtUp); err != nil {
		return err
	}
	d.CaughtUpSeconds = time.Since(lost).Seconds()
	log.Printf("The stations have caught up, %.0f s after the loss.", d.CaughtUpSeconds)
	stopPlaying()
	err = gateways.await(ctx, (*gateway).owesNothing)
	for before := int64(-1); before != d.ledger.delivered.Load() && err == nil; loop.Sleep(ctx, loop.System, 10*time.Second) {
		before = d.ledger.delivered.Load()
	}
	if err := errors.Join(err, stopReading()); err != nil {
		return err
	}
	return d.count(ctx, earlierRows)
}

func (d *drill) count(ctx context.Context, earlierRows int64) error {
	l := d.ledger
	waits := func(p phase) [3]int64 {
		return [3]int64{l.waits[p].ValueAtQuantile(50), l.waits[p].ValueAtQuantile(99), l.waits[p].Max()}
	}
	d.CalmAckMs, d.BackupAckMs, d.CatchingUpAckMs = waits(calm), waits(backingUp), waits(catchingUp)
	d.CalmRecovered, d.BackupRecovered = l.recovered(calm, byLostCluster), l.recovered(backingUp, byLostCluster)
	d.RecoveredFirst, d.RecoveredAgain = l.recovered(backedUp, byLostCluster), l.recovered(backedUp, byRestoredCluster)
	d.Readings, d.SinceBackup = l.count(warming, catchingUp, 0, 0), l.count(backedUp, backedUp, 0, 0)
	d.Lost = l.count(warming, backingUp, ackedClean, byLostCluster|byRestoredCluster) + l.count(backedUp, catchingUp, ackedClean, byRestoredCluster)
	d.Wrong, d.Duplicates = l.wrong.Load(), l.repeats.Load()
	if d.Postgres == "" {
		return nil
	}
	distinct, all, err := d.rows(ctx)
	given := d.Readings - l.count(warming, catchingUp, 0, byLostCluster|byRestoredCluster)
	d.TableLacks, d.TableRepeats = new(given+earlierRows-distinct), new(all-distinct)
	return err
}
