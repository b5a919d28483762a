//go:build faults && linux

package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

// patience is how long a test waits for something that has no stated deadline.
const patience = 60 * time.Second

// setup says how a rig differs from the usual one.
type setup struct {
	nodes, shards    int
	replicas         int  // if not the usual number
	sites            bool // the nodes are dealt out to three zones
	meters, stations int
	rate             float64 // packets a second; negative for none
	serveFlags       []string
	diskBytes        int64 // if set, each node's data is on a tmpfs of this size
	devices          bool  // if set, it is on a device of its own
	cpus             []int // if set, all nodes share these processors, and go before any other program on them
	// predictable has the storm's meters send water and gas readings in the spread profile, so that history repairs them.
	predictable bool
	// lives is how many hand-made meters' stories are played at a time, beside the storm.
	lives int
	// agents is how many real station agents hear meters of their own, with a forwarder to a network server.
	agents int
	// program is what nodes and agents run at first, if not the program under test.
	program string
	// turn says how the test shares the machine.
	turn turn
	// unwitnessed leaves out the readers that follow each single node.
	unwitnessed bool
	// unregistered leaves it to the test to call registerConsumers.
	unregistered bool
	// warmUp is added to the time for which the load runs before the faults.
	warmUp time.Duration
	// portable says that the test also works on the cluster that -cluster names,
	// whose nodes something else must break.
	portable bool
}

// manyShards is what a cluster of three has after two splits, or if release 0.3 made it.
const manyShards = 48

const smallDisk = 256 << 20

// checkpointing has disks so small, and a load so heavy, that nodes write
// checkpoints and cut their logs every few seconds. One that falls behind then
// needs a snapshot. The usual setup's whole history fits in its log.
var checkpointing = setup{diskBytes: smallDisk, shards: 4, rate: 3000, stations: 120, meters: 200_000, warmUp: 8 * time.Second}

// rig is one cluster under a storm's load, with all its clients recorded. When
// the test ends, the history is completed and audited.
type rig struct {
	*testing.T
	setup
	ctx   context.Context
	tasks sync.WaitGroup
	began time.Time
	seed  uint64
	dice
	dir     provision.Dir
	history *audit.Auditor

	authority *pki.Authority
	admin     *client.Client
	nodes     []*node // by id, from 0
	fleet     sim.Fleet
	occupied  sync.Map              // the addresses at which hand-made meters have been registered
	forwarder *localcluster.Process // to the agents' network server

	load
	feeds
	machine machine
}

func newRig(t *testing.T, s setup) *rig {
	if attached() && !s.portable {
		t.Fatal("this test needs nodes of its own, and cannot use -cluster")
	}
	if !attached() && !isApart() {
		t.Fatal("a rig needs a process of its own: call run or apart")
	}
	s.nodes, s.shards = cmp.Or(s.nodes, 3), cmp.Or(s.shards, 12)
	s.meters, s.stations, s.rate = cmp.Or(s.meters, 100_000), cmp.Or(s.stations, 60), cmp.Or(s.rate, 1000)
	name := fnv.New64a()
	name.Write([]byte(t.Name() + os.Getenv(seedVariable)))
	r := &rig{T: t, setup: s, began: time.Now(), seed: name.Sum64(), history: audit.New(audit.Config{Agent: isAgent})}
	r.program = cmp.Or(s.program, os.Getenv(binaryVariable))
	r.rand = rand.New(rand.NewPCG(r.seed, 0))
	r.fleet = sim.Fleet{Seed: r.seed, Format: frame.Default(), Profile: []frame.Profile{frame.Lean, frame.Strong}[r.rand.IntN(2)]}
	if s.predictable {
		r.fleet.Profile = frame.Spread
	}

	scratch, err := os.MkdirTemp("", "faults-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	r.must(err)
	r.dir = provision.Dir(filepath.Join(scratch, "cluster"))
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and disks are kept in %s", scratch)
		} else {
			r.must(os.RemoveAll(scratch))
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	r.ctx = ctx
	stop := func() {
		cancel()
		r.tasks.Wait()
	}
	defer t.Cleanup(stop) // after the nodes' cleanups are registered, so before they run

	r.tasks.Go(func() { r.machine.watch(ctx, scratch) })
	if attached() {
		r.attach()
	} else {
		r.startCluster()
	}
	r.startFeeds()
	r.startLoad()
	if r.agents > 0 {
		r.addLoad(r.startAgents(scratch))
	}
	if r.lives > 0 {
		r.addLoad(r.startLives(r.lives))
	}
	return r
}

// addLoad has more load stopped, ahead of the rest.
func (r *rig) addLoad(stop func()) {
	rest := r.stopLoad
	r.stopLoad = func() {
		stop()
		rest()
	}
}

// run makes a rig, lets the load reach its stride, and audits after the faults.
func run(t *testing.T, s setup, faults func(*rig)) {
	apart(t, s.turn, func(t *testing.T) {
		r := newRig(t, s)
		defer r.describeIfFailed()
		time.Sleep(audit.Lag + s.warmUp)
		faults(r)
		r.finish()
	})
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// note logs a step with the time of day, to compare with the nodes' logs.
func (r *rig) note(format string, args ...any) {
	r.Helper()
	r.Logf(time.Now().UTC().Format("15:04:05.000 ")+format, args...)
}

// background runs a client until the rig stops. It must not fail before then.
func (r *rig) background(what string, task func() error) {
	r.tasks.Go(func() {
		if err := task(); err != nil && r.ctx.Err() == nil {
			r.Errorf("%s: %v", what, err)
		}
	})
}

func within(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// await ends the test unless something happens in time.
func (r *rig) await(what string, limit time.Duration, done func() bool) {
	r.Helper()
	start := time.Now()
	if !within(limit, done) {
		r.note("gave up waiting")
		r.Fatalf("not within %v: %s", limit, what)
	}
	r.note("after %v: %s", time.Since(start).Round(time.Millisecond), what)
}

func (r *rig) credential(id pki.Identity) *pki.Credential {
	c, err := r.authority.Issue(id, r.addresses(), pki.DefaultValidity)
	r.must(err)
	return c
}

// awaitService requires every shard to acknowledge and deliver again.
func (r *rig) awaitService(limit time.Duration) {
	r.Helper()
	r.await("every shard delivers, and stations have caught up", limit, r.serving())
}

// serving returns a check that every shard has delivered since this call.
func (r *rig) serving() func() bool {
	before := r.readingCursors()
	return func() bool {
		for shard, offset := range r.readingCursors() {
			if !r.isSealed(shard) && offset < before[shard]+20 {
				return false
			}
		}
		return float64(r.history.Pending().Unacked-r.shed.Load()) < r.rate // a third of a second's reports
	}
}

// withoutMajority runs faults that suspend promise 4, and must end by restoring
// its conditions. The deadline stands still meanwhile.
func (r *rig) withoutMajority(faults func()) {
	from := time.Now()
	faults()
	r.history.Excuse(from, time.Now())
}

// drain stops the load, and waits until nothing is owed.
func (r *rig) drain() {
	r.stopLoad()
	var owed audit.Pending
	if !within(patience, func() bool {
		owed = r.history.Pending()
		owed.Unacked -= r.shed.Load()
		return owed.None()
	}) {
		r.Errorf("still owed %v after the load stopped: %+v", patience, owed)
	}
}

func (r *rig) finish() {
	r.drain()
	if attached() {
		r.findNodes()
		r.noteStalls()
	}
	r.checkFeedsComplete()
	for _, n := range r.nodes {
		n.requireNoCrash()
	}
	r.stopFeeds()
	r.closeStations()
	result := r.history.Finish()
	if err := result.Err(); err != nil {
		r.Errorf("broken promises:\n%v", err)
		r.noteStories(err.Error())
	}
	if result.Delivered == 0 {
		r.Error("nothing was delivered")
	}
	r.note("%v: %d reports, %d refused %v; %d readings, %d of %d recovered and %d late; worst waits: acknowledgement %.0f ms, verdict %.0f ms; %v",
		r.fleet.Profile, result.Reports, result.Refused, r.refusalCounts(), result.Delivered, result.Recovered, result.NoCleanCopy, result.RecoveredLate,
		result.AckMaxMs, result.ResolveMaxMs, r.machine.since(time.Time{}))
}

// describeIfFailed leaves the evidence for a failure beside the nodes' logs.
func (r *rig) describeIfFailed() {
	if !r.Failed() {
		return
	}
	status := r.status()
	r.note("at the end: owed %+v, refusals %v, %v; violations so far: %v",
		r.history.Pending(), r.refusalCounts(), r.machine.since(time.Time{}), r.history.Progress().Err())
	r.note("the evidence for those, and for all that is owed, is in %q", r.history.Finish().EvidenceFile)
	for _, n := range status.GetNodes() {
		var unready []*api.ReplicaStatus
		for _, replica := range n.Replicas {
			if !replica.Ready {
				replica.Totals, replica.Consumers = nil, nil
				unready = append(unready, replica)
			}
		}
		r.Logf("node %d: error %q, alerts %q, %d replicas not ready %v", n.Id, n.Error, n.Alerts, len(unready), unready[:min(2, len(unready))])
	}
	text, _ := json.MarshalIndent(status, "", " ")
	_ = os.WriteFile(filepath.Join(filepath.Dir(string(r.dir)), "status.json"), text, 0o600) // the log above is the main evidence
}
