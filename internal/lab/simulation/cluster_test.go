package simulation

import (
	"cmp"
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
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/shard/view"
)

var (
	trace     = flag.Bool("logs", false, "print every fault, and the nodes' logs")
	debugLogs = flag.Bool("debug", false, "with -logs: print their debugging messages too")
)

const (
	ms = time.Millisecond
	// patience is how long a run waits for what has no stated deadline.
	patience = 60 * time.Second
)

// shape is what differs between clusters.
type shape struct {
	nodes, shards int
	diskBytes     int64
	// size is the number of replicas in each group, or of those that it is to have. zones is 0 if the nodes have none.
	size, zones int
	// datesEach has every other station give each report its own wait.
	datesEach bool
	// clocksAgree starts every machine with the right time of day.
	clocksAgree bool
	// backupsFillDisks lets a backup stall for longer than the service would.
	backupsFillDisks bool
	// splits is how many shards may yet be split.
	splits int
	// level, if set, is the format level at which it starts.
	level uint32

	// The fleet has fleetSize meters. rate is their transmissions a second, damaged the share of
	// copies that are, and noise how many reports of nothing come with each transmission.
	fleetSize            int
	rate, damaged, noise float64
	// predictable says that each of its readings follows from the last, so that history helps to repair them.
	predictable bool
	// answers, if any, are MAC commands that half of its full and plain frames carry.
	answers []byte
	// scar, if any, is what a receiver that has lost its lock leaves at the end of half the damaged copies.
	scar []byte
	// cohortFrames has the number of frames that each cohort may send.
	cohortFrames []int
	// otherLen is the reading length of some cohorts, which may be the fleet's.
	otherLen int
	// retiring is the number of silent meters that are registered first, and soon removed.
	retiring int
	// lodgers says that some meters come and go throughout.
	lodgers bool
	// leaps is the chance that hours or days pass before a fault, and echoes that a call on meters arrives a second time.
	leaps, echoes float64
	// newHolders is the chance that the subscription gets one before a fault.
	newHolders float64

	usualSync, pulse, deadAfter time.Duration
	keepHistory, keepVote       time.Duration
	// compareEvery is the number of entries from one look at a whole state to the next.
	compareEvery uint64
	// logSizedFor, if set, makes the log as short as on a disk of that size.
	logSizedFor int64
	// These are as in node.Config.
	keptBytes                 uint64
	keptBytesRaised           bool
	recentBytes, waitingBytes int
	sweeping                  leader.Sweeping
	limits                    view.Limits
	// coresFill has every node measure its cores, which are full from fullFrom on for fullFor, and otherwise idle.
	coresFill         bool
	fullFrom, fullFor time.Duration
	// hiddenSlowness has every machine offer the same speed, so that a slow one shows only by the CPU time that its work takes.
	hiddenSlowness bool
}

// cluster is one run.
type cluster struct {
	*virtual.World
	shape
	network
	machines  []*machine
	newest    *api.Topology
	nextFault func() fault
	// leapt is the sum of the leaps, leaptAt when the last was, and auditAhead what they have added to the audit's clock.
	leapt, leaptAt, auditAhead time.Duration
	// worstSkew is the most by which any machine's time of day has been wrong.
	worstSkew time.Duration
	// rotations counts how often the nodes have been given new storage keys.
	rotations  byte
	finalizing bool

	// All clients are tasks of one process, which lives until ctx ends.
	clients                *host
	ctx                    context.Context
	stopFleet, stopCohorts context.CancelFunc
	chores                 *loop.Group // of the operator
	stations               []*station
	billing, archive       *consumer
	verdictCursors         []uint64
	subscribers            []*subscriber
	// subscribedBy has, for each shard, an offset that the subscription must not begin after.
	subscribedBy []uint64

	meters []*meter // the fleet
	// fleetFrames counts its transmissions, and lastOfFleet is its latest reading.
	fleetFrames uint64
	lastOfFleet *api.Reading
	// These have its frames that depend on being kept, and on a replaced session.
	keptOfFleet, replacedOfFleet []perishable
	// sessions are the cohorts', and names has them by the ids under which they have been imported.
	sessions []*session
	names    map[uint64]*name
	lastEUI  uint64
	// inTheAir counts the copies that stations have yet to hear.
	inTheAir int

	// steps counts what has happened in splits, by kind.
	steps [splitSteps]int

	history  *audit.Auditor
	replicas replicas
	erasures erasures
	// erasedAt is when a verdict was last found erased, on the clients' clock. skippedOn is when some had last aged out, on the calendar.
	erasedAt, skippedOn time.Duration
	counts
	// slowestAnswer is the longest that a node has taken to answer a report since watchedFrom, on the clients' clock.
	slowestAnswer, watchedFrom time.Duration
}

// newCluster draws a small cluster, which its caller may reshape before it runs.
func newCluster(seed uint64) *cluster {
	c := &cluster{
		World: virtual.NewWorld(seed), history: audit.New(audit.Config{Start: virtual.Epoch}),
		names: map[uint64]*name{}, erasures: newErasures(), lastEUI: 1 << 40, counts: counts{seen: map[string]int{}},
		replicas: replicas{at: map[position]*applied{}, latest: map[int]*applied{}, ages: map[int]*ages{}, needs: map[int]needs{},
			owing: map[afterLeap]arrears{}, flatOutAt: map[int]time.Duration{}, stillOwes: map[int]bool{}},
	}
	c.shape = shape{
		nodes: pick(c, 3, 3, 3, 4, 4, 6), size: topology.Replicas, diskBytes: 16 << 20, fleetSize: 1500, rate: 60, damaged: 0.2, otherLen: frame.DefaultReadingLen,
		usualSync: ms + c.spell(20*ms), pulse: 50 * ms, deadAfter: 12 * time.Second, keepHistory: time.Hour,
		recentBytes: 4 << 20, waitingBytes: 8 << 20, compareEvery: 256, newHolders: 0.3,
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

// wall is the audit's clock.
func (c *cluster) wall() time.Time { return virtual.Epoch.Add(c.Now() + c.auditAhead) }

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
		if m.life != nil && m.life.node != nil && topology.Compare(m.life.node.Topology(), c.newest) > 0 {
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
	return !c.splitting() && !slices.ContainsFunc(c.active(), func(m *machine) bool {
		return !m.ready() || m.life.node.Topology().Version != top.Version || topology.Find(top, m.id).State != api.NodeState_NODE_STATE_ACTIVE
	})
}

func (c *cluster) settle() {
	// A node may not know yet what has just been done to it.
	c.wait(500 * ms)
	c.await("a cluster in which every node is ready", patience, c.settled)
}

// raiseKeptBytes does what status advises, so that the frames which found no room are taken at last.
func (c *cluster) raiseKeptBytes() {
	if c.keptBytes == 0 {
		return
	}
	c.keptBytesRaised = true
	for _, m := range c.active() {
		m.shutDown()
		m.start()
		c.settle()
	}
}

// keptRoom returns the --kept-bytes of a node that starts now.
func (c *cluster) keptRoom() uint64 {
	if c.keptBytesRaised {
		return 0
	}
	return c.keptBytes
}

// run starts the cluster and its load, plays a script, and returns what went wrong.
func (c *cluster) run(script func()) (err error) {
	var stop context.CancelFunc
	c.ctx, stop = context.WithCancel(context.Background())
	defer stop()
	defer func() {
		c.simulated = c.Now()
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
			err = fmt.Errorf("at %v: %v\nthe run had %+v\n%s", c.Now(), p, c.shape, c.describe())
		}
	}()
	c.begin()
	script()
	c.heal()
	c.settle()
	c.raiseKeptBytes()
	c.drain()
	c.awaitArrears()

	c.clients.After(0, stop)
	for _, m := range c.machines {
		m.kill()
	}
	c.await("the end of every task", patience, func() bool { return c.Tasks() == 0 })
	c.seeTotals()
	result := c.history.Finish()
	c.readings, c.recovered = int(result.Delivered), int(result.Recovered)
	if result.AckedUnresolved <= c.unreadVerdicts() {
		result = result.Without(audit.AckedUnresolved)
	}
	c.check(result.Err())
	return nil
}

func (c *cluster) begin() {
	// Nothing counts as noise until its length has tables, which all runs share. No run may depend on those before it.
	repair.NewSolver(frame.FormatOf(c.otherLen))
	c.clients = &host{Process: c.NewProcess(), c: c}
	c.chores = loop.NewGroup(c.clients)
	var nodes []*api.Node
	for range c.nodes {
		nodes = append(nodes, c.newMachine().listing())
	}
	c.newest = must(topology.GenesisOfSize(c.size, nodes, c.shards, frame.DefaultReadingLen))
	c.newest.Level = cmp.Or(c.level, c.newest.Level)
	c.do("the first state", func() {
		for _, m := range c.machines {
			c.check(hosted.Bootstrap(c.clients, m.disk.Mount(c.clients), dataDir, m.id, c.newest, m.storageKeys()...))
			m.disk.Kill()
		}
	})
	for _, m := range c.machines {
		m.start()
	}
	c.settle()
	var retiring []*meter
	for i := range uint64(c.retiring) {
		retiring = append(retiring, &meter{eui: 1<<36 + i, session: c.newSession()})
	}
	for i := range uint64(c.fleetSize) {
		c.meters = append(c.meters, &meter{eui: i + 1, session: c.newSession()})
	}
	// so that the nodes know the size of such frames, and keep those of other meters
	c.meters[0].session.Profile = frame.Full
	c.do("the fleet and its consumers", func() {
		c.register(append(retiring, c.meters...)...)
		c.announceLength()
		c.billing, c.archive = c.newConsumer("billing"), c.newConsumer("archive")
	})
	c.readVerdicts()
	for i := range uint64(max(4, c.nodes/2)) {
		s := &station{host: c.clients, eui: i + 1, datesEach: c.datesEach && i%2 == 0, unjudged: map[uint64]*offer{}}
		c.stations = append(c.stations, s)
		c.clients.Go(func() { s.run(c.ctx) })
	}
	var playing, living context.Context
	playing, c.stopFleet = context.WithCancel(c.ctx)
	c.clients.Go(func() { c.play(playing) })
	living, c.stopCohorts = context.WithCancel(c.ctx)
	for _, frames := range c.cohortFrames {
		k := c.newCohort(frames)
		c.chores.Go(func() { k.live(living) })
	}
	if len(retiring) > 0 {
		c.chores.Go(func() { c.retire(retiring) })
	}
	if c.lodgers {
		c.chores.Go(c.comeAndGo)
	}
	c.wait(time.Second)
}

// drain stops the load, waits for all that is owed, and has every replica give what is unconfirmed.
func (c *cluster) drain() {
	c.archive.stalled = true
	c.clients.After(0, c.stopCohorts)
	c.do("the operator's last calls", func() { c.check(c.chores.Wait()) })
	c.clients.After(0, c.stopFleet)
	resolved := func() bool {
		owed := c.history.Pending()
		return c.inTheAir == 0 && owed.Unacked == 0 && owed.Unresolved <= c.unreadVerdicts() && c.allJudged()
	}
	c.wait(ms)
	c.await("every verdict", patience+c.backlogTime(), resolved)
	c.excuseAtTheEnd()
	c.sendSecondFrames()
	c.await("every reading", patience, func() bool {
		if !resolved() {
			return false
		}
		c.excuseAtTheEnd()
		return c.history.Pending().Readings == 0 && !slices.ContainsFunc(c.sessions, (*session).owesContested)
	})
	c.await("the subscription's last reading", patience, c.subscribedToTheEnd)
	c.do("the operator's questions", c.inquire)
	c.seeSecondPasses()
	c.do("the feeds afresh", func() {
		for _, shard := range c.shardMap().All() {
			for _, id := range c.topology().Shards[shard].Nodes {
				from := c.archive.cursors[shard]
				if c.hasAllRetained() {
					c.see("history: is read again")
					from = 0
					c.readVerdictsAfresh(id, uint32(shard))
				}
				c.readAfresh(id, uint32(shard), from, c.billing.cursors[shard])
			}
		}
	})
}

// backlogTime is how long the stations may need to hand in what they still have, if all of it is damaged
// and for one shard. That holds each copy for some seconds, and gives a backlog only a part of its room.
func (c *cluster) backlogTime() time.Duration {
	atOnce := space.MaxHeld(c.topology(), frame.Default(), c.waitingBytes) / 4
	return audit.Hold * time.Duration(c.history.Pending().Unacked) / time.Duration(atOnce)
}

// hasAllRetained reports whether nothing has yet been old enough to delete, and every disk has had room for it.
// That is known only of a random run, whose faults say what they spoil.
func (c *cluster) hasAllRetained() bool {
	const fits = 10_000 // verdicts, on each shard's part of a disk
	return c.nextFault != nil && !c.replicas.forked && c.calendar()+clockSlack < c.keepHistory && c.history.Progress().Verdicts < fits*int64(c.shards) && c.diskBytes >= int64(len(c.shardMap().All()))*16<<20 &&
		!c.anySpoilt()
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
	c.describeDebts(&b)
	if *trace { // with one seed, these are the run's tasks
		_ = pprof.Lookup("goroutine").WriteTo(&b, 1) // a Builder never fails
	}
	if c.ctx.Err() != nil {
		return
	}
	for _, m := range c.machines {
		s := c.statusOf(m)
		fmt.Fprintf(&b, "node %d: answers %t, %d KB used, alerts %q\n", m.id, s != nil, m.disk.Used()>>10, s.GetAlerts())
		if m.disk.Used() > m.disk.Capacity/2 {
			fmt.Fprintf(&b, "  its disk has, in KB: %v\n", m.usage(c.clients))
		}
		for _, r := range s.GetReplicas() {
			if !r.Ready {
				fmt.Fprintf(&b, "  group %d, voters %v: %s\n", r.Group, r.Voters, r.Waiting)
			}
		}
	}
	return
}
