package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// healthAt is `reweave status --nodes-only` at one node. It returns nil if that does not answer.
func (c *cluster) healthAt(m *machine) (report *health.Report) {
	c.do("the cluster's status", func() {
		ctx, cancel := c.clients.WithTimeout(c.ctx, 3*time.Second)
		defer cancel()
		if s, err := api.NewAdminClient(channel{c.clients, m.id, operator}).GetStatus(ctx, &api.StatusRequest{}); err == nil {
			report = new(health.Assess(s, c.wall()).OfNodes())
		}
	})
	return report
}

// One node has a fault of any kind, and the disk of a second hangs. What the audit has seen acknowledged decides what status must say.
func TestStatusIsUnavailableWheneverNothingIsAcknowledged(t *testing.T) {
	const settling, watched = 6 * time.Second, 8 * time.Second
	scenario(t, 25, threeNodes, func(c *cluster) {
		first := c.anyMachine()
		second := c.other(first)
		c.withoutMajority(func() {
			if c.chance(0.5) {
				first.kill()
			} else {
				c.strike(pick(c, slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.spoils })...), first)
			}
			second.syncTime = 400 * ms // so that it hands its shard over before it hangs
			c.wait(settling)
			second.syncTime = 3 * (settling + watched) // only its syncs hang, so it still answers the leader
			c.wait(settling)
			before := c.history.Progress().Acked
			c.wait(watched)
			for _, m := range c.active() {
				switch r := c.healthAt(m); {
				case r == nil:
				case r.Groups[0].State != health.Unavailable && c.history.Progress().Acked == before:
					c.fail("nothing is acknowledged, and node %d says:\n%s", m.id, r)
				case r.State == health.Healthy:
					c.fail("a disk hangs, and node %d says:\n%s", m.id, r)
				}
			}
			hang := second.syncTime
			second.syncTime = c.usualSync
			c.wait(hang) // for the sync that is under way
		})
	})
}

func TestEveryNodeCallsACutLinkDegraded(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 3, 3 }, func(c *cluster) {
		end := c.anyMachine()
		c.sever(end, c.other(end))
		c.wait(15 * time.Second)
		for _, m := range c.active() {
			r := c.healthAt(m)
			if r == nil || r.State != health.Degraded || r.Answering() != 3 || !slices.ContainsFunc(r.Problems, func(p health.Problem) bool { return p.Kind == "link_cut" }) {
				c.fail("node %d says:\n%s", m.id, r)
			}
		}
	})
}

// The histograms of ReweaveDeadlineMissed and ReweaveStoodStill.
const byShardsClock, byTimeOfDay = "reweave_resolve_seconds", "reweave_standstill_wait_seconds"

// lateByMetrics is what an alert counts.
func (c *cluster) lateByMetrics(histogram string) (late uint64) {
	for _, m := range c.active() {
		for _, family := range must(m.life.node.Metrics().Registry().Gather()) {
			waits := family.Metric[0].GetHistogram()
			for _, b := range waits.GetBucket() {
				if family.GetName() == histogram && b.GetUpperBound() == timing.Deadline.Seconds() {
					late += waits.GetSampleCount() - b.GetCumulativeCount()
				}
			}
		}
	}
	return late
}

func TestTheTimeForWhichAllNodesWereDownCountsAsAWait(t *testing.T) {
	for _, down := range []time.Duration{0, 2 * timing.Deadline} {
		t.Run(down.String(), func(t *testing.T) {
			scenario(t, 100, func(s *shape) { s.nodes, s.shards, s.damaged = 3, 3, 0.5 }, func(c *cluster) {
				for _, m := range c.active() {
					m.stepClock(-m.skew) // only the time of day can measure an outage
				}
				c.wait(timing.Deadline)
				c.withoutMajority(func() {
					for _, m := range c.active() {
						m.kill()
					}
					c.wait(down)
				})
				c.wait(timing.Deadline)
				if late := c.lateByMetrics(byTimeOfDay); (late > 0) != (down > timing.Deadline) {
					c.fail("the metrics count %d late verdicts", late)
				}
			})
		})
	}
}

func TestAClockThatIsSetDuringAQuickRestartMakesNoVerdictLate(t *testing.T) {
	long.Skip(t)
	var late uint64
	c := newCluster(1)
	c.nodes, c.shards, c.damaged = 3, 3, 0.5
	err := c.run(func() {
		c.wait(timing.Deadline)
		c.withoutMajority(func() {
			for _, m := range c.active() {
				m.kill()
				m.stepClock(time.Minute)
			}
		})
		c.wait(timing.Deadline)
		late = c.lateByMetrics(byShardsClock)
	})
	if err != nil {
		t.Fatal(err)
	}
	if late > 0 {
		t.Errorf("the metrics count %d late verdicts", late)
	}
}

func TestAStatusWaitsForNoRead(t *testing.T) {
	scenario(t, 100, fillsFiles(3), func(c *cluster) {
		m := c.leader()
		c.awaitReadingFiles(m, 1)
		c.clients.After(0, c.stopFleet)
		c.wait(10 * time.Second)
		m.shutDown() // so that only the last few readings are in memory
		m.start()
		c.settle()
		c.leader()
		m.disk.Fault = func(op fake.Op, path string) error {
			if op == fake.Read && strings.HasPrefix(path, dataDir+"/feeds") {
				loop.Sleep(c.ctx, m.life, 10*time.Second)
			}
			return nil
		}
		c.do("a status", func() {
			ctx, cancel := c.clients.WithTimeout(c.ctx, time.Second)
			defer cancel()
			_, err := peerpb.NewPeerClient(channel{c.clients, m.id, operator}).GetStatus(ctx, &api.StatusRequest{Detail: true})
			c.check(err)
		})
		m.disk.Fault = m.fault
	})
}
