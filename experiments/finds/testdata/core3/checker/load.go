package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// workload says what to play, and to which cluster.
type workload struct {
	reweave, cluster, record                   string
	seed                                       uint64
	rate, surgeRate, stations, meters          int
	astray                                     bool
	damaged, reboots, absent, pairs            float64
	even, simple, erase, joiners, calm, noFull bool
	length, drain, lead, lag, passes           time.Duration
	agents, stories, ballast                   int
	backlogs, hoard, lossy                     bool
	surge                                      Window
}

func (w *workload) flags(f *flag.FlagSet) {
	f.StringVar(&w.reweave, "reweave", "reweave", "the product's binary")
	f.StringVar(&w.record, "record", "", "save the record in this file")
	f.Uint64Var(&w.seed, "seed", 1, "seed of the load and the faults")
	f.IntVar(&w.rate, "rate", 4000, "reports a second")
	f.Var(&w.surge, "surge", "a period with another rate, such as 10s-30s")
	f.IntVar(&w.surgeRate, "surge-rate", 0, "reports a second in that period")
	f.IntVar(&w.stations, "stations", 40, "stations")
	f.IntVar(&w.meters, "meters", 8000, "meters")
	f.Float64Var(&w.damaged, "damaged", 0.6, "share of copies that are damaged")
	f.BoolVar(&w.even, "even", false, "have no busy meters or shards, so that no counter runs far ahead of a backlog")
	f.BoolVar(&w.simple, "simple", false, "play only what 62d01fb knows: lean meters of one length, with their keys in time")
	f.BoolVar(&w.calm, "calm", false, "the script has only planned changes, so any refusal is a violation")
	f.Float64Var(&w.absent, "absent", 0, "this share of the first three quarters of the meters is imported late too")
	f.BoolVar(&w.erase, "erase", false, "erase meters too, and add them again")
	f.BoolVar(&w.joiners, "joiners", false, "register a new consumer every few seconds, read from its place, and remove it")
	f.DurationVar(&w.lag, "lag", 0, "the slow consumer confirms what is this old (default: nothing)")
	f.IntVar(&w.stories, "stories", 100, "groups of four busy meters that join, leave and change all the time")
	f.BoolVar(&w.backlogs, "backlogs", false, "stations lose their uplinks for up to 45 s, and agents are stopped and killed")
	f.Float64Var(&w.pairs, "pairs", 0.05, "share of full frames that are heard as two copies, neither of which can be repaired alone")
	f.BoolVar(&w.astray, "astray", false, "one copy of each such pair has a damaged address, so the two lie in different shards")
	f.DurationVar(&w.passes, "passes", 40*time.Second, "how long to wait for second passes at the end")
	f.IntVar(&w.ballast, "ballast", 0, "silent meters that are changed by the thousand")
	f.BoolVar(&w.hoard, "hoard", false, "the subscription replays its readings in doubt only after the load")
	f.IntVar(&w.agents, "agents", 0, "so many of the busiest stations are real agents")
	f.Float64Var(&w.reboots, "reboots", 0, "share of readings that use their meter's last counter again")
	f.DurationVar(&w.length, "for", time.Minute, "length of the load")
	f.DurationVar(&w.drain, "drain", time.Minute, "how long stations go on retrying after it")
	f.DurationVar(&w.lead, "lead", 0, "begin the load no sooner than this after starting, to keep in step with outside faults")
}

// run is a workload in progress.
type run struct {
	workload
	mu       sync.Mutex // for the parts of rec that several goroutines write
	rec      *Record
	lastRead atomic.Int64 // when any consumer last got a record
	samples  []Reading    // some of the steady reader's, in order
	aliases  sync.Map     // by the id of a session under a corrected EUI, its first id
	steady   progress
}

func (w *workload) path(name string) string { return filepath.Join(w.cluster, name+".pem") }

func (w *workload) credential(name string) (*client.Credential, error) {
	return client.LoadCredential(w.path(name))
}

// command runs the product's command line as the cluster's admin.
func (w *workload) command(ctx context.Context, args ...string) error {
	cmd := exec.CommandContext(ctx, w.reweave, args...)
	cmd.Env = append(cmd.Environ(), "REWEAVE_CREDENTIAL="+w.path("admin"))
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("reweave %s: %w: %s", args[0], err, out)
	}
	return nil
}

func (w *workload) connect(name string) (*client.Client, error) {
	credential, err := w.credential(name)
	if err != nil {
		return nil, err
	}
	return client.New(credential, client.Options{})
}

func (r *run) fail(what string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.Errors = append(r.rec.Errors, fmt.Sprintf("at %.1f s, %s: %v", r.rec.now().Seconds(), what, err))
}

func (r *run) failUnlessEnded(ctx context.Context, what string, err error) {
	if ctx.Err() == nil {
		r.fail(what, err)
	}
}

func (r *run) progress(records int) {
	if records > 0 {
		r.lastRead.Store(int64(r.rec.now()))
	}
}

// play runs the workload on a new cluster, with faults running beside it, and returns the record.
func (w workload) play(ctx context.Context, faults func(context.Context, *run)) (*Record, error) {
	begin := time.Now().Add(w.lead)
	r := &run{workload: w, rec: &Record{Refusals: map[string]int{}, Calm: w.calm, Away: map[uint64][]Window{}, Aliases: map[uint64]uint64{}, Calls: map[uint64][]string{}, Keyed: map[uint64]time.Duration{}, Dropped: map[uint64]Window{}, Erasures: map[uint64]Erasure{}, Parents: map[uint32]uint32{}, Kept: map[uint32]uint64{}}}
	admin, err := r.connect("admin")
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	fleet, stations, err := r.prepare(ctx, admin)
	if err != nil {
		return nil, err
	}
	reader, err := r.connect("consumer-" + consumerName)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	defer stations.stopAgents()

	time.Sleep(time.Until(begin))
	r.rec.Began = time.Now()
	fmt.Printf("load began at Unix time %.2f\n", float64(r.rec.Began.UnixMilli())/1000)
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	playing, stopPlaying := context.WithTimeout(ctx, r.length)
	defer stopPlaying()
	insisting, stopInsisting := context.WithTimeout(ctx, r.length+3*r.drain)
	defer stopInsisting()
	var readers, players sync.WaitGroup
	r.watch(reading, reader, &readers)
	readers.Go(func() { r.crashLoop(reading, playing, false) })
	readers.Go(func() { r.crashLoop(reading, playing, true) })
	readers.Go(func() { r.tailLoop(reading, playing) })
	readers.Go(func() { r.politeLoop(reading, playing, reader) })
	readers.Go(func() { r.selectLoop(reading, reader, true) })
	readers.Go(func() { r.selectLoop(reading, reader, false) })
	readers.Go(func() { r.timeStalls(reading) })
	readers.Go(func() { r.confirmSlowly(playing, admin) })
	readers.Go(func() { r.join(reading, playing, admin) })
	readers.Go(func() { r.ask(reading, admin) })
	readers.Go(func() { r.pollTotals(reading, admin) })
	players.Go(func() { r.rec.Rekeys = fleet.tellStories(insisting, playing, admin, r) })
	for _, a := range stations.agents {
		players.Go(func() { a.suffer(playing) })
	}
	var silent []ballast
	players.Go(func() { silent = r.shiftBallast(insisting, playing, admin, fleet) })
	players.Go(func() { faults(ctx, r) })
	players.Go(func() { stations.play(ctx, fleet) })
	players.Wait()
	if r.lossy {
		r.importAgain(ctx, admin, fleet)
	}

	// Wait out the last report's deadline, and then until the feeds are quiet.
	for sleep(ctx, deadline); r.rec.now()-time.Duration(r.lastRead.Load()) < 4*time.Second && sleep(ctx, time.Second); {
	}
	r.awaitPasses(ctx, admin)
	stopReading()
	readers.Wait()
	topology, err := admin.Topology(ctx)
	if err == nil {
		err = errors.Join(r.readReplicas(ctx, topology), r.lastLook(ctx, admin, topology), r.compareMeters(ctx, admin, fleet), r.lastLookAtBallast(ctx, admin, silent))
	}
	if err != nil {
		r.fail("reading the replicas", err)
	}
	r.rec.closeJumps()
	r.explainMissing(ctx)
	if r.record != "" {
		return r.rec, r.rec.save(r.record)
	}
	return r.rec, ctx.Err()
}

// prepare issues credentials, registers the meters and consumers, and connects the stations.
func (r *run) prepare(ctx context.Context, admin *client.Client) (*fleet, *stations, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	topology, err := admin.Topology(ctx)
	if err != nil {
		return nil, nil, err
	}
	var servers []string
	for _, node := range topology.Nodes {
		if node.State == api.NodeState_NODE_STATE_ACTIVE {
			servers = append(servers, node.Address)
		}
	}
	issue := []string{"credential", "issue", "--out", r.cluster, "station"}
	for i := range r.stations + len(servers) {
		issue = append(issue, stationName(i))
	}
	if err := r.command(ctx, issue...); err != nil {
		return nil, nil, err
	}
	if err := r.command(ctx, "credential", "issue", "--out", r.cluster, "consumer", consumerName); err != nil {
		return nil, nil, err
	}
	// This consumer confirms nothing, or only what is -lag old.
	if _, err := admin.AwaitRegistration(ctx, consumerName+"/keeper"); err != nil {
		return nil, nil, err
	}
	if _, err := admin.AwaitRegistration(ctx, consumerName); err != nil {
		return nil, nil, err
	}
	if _, err := admin.AwaitRegistration(ctx, consumerName+"/polite"); err != nil {
		return nil, nil, err
	}
	fleet, err := registerFleet(ctx, admin, r.seed, r.meters, r.simple, r.noFull, r.absent)
	if err != nil {
		return nil, nil, err
	}
	stations, err := r.connectStations(ctx, servers)
	return fleet, stations, err
}

// timeStalls notes how late this program runs, to tell its own delays from the product's.
func (r *run) timeStalls(ctx context.Context) {
	const nap = 10 * time.Millisecond
	for before := time.Now(); sleep(ctx, nap); before = time.Now() {
		r.rec.Stall = max(r.rec.Stall, time.Since(before)-nap)
	}
}
