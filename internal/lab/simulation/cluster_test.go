package simulation

import (
	"context"
	"flag"
	"fmt"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/server/hosted"
)

var trace = flag.Bool("logs", false, "print every fault, and the nodes' logs")

const (
	ms = time.Millisecond
	// patience is how long a run waits for what has no stated deadline.
	patience = 60 * time.Second
)

// shape is what differs between clusters.
type shape struct {
	nodes, shards int
	diskBytes     int64
	// logSizedFor, if set, makes the log as short as on a disk of that size.
	logSizedFor int64
	// rate is transmissions a second, and damaged the share of their copies that are.
	rate, damaged                         float64
	usualSync, pulse, deadAfter, keepVote time.Duration
	// burial, if set, is so quick that some meters come and go throughout.
	burial shard.Burial
}

// cluster is one run.
type cluster struct {
	*virtual.World
	shape
	network
	machines []*machine
	newest   *api.Topology

	// All clients are tasks of one process, which lives until ctx ends.
	clients          *host
	ctx              context.Context
	stopLoad         context.CancelFunc
	chores           *loop.Group // of the operator
	meters           []*meter
	stations         []*station
	billing, archive *consumer
	subscribers      []*subscriber

	history *audit.Auditor
	counts  counts
	// slowestAnswer is the longest that a node has taken to answer a report since watchedFrom, on the clients' clock.
	slowestAnswer, watchedFrom time.Duration
}

// counts shows that runs reach the states that they are meant to.
type counts struct {
	readings, recovered, crashes, rekeys, moves int
	snapshots, mends, drops                     int
	returns                                     int
	holders, doubts, forced                     int
	refusals                                    [8]int // by reason
	simulated                                   time.Duration
}

func (c *counts) add(o counts) {
	c.readings, c.recovered, c.crashes = c.readings+o.readings, c.recovered+o.recovered, c.crashes+o.crashes
	c.rekeys, c.moves, c.simulated = c.rekeys+o.rekeys, c.moves+o.moves, c.simulated+o.simulated
	c.snapshots, c.mends, c.drops = c.snapshots+o.snapshots, c.mends+o.mends, c.drops+o.drops
	c.holders, c.doubts, c.forced = c.holders+o.holders, c.doubts+o.doubts, c.forced+o.forced
	c.returns += o.returns
	for reason, n := range o.refusals {
		c.refusals[reason] += n
	}
}

// newCluster draws a small cluster, which its caller may reshape before it runs.
func newCluster(seed uint64) *cluster {
	c := &cluster{World: virtual.NewWorld(seed), history: audit.New(audit.Config{Start: virtual.Epoch})}
	c.shape = shape{
		nodes: []int{3, 3, 3, 4, 4, 6}[c.IntN(6)], diskBytes: 16 << 20, rate: 60, damaged: 0.2,
		usualSync: ms + c.spell(20*ms), pulse: 50 * ms, deadAfter: 12 * time.Second,
	}
	if seed%2 == 0 { // or else no run would be long enough for a demotion
		c.keepVote = 5 * time.Second
	}
	c.shards = c.nodes/3 + c.IntN(2)
	c.network = network{cut: map[[2]uint32]bool{}, delay: map[uint32]time.Duration{}, latency: ms/5 + c.spell(8*ms)}
	return c
}

// violation is the panic that ends a run.
type violation string

func (c *cluster) fail(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func (c *cluster) check(err error) {
	if err != nil {
		c.fail("%v", err)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (c *cluster) note(format string, args ...any) {
	if *trace {
		fmt.Printf("%9.3f %s\n", c.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (c *cluster) chance(p float64) bool { return c.Float64() < p }

func (c *cluster) upTo(d time.Duration) time.Duration { return time.Duration(c.Int64N(int64(d) + 1)) }

// spell returns a duration of up to limit, with short ones as likely as long.
func (c *cluster) spell(limit time.Duration) time.Duration { return c.upTo(limit >> c.IntN(6)) }

func (c *cluster) wall() time.Time { return virtual.Epoch.Add(c.Now()) }

func (c *cluster) wait(d time.Duration) { c.Run(d, nil) }

// await fails the run unless done holds within limit.
func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	for end := c.Now() + limit; !done(); c.wait(50 * ms) {
		if c.Now() > end {
			c.fail("stuck: %s did not come within %v", what, limit)
		}
	}
}

// do runs a task of the clients, and waits for it.
func (c *cluster) do(what string, task func()) {
	done := false
	c.clients.Go(func() { task(); done = true })
	c.await(what, 2*patience, func() bool { return done })
}

// insist repeats a call, on any node, for as long as the cluster is unavailable.
func (c *cluster) insist(what string, call func(context.Context, channel) error) {
	for {
		ctx, cancel := c.clients.WithTimeout(c.ctx, 6*time.Second)
		err := call(ctx, c.anyChannel())
		cancel()
		if err == nil || !loop.Sleep(c.ctx, c.clients, 100*ms) {
			return
		}
		if status.Code(err) != codes.Unavailable {
			c.fail("%s: %v", what, err)
		}
	}
}

// topology returns the newest that a running node has.
func (c *cluster) topology() *api.Topology {
	for _, m := range c.machines {
		if m.life != nil && m.life.node != nil && m.life.node.Topology().Version > c.newest.Version {
			c.newest = m.life.node.Topology()
		}
	}
	return c.newest
}

// activeNodes lists those that are not on their way out.
func (c *cluster) activeNodes() (ids []uint32) {
	for _, n := range c.topology().Nodes {
		if n.State == api.NodeState_NODE_STATE_ACTIVE || n.State == api.NodeState_NODE_STATE_DEAD {
			ids = append(ids, n.Id)
		}
	}
	return ids
}

func (c *cluster) active() (all []*machine) {
	for _, id := range c.activeNodes() {
		all = append(all, c.machine(id))
	}
	return all
}

func (c *cluster) anyMachine() *machine {
	all := c.active()
	return all[c.IntN(len(all))]
}

func (c *cluster) anyChannel() channel { return channel{c.clients, c.anyMachine().id, operator} }

// settled says whether every node is ready, and holds just the replicas that the topology gives it.
func (c *cluster) settled() bool {
	top := c.topology()
	return !slices.ContainsFunc(c.active(), func(m *machine) bool {
		return !m.ready() || m.life.node.Topology().Version != top.Version || topology.Find(top, m.id).State != api.NodeState_NODE_STATE_ACTIVE
	})
}

func (c *cluster) settle() {
	// A node may not know yet what has just been done to it.
	c.wait(500 * ms)
	c.await("a cluster in which every node is ready", patience, c.settled)
}

// run starts the cluster and its load, plays a script, and returns what went wrong.
func (c *cluster) run(script func()) (err error) {
	var stop context.CancelFunc
	c.ctx, stop = context.WithCancel(context.Background())
	defer stop()
	defer func() {
		c.counts.simulated = c.Now()
		if p := recover(); p != nil {
			if inTask, ok := p.(virtual.Panic); ok {
				p = inTask.Cause
				if _, ours := p.(violation); !ours {
					p = violation(inTask.Error())
				}
			}
			if _, ours := p.(violation); !ours {
				p = fmt.Sprintf("%v\n%s", p, debug.Stack())
			}
			err = fmt.Errorf("at %v, with %+v: %v\n%s", c.Now(), c.shape, p, c.describe())
		}
	}()
	c.begin()
	script()
	c.heal()
	c.settle()
	c.drain()

	c.clients.After(0, stop)
	for _, m := range c.machines {
		m.kill()
	}
	c.await("the end of every task", patience, func() bool { return c.Tasks() == 0 })
	result := c.history.Finish()
	c.counts.readings, c.counts.recovered = int(result.Delivered), int(result.Recovered)
	c.check(result.Err())
	return nil
}

func (c *cluster) begin() {
	c.clients = &host{Process: c.NewProcess(), c: c}
	c.chores = loop.NewGroup(c.clients)
	var nodes []*api.Node
	for range c.nodes {
		m := c.newMachine()
		nodes = append(nodes, &api.Node{Id: m.id, Address: address(m.id)})
	}
	c.newest = must(topology.Genesis(nodes, c.shards, frame.DefaultReadingLen))
	c.do("the first state", func() {
		for _, m := range c.machines {
			c.check(hosted.Bootstrap(c.clients, m.disk.Mount(c.clients), dataDir, m.id, c.newest))
			m.disk.Kill()
		}
	})
	for _, m := range c.machines {
		m.start()
	}
	c.settle()
	for i := range uint64(fleetSize) {
		c.meters = append(c.meters, &meter{eui: i + 1, session: c.newSession()})
	}
	c.do("the fleet and its consumers", func() {
		c.register(c.meters...)
		c.billing, c.archive = c.newConsumer("billing"), c.newConsumer("archive")
	})
	c.readVerdicts()
	for i := range uint64(max(4, c.nodes/2)) {
		s := &station{host: c.clients, eui: i + 1}
		c.stations = append(c.stations, s)
		c.clients.Go(func() { s.run(c.ctx) })
	}
	var playing context.Context
	playing, c.stopLoad = context.WithCancel(c.ctx)
	c.clients.Go(func() { c.play(playing) })
	if c.burial.SpillAt > 0 {
		c.chores.Go(c.comeAndGo)
	}
	c.wait(time.Second)
}

// drain stops the load, waits for all that is owed, and has every replica give what is unconfirmed.
func (c *cluster) drain() {
	c.archive.stalled = true
	c.do("the operator's last calls", func() { c.check(c.chores.Wait()) })
	c.clients.After(0, c.stopLoad)
	c.wait(time.Second)
	c.await("every verdict and reading", patience, func() bool { return c.history.Pending().None() })
	c.await("the subscription's last reading", patience, c.subscribedToTheEnd)
	c.do("the readings afresh", func() {
		for shard, placement := range c.topology().Shards {
			for _, id := range placement.Nodes {
				c.readAfresh(id, uint32(shard), c.archive.cursors[shard], c.billing.cursors[shard])
			}
		}
	})
}

// describe lets time pass, so it is for a run that has failed.
func (c *cluster) describe() (text string) {
	var b strings.Builder
	defer func() {
		_ = recover() // the cause has been given
		text = b.String()
	}()
	fmt.Fprintf(&b, "owed: %+v\n", c.history.Pending())
	if c.ctx.Err() == nil { // so the audit has yet to speak
		fmt.Fprintf(&b, "counting what is owed as lost, the audit finds: %v\n", c.history.Finish().Err())
	}
	if *trace { // with one seed, these are the run's tasks
		_ = pprof.Lookup("goroutine").WriteTo(&b, 1) // a Builder never fails
	}
	if c.ctx.Err() != nil {
		return
	}
	for _, m := range c.machines {
		s := c.statusOf(m)
		fmt.Fprintf(&b, "node %d: answers %t, %d KB used, alerts %q\n", m.id, s != nil, m.disk.Used()>>10, s.GetAlerts())
		for _, r := range s.GetReplicas() {
			if !r.Ready {
				fmt.Fprintf(&b, "  group %d, voters %v: %s\n", r.Group, r.Voters, r.Waiting)
			}
		}
	}
	return
}
