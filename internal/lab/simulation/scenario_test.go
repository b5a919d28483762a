package simulation

import (
	"bytes"
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// Each test here stages what random faults reach too seldom, or checks more than the promises.

// scenario runs a script for one seed in every so many.
func scenario(t *testing.T, every int, reshape func(*shape), script func(*cluster)) {
	long.Skip(t)
	t.Helper()
	forSeeds(t, *seeds/every, func(c *cluster) error {
		reshape(&c.shape)
		return c.run(func() { script(c) })
	})
}

func threeNodes(s *shape) { s.nodes, s.shards = 3, 1 }

// statusOf returns nil if the node does not answer.
func (c *cluster) statusOf(m *machine) (s *api.NodeStatus) {
	c.do("a status", func() {
		ctx, cancel := c.clients.WithTimeout(c.ctx, time.Second)
		defer cancel()
		s, _ = peerpb.NewPeerClient(channel{c.clients, m.id, operator}).GetStatus(ctx, &api.StatusRequest{})
	})
	return s
}

// leader returns the node that usually leads the first shard, once it does.
func (c *cluster) leader() *machine {
	m := c.machine(c.topology().Shards[0].Nodes[0])
	c.await("the usual leader", patience, func() bool {
		replicas := c.statusOf(m).GetReplicas()
		return len(replicas) > 0 && replicas[0].Leader == m.id && replicas[0].Ready
	})
	return m
}

// watchAnswers forgets how long reports have waited for their answers so far.
func (c *cluster) watchAnswers() { c.slowestAnswer, c.watchedFrom = 0, c.clients.Now() }

func TestPowerCutAndOneNewDisk(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards = 6, 4 }, func(c *cluster) {
		all := c.active()
		late := all[slices.IndexFunc(all, func(m *machine) bool { return !slices.Contains(c.topology().Metadata.Nodes, m.id) })]
		c.withoutMajority(func() {
			for _, m := range all {
				m.unplug()
			}
			late.disk.Restore(fake.Image{})
			for _, m := range all {
				if m != late {
					m.start()
				}
			}
			c.await("the node's being marked dead", patience, func() bool {
				return topology.Find(c.topology(), late.id).State == api.NodeState_NODE_STATE_DEAD
			})
		})
	})
}

// Its log goes on, so only the expiry of its status moves its consumers.
func TestReplicaBlocksInItsFeed(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.rate = 3, 2, 300 }, func(c *cluster) {
		c.anyMachine().readOnly = dataDir + "/feeds"
		c.wait(25 * time.Second)
	})
}

func (c *cluster) exhausted(m *machine) bool {
	return slices.ContainsFunc(c.statusOf(m).GetAlerts(), func(alert string) bool { return strings.Contains(alert, "stop copying") })
}

func (c *cluster) fillWithUnconfirmedReadings(until string, done func() bool) {
	c.archive.stalled = true
	for began := c.Now(); !done(); c.wait(time.Second) {
		if c.Now()-began > 2*patience {
			c.archive.stalled = false
			c.wait(time.Second) // for it to find whether its readings are gone
			c.fail("stuck: %s did not come", until)
		}
	}
	c.wait(40 * time.Second) // until trimming its history no longer frees a disk
	c.archive.stalled = false
	// The run's end stalls the consumer again, and what stations have spooled would then fill the disks once more.
	c.await("the end of the backlog", patience, func() bool { return float64(c.history.Pending().Unacked) < c.rate })
	c.wait(3 * time.Second)
}

func TestStalledConsumerFillsOneDisk(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards, s.rate, s.diskBytes = 3, 1, 600, 64<<20 }, func(c *cluster) {
		small := c.anyMachine()
		small.shutDown()
		small.disk.Capacity = 7 << 20
		small.start()
		c.settle()
		c.fillWithUnconfirmedReadings("a full disk", func() bool { return c.exhausted(small) })
	})
}

// The readings that the node can trim are smaller than the copy of its tables that it must write.
func TestAnotherProgramTakesTheLastByte(t *testing.T) {
	scenario(t, 20, func(s *shape) { s.nodes, s.shards, s.rate, s.diskBytes = 3, 1, 1000, 128<<20 }, func(c *cluster) {
		var silent []*meter
		for i := range uint64(50_000) {
			silent = append(silent, &meter{eui: 1<<32 + i, session: c.newSession()})
		}
		c.do("a large fleet", func() { c.register(silent...) })
		small := c.anyMachine()
		small.shutDown()
		small.disk.Capacity = 28 << 20
		small.start()
		c.settle()
		c.archive.stalled = true
		// Few seeds are left so short of room that they stay stuck without it.
		c.await("room for a copy of the tables", patience, func() bool { return slices.Contains(small.disk.Files(dataDir), dataDir+"/spare") })
		c.await("a full disk", 2*patience, func() bool { return c.exhausted(small) })
		c.wait(20 * time.Second)
		// A rewrite of the tables may just have freed most of the disk. Without that, no node could hold them and its reserve.
		c.await("a disk that is half used", patience, func() bool { return small.disk.Used() >= small.disk.Capacity/2 })
		small.disk.Taken = small.disk.Capacity - small.disk.Used()
		c.wait(10 * time.Second)
		c.archive.stalled = false
		c.await("the node's return", patience, small.ready)
	})
}

func TestStalledConsumerFillsAllDisks(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.rate, s.diskBytes = 3, 1, 300, 6<<20 }, func(c *cluster) {
		c.fillWithUnconfirmedReadings("a refusal", func() bool {
			return c.seen[refused(api.RefusalReason_REFUSAL_REASON_DISK_FULL)] > 0 || c.exhausted(c.anyMachine())
		})
	})
}

// It dies as the put returns, or already at the entry that stores the keys, since the put's later steps give it time to try the frames.
func TestLeaderDiesAsLateKeysArrive(t *testing.T) {
	scenario(t, 25, func(s *shape) { threeNodes(s); s.compareEvery, s.fleetSize = 1, 500 }, func(c *cluster) {
		for round := range 4 {
			leader, m := c.leader(), c.meters[c.IntN(len(c.meters))]
			sessions := func() uint64 { return c.replicas.latest[0].totals.Sessions }
			before := sessions()
			c.rejoin(m, c.upTo(6*time.Second))
			c.Run(patience, func() bool { return !m.unknown || round > 0 && sessions() > before })
			leader.kill()
			c.wait(time.Second)
			c.heal()
			c.settle()
		}
	})
}

func TestNoStationMovesForOneCutLink(t *testing.T) {
	scenario(t, 25, threeNodes, func(c *cluster) {
		leader := c.leader()
		c.sever(leader, c.machine(c.stationAwayFrom(leader).node))
		c.wait(5 * time.Second)
		if c.seen[stationMoved] > 0 {
			c.fail("%d stations were asked to move", c.seen[stationMoved])
		}
	})
}

// stationAwayFrom returns one that uses another node.
func (c *cluster) stationAwayFrom(m *machine) *station {
	s := c.stations[0]
	for s.node == m.id { // as if its link broke
		c.clients.After(0, func() { _ = s.stream.Close() })
		c.wait(time.Second)
	}
	return s
}

func TestNodeThatIsCutOffAnswersBeforeReportsTimeOut(t *testing.T) {
	scenario(t, 25, threeNodes, func(c *cluster) {
		m := c.machine(c.stationAwayFrom(c.leader()).node)
		c.watchAnswers()
		c.isolate(m, true, true)
		c.wait(4 * time.Second)
		if c.slowestAnswer > timing.Store*3/4 {
			c.fail("a report waited %v for its answer", c.slowestAnswer)
		}
	})
}

// hangFollowers leaves the first shard a leader that commits nothing.
func (c *cluster) hangFollowers(d time.Duration) {
	leader := c.leader()
	for _, m := range c.active() {
		if m != leader {
			m.hungUntil = c.Now() + d
		}
	}
}

func TestLeaderWhoseCommitsAreLateRefusesAtOnce(t *testing.T) {
	scenario(t, 25, threeNodes, func(c *cluster) {
		c.withoutMajority(func() {
			c.hangFollowers(10 * time.Second)
			c.wait(5 * time.Second)
			c.watchAnswers()
			c.wait(4 * time.Second)
			if c.slowestAnswer > timing.CommitWait {
				c.fail("a report waited %v for its refusal", c.slowestAnswer)
			}
		})
	})
}

// Commands are not refused for late commits, so they are what could fill a leader's memory.
func TestLeaderThatCannotCommitTakesFewCommands(t *testing.T) {
	const calls, mostTaken = 600, 160 // entries of two commands: 16 MB that are proposed, and 64 that wait
	scenario(t, 100, func(s *shape) { s.nodes, s.shards, s.diskBytes = 3, 1, 1<<30 }, func(c *cluster) {
		request := &api.SettleRequest{Name: c.archive.name}
		for i := range uint64(4096) {
			request.Spans = append(request.Spans, &api.Span{From: math.MaxUint64 - i, To: math.MaxUint64 - i})
		}
		leader := c.leader()
		before := len(leader.life.entrySizes)
		c.withoutMajority(func() {
			c.hangFollowers(15 * time.Second)
			for range calls {
				c.chores.Go(func() { _, _ = api.NewFeedClient(channel{c.clients, leader.id, operator}).Settle(c.ctx, request) }) // each times out
				c.wait(10 * ms)
			}
		})
		c.wait(2 * time.Second)
		size := proto.Size(request) // smaller entries have only the stations' and consumers' traffic
		if taken := slices.DeleteFunc(slices.Clone(leader.life.entrySizes[before:]), func(n int) bool { return n < size }); len(taken) > mostTaken || len(taken) == 0 {
			c.fail("%d entries followed %d commands", len(taken), calls)
		}
	})
}

func TestLateCopyOfACommandUndoesNothing(t *testing.T) {
	overtakeEitherCommand(t, threeNodes, func(*machine) {})
}

// The leader loses its place for a moment, too briefly for any connection to be replaced.
func TestCommandOfAnEarlierTermUndoesNothing(t *testing.T) {
	overtakeEitherCommand(t, func(s *shape) { s.nodes, s.shards, s.usualSync = 4, 1, ms }, func(leader *machine) { leader.life.Pause(timing.Abdicate) })
}

func overtakeEitherCommand(t *testing.T, reshape func(*shape), meanwhile func(leader *machine)) {
	t.Parallel()
	for _, late := range []string{"Register", "Unregister"} {
		t.Run(late, func(t *testing.T) {
			scenario(t, 10, reshape, func(c *cluster) { c.overtakeCommand(late == "Register", meanwhile) })
		})
	}
}

// unregisterThrough returns Unregister, with the tickets that it needs.
func unregisterThrough(feed api.FeedClient) func(context.Context, *api.ConsumerRequest) (*api.Consumer, error) {
	return func(ctx context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
		for {
			ticket := must(feed.GetConsumerTicket(ctx, &api.GetConsumerTicketRequest{}))
			if removed, err := feed.Unregister(ctx, &api.ConsumerRequest{Name: r.Name, Ticket: ticket.Ticket}); status.Code(err) != codes.Aborted {
				return removed, err
			}
		}
	}
}

// overtakeCommand holds a command up on its way to the leader, until it has been sent
// again and a later one has undone it. The first copy then arrives, and must do nothing.
func (c *cluster) overtakeCommand(registerIsLate bool, meanwhile func(leader *machine)) {
	leader := c.leader()
	via := c.other(leader)
	for _, m := range c.active() {
		if !slices.Contains(c.topology().Shards[0].Nodes, m.id) {
			via = m // so that the group's own messages are not held up
		}
	}
	feed, request := api.NewFeedClient(channel{c.clients, via.id, operator}), &api.ConsumerRequest{Name: "brief"}
	register := func(ctx context.Context, r *api.ConsumerRequest) (*api.Consumer, error) { return feed.Register(ctx, r) }
	late, later, write := register, unregisterThrough(feed), &commandpb.Command{Op: &commandpb.Command_Register{Register: request.Name}}
	if !registerIsLate {
		late, later, write.Op = later, late, &commandpb.Command_Unregister{Unregister: request.Name}
		c.do("a consumer", func() {
			_, err := feed.Register(c.ctx, request)
			c.check(err)
		})
	}
	var lateErr error
	c.chores.Go(func() { _, lateErr = late(c.ctx, request) })
	encoded := commandpb.Encode(write)
	onItsWay := func() bool {
		return slices.ContainsFunc(via.life.ends, func(e *end) bool {
			return e.far.id == leader.id && slices.ContainsFunc(e.inFlight, func(p packet) bool { return bytes.Contains(p.data, encoded) })
		})
	}
	if !c.Run(patience, onItsWay) { // Register begins with a command that only reads
		c.fail("the command that writes was never sent")
	}
	release := c.holdUp(via, leader)
	c.wait(10 * ms)
	meanwhile(leader)
	c.do("both commands", func() {
		c.check(c.chores.Wait())
		c.check(lateErr)
		_, err := later(c.ctx, request)
		c.check(err)
	})
	c.leader()
	release()
	c.do("the check", func() {
		loop.Sleep(c.ctx, c.clients, time.Second)
		c.insist("GetConsumer", func(ctx context.Context, ch channel) error {
			_, err := api.NewFeedClient(ch).GetConsumer(ctx, request)
			switch gone := status.Code(err) == codes.NotFound; {
			case registerIsLate && gone:
				return nil
			case registerIsLate && err == nil:
				c.fail("a consumer that was removed is back")
			case gone:
				c.fail("a consumer that was registered again is gone")
			}
			return err
		})
	})
}

// A flood on nodes that are short of CPU must be refused, and what is acknowledged resolved in time.
func TestOverload(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.diskBytes = 256 << 20 }, func(c *cluster) {
		for _, m := range c.active() {
			m.life.StepCost = 200*time.Microsecond + c.upTo(ms)
		}
		usual := c.rate
		c.rate = 6000
		c.wait(3 * time.Second)
		c.rate = usual
		c.wait(5 * time.Second)
	})
}
