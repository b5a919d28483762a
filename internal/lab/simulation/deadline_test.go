package simulation

import (
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/long"
)

// spareLimit is the deadline for a verdict, less the margin that real machines need.
const spareLimit = timing.Deadline - 2*time.Second

// timeVerdicts plays a script on three nodes, and holds every verdict to spareLimit, as a consumer sees it.
func timeVerdicts(t *testing.T, script func(c *cluster)) {
	t.Helper()
	timeVerdictsOn(t, 25, 3, script)
}

// timeVerdictsOn does so for one seed in every so many.
func timeVerdictsOn(t *testing.T, every, shards int, script func(c *cluster)) {
	long.Skip(t)
	t.Helper()
	var mu sync.Mutex
	var slowest []time.Duration
	forSeeds(t, *seeds/every, func(c *cluster) error {
		c.nodes, c.shards, c.damaged, c.diskBytes = 3, shards, 0.5, int64(shards)*256<<20/3
		return c.run(func() {
			c.wait(timing.Hold + c.upTo(time.Second))
			script(c)
			c.wait(timing.Deadline)
			took := time.Duration(c.history.Interval().ResolveMaxMs * float64(ms))
			mu.Lock()
			slowest = append(slowest, took)
			mu.Unlock()
			if took > spareLimit {
				c.fail("late: a verdict took %v", took)
			}
		})
	})
	slices.Sort(slowest)
	if len(slowest) > 0 {
		n := len(slowest)
		t.Logf("slowest verdict of a run: median %v, 90%% %v, worst %v", slowest[n/2].Round(ms), slowest[n*9/10].Round(ms), slowest[n-1].Round(ms))
	}
}

// takeAway ends a node or puts it out of reach, and brings it back a while later.
func (c *cluster) takeAway(m *machine, away time.Duration) {
	way := c.IntN(4)
	c.note("node %d is away for %v, in way %d", m.id, away, way)
	[]func(){m.kill, m.unplug, func() { m.life.Pause(away) }, func() { c.isolate(m, true, true) }}[way]()
	c.wait(away)
	clear(c.cut)
	m.start()
}

func TestDeadlineWhenAProcessRestartsBesideAPausedNode(t *testing.T) {
	timeVerdicts(t, func(c *cluster) {
		paused := c.anyMachine()
		paused.life.Pause(20 * time.Second)
		c.wait(c.upTo(8 * time.Second))
		restarted := c.other(paused)
		restarted.kill()
		c.wait(c.upTo(time.Second))
		restarted.start()
	})
}

func TestDeadlineWhenASlowDiskBecomesNeeded(t *testing.T) {
	timeVerdicts(t, func(c *cluster) {
		slow := c.anyMachine()
		slow.syncTime = 700 * ms
		c.wait(c.upTo(15 * time.Second))
		c.takeAway(c.other(slow), c.upTo(12*time.Second))
	})
}

// Some seconds after an import, every shard stores the new addresses for its sweep. A vote must not wait behind all of those.
func TestDeadlineWhenASlowDiskBecomesNeededAfterAnImport(t *testing.T) {
	timeVerdictsOn(t, 100, 24, func(c *cluster) {
		for call := range uint64(12) {
			c.registerSilent(call)
		}
		slow := c.anyMachine()
		lost := c.other(slow)
		c.wait(time.Second)
		slow.syncTime, slow.byteTime = 500*ms, 1500*time.Nanosecond
		before := len(lost.life.entrySizes)
		c.await("the call for sweeps", patience, func() bool {
			return slices.ContainsFunc(lost.life.entrySizes[before:], func(size int) bool { return size > 32<<10 })
		})
		c.wait(time.Second)
		c.takeAway(lost, timing.Deadline)
		slow.byteTime = 0
	})
}

func TestDeadlineOnLongRoundTrips(t *testing.T) {
	timeVerdicts(t, func(c *cluster) {
		c.latency = 80*ms + c.upTo(100*ms) // to stations and consumers too
		c.wait(5 * time.Second)
		c.takeAway(c.anyMachine(), c.upTo(12*time.Second))
	})
}

func TestDeadlineUnderOverload(t *testing.T) {
	timeVerdicts(t, func(c *cluster) {
		for _, m := range c.active() {
			m.life.StepCost = 500*time.Microsecond + c.upTo(3*ms)
		}
		c.wait(timing.Deadline)
	})
}

func TestDeadlineWhenFeedsRotBesideAnOutage(t *testing.T) {
	timeVerdicts(t, func(c *cluster) {
		rotten := c.anyMachine()
		rotten.kill()
		for range 1 + c.IntN(20) {
			rotten.disk.Rot(dataDir + "/feeds")
		}
		rotten.start()
		c.await("its return", patience, rotten.ready)
		c.wait(c.spell(2 * time.Second))
		c.takeAway(c.other(rotten), c.upTo(12*time.Second))
	})
}

func TestConsumersLeaveASlowDisk(t *testing.T) {
	scenario(t, 25, threeNodes, func(c *cluster) {
		slow := c.anyMachine()
		slow.syncTime = 500 * ms
		c.wait(8 * time.Second)
		c.do("a read", func() {
			err := c.readFrom(slow.id, api.Feed_ReadVerdicts_FullMethodName, &api.Cursor{}, func(stream *call) (bool, error) {
				return false, stream.RecvMsg(new(api.VerdictBatch))
			})
			if status.Code(err) != codes.Unavailable {
				c.fail("a node that has given up leading for its disk answered %v", err)
			}
		})
	})
}

func TestLeadersReturnOverLongRoundTripsOnlyAfterACalm(t *testing.T) {
	scenario(t, 25, threeNodes, func(c *cluster) {
		usual := c.leader()
		c.latency = 80*ms + c.upTo(40*ms)
		c.wait(5 * time.Second)
		usual.life.Pause(6 * time.Second)
		c.wait(6*time.Second + timing.Rebalance - 2*time.Second)
		if replicas := c.statusOf(usual).GetReplicas(); len(replicas) == 0 || replicas[0].Leader == usual.id {
			c.fail("the node does not answer, or has its shard back already: %v", replicas)
		}
		c.leader()
	})
}

// Nodes that replay a long log take no turns for seconds, as if they were paused.
func TestDeadlineWhenAllNodesAreSlowToStart(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.damaged = 3, 3, 0.5 }, func(c *cluster) {
		c.wait(timing.Hold + c.upTo(time.Second))
		all, from := c.active(), c.wall()
		for _, m := range all {
			m.unplug()
		}
		for _, m := range all {
			m.start()
		}
		var owed []func() bool
		for _, s := range c.stations {
			for id, o := range s.unjudged {
				if o.acked {
					owed = append(owed, func() bool { return s.unjudged[id] != nil })
				}
			}
		}
		startedAt := c.Now()
		for _, m := range all {
			for m.life.node == nil {
				c.wait(ms)
			}
			m.life.Pause(6500 * ms)
		}
		c.history.Excuse(from, c.wall().Add(6500*ms))
		c.wait(startedAt + timing.Deadline - c.Now())
		if len(owed) == 0 || slices.ContainsFunc(owed, func(still func() bool) bool { return still() }) {
			c.fail("of %d reports that waited, some have no verdict %v after the nodes were started", len(owed), timing.Deadline)
		}
	})
}
