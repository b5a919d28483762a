package simulation

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/hosted"
)

// A processor works on each byte that it receives, and on each that it applies. A leader has also checked those, and
// searched. As on real nodes, about half of the work of one among three is then that of its followers.
func (l *life) workOn(in hosted.Inspection) {
	const leading, mostOfReports = 8, 512 // larger entries are a sweep's
	work := min(len(in.Entry), mostOfReports)
	if l.Slowness > 0 && in.Replica.Replica.Status().Leading {
		work += leading * work
	}
	l.Work(work)
}

// usualSlowness fills a node's processor to about three fifths, in a cluster that paced has shaped.
const usualSlowness = 7 * time.Microsecond

// supply takes a step of a task for as much work as 16 bytes.
func (l *life) supply(bool) fitness.Supply {
	return fitness.Supply{Cores: 2, Clock: float64(usualSlowness) / float64(cmp.Or(l.Slowness, usualSlowness)+l.StepCost/16)}
}

func paced(nodes int) func(*shape) {
	return func(s *shape) {
		s.nodes, s.shards, s.rate, s.damaged = nodes, 4*nodes, 20*float64(nodes), 0.1
		s.usualSync, s.diskBytes, s.compareEvery, s.deadAfter = ms, 1<<30, 1<<20, 20*time.Second
	}
}

// runAt gives a machine's processor a share of the usual speed.
func (m *machine) runAt(speed float64) {
	m.life.Slowness = time.Duration(float64(usualSlowness) / speed)
}

func (c *cluster) startProcessors() {
	for _, m := range c.active() {
		m.runAt(1)
	}
	c.wait(5 * time.Second)
}

// leaders looks inside the nodes, since a slow one is slow to give its status. It returns the term of each shard, and how many each node leads.
func (c *cluster) leaders() (terms map[int]uint64, led map[uint32]int) {
	terms, led = map[int]uint64{}, map[uint32]int{}
	by := map[int]uint32{}
	for _, m := range c.active() {
		for _, s := range m.life.shards {
			if status, number := s.Replica.Status(), m.life.numbers[s]; status.Leading && status.Term > terms[number] {
				terms[number], by[number] = status.Term, m.id
			}
		}
	}
	for _, node := range by {
		led[node]++
	}
	return terms, led
}

// moves lets time pass, and counts the changes of leader and of topology meanwhile.
func (c *cluster) moves(d time.Duration) uint64 {
	before, _ := c.leaders()
	version := c.topology().Version
	c.wait(d)
	return c.termsSince(before) + c.topology().Version - version
}

func (c *cluster) termsSince(before map[int]uint64) (count uint64) {
	now, _ := c.leaders()
	for shard, term := range now {
		count += term - before[shard]
	}
	return count
}

func (c *cluster) requirePromptAnswers(d time.Duration) {
	c.watchAnswers()
	if c.wait(d); c.slowestAnswer > 2*time.Second {
		_, led := c.leaders()
		c.fail("an answer took %v, while the nodes led %v", c.slowestAnswer, led)
	}
}

func TestWorkLeavesASlowProcessorAndComesBack(t *testing.T) {
	scenario(t, 25, paced(3), func(c *cluster) {
		c.startProcessors()
		slow, speed := c.anyMachine(), pick(c, 0.3, 0.2, 0.1)
		slow.runAt(speed)
		c.wait(5 * time.Second)
		if _, led := c.leaders(); led[slow.id] > 2 || led[slow.id] > 0 && speed < 0.3 {
			c.fail("5 s after node %d fell to %g of its speed, the nodes led %v", slow.id, speed, led)
		}
		c.wait(5 * time.Second)
		c.requirePromptAnswers(20 * time.Second)
		slow.runAt(1)
		c.await("its share of the leaders", 2*patience, func() bool { _, led := c.leaders(); return led[slow.id] == 4 })
	})
}

// As when a neighbour takes its caches: the machine offers all its cores, and each does less.
func TestWorkLeavesAProcessorThatOnlySeemsSound(t *testing.T) {
	scenario(t, 50, func(s *shape) { paced(3)(s); s.hiddenSlowness = true }, func(c *cluster) {
		c.startProcessors()
		slow, speed := c.anyMachine(), pick(c, 0.4, 0.3, 0.2)
		slow.runAt(speed)
		c.wait(10 * time.Second)
		if _, led := c.leaders(); led[slow.id] > 3 {
			c.fail("10 s after node %d fell to %g of its speed, the nodes led %v", slow.id, speed, led)
		}
		c.wait(5 * time.Second)
		c.requirePromptAnswers(20 * time.Second)
		slow.runAt(1)
		c.await("its share of the leaders", 2*patience, func() bool { _, led := c.leaders(); return led[slow.id] == 4 })
	})
}

// Its own handover takes several turns, and each takes it a second.
func TestFollowersTakeOverFromAStarvedLeader(t *testing.T) {
	scenario(t, 25, paced(3), func(c *cluster) {
		c.startProcessors()
		starved, others := c.anyMachine(), true
		starved.runAt(0.02)
		c.wait(4 * time.Second)
		for _, m := range c.active() {
			leads := len(slices.DeleteFunc(slices.Clone(m.life.shards), func(s *hosted.Shard) bool { return !s.Replica.Status().Leading }))
			others = others && (m == starved || leads == c.shards/2)
		}
		if _, led := c.leaders(); !others {
			c.fail("4 s after node %d was starved, the nodes led %v", starved.id, led)
		}
		starved.runAt(1)
	})
}

func TestTheMovingEndsOnUnequalProcessors(t *testing.T) {
	scenario(t, 100, paced(4), func(c *cluster) {
		c.startProcessors()
		all := c.active()
		slowest := all[0]
		slowest.runAt(0.25 + 0.15*c.Float64())
		all[1].runAt(0.8)
		c.wait(150 * time.Second)
		// It may still try a step more in that time, which moves a few leaders there and back.
		if moves := c.moves(time.Minute); moves > 6 {
			c.fail("after 150 s, there were still %d moves in a minute", moves)
		}
		c.requirePromptAnswers(10 * time.Second)
		holds := func(m *machine) int {
			return len(slices.DeleteFunc(slices.Clone(c.topology().Shards), func(p *api.Placement) bool { return !slices.Contains(p.Nodes, m.id) }))
		}
		if _, led := c.leaders(); holds(slowest) >= holds(all[3]) || led[all[1].id] == 0 || topology.Share(topology.Find(c.topology(), all[3].id)) < topology.FullShare {
			c.fail("the nodes lead %v, and the slowest holds %d replicas beside a sound one's %d", led, holds(slowest), holds(all[3]))
		}
	})
}

func TestNothingMovesWhenEveryProcessorIsBusy(t *testing.T) {
	scenario(t, 50, paced(3), func(c *cluster) {
		c.startProcessors()
		before, _ := c.leaders()
		for range 10 {
			speed := 0.6 + 0.2*c.Float64()
			for _, m := range c.active() {
				m.runAt(speed)
			}
			c.wait(3 * time.Second)
		}
		if after, _ := c.leaders(); !maps.Equal(before, after) {
			c.fail("the shards' terms went from %v to %v", before, after)
		}
	})
}

// BenchmarkChangingSpeeds compares policies for moving work: see journal/work-follows-pace.md. Each minute, another of three processors is slow.
func BenchmarkChangingSpeeds(b *testing.B) {
	for name, usual := range map[string]float64{"roomy": 1, "tight": 0.7} {
		b.Run(name, func(b *testing.B) {
			var late, moves uint64
			for seed := uint64(1); b.Loop(); seed++ {
				c := newCluster(seed)
				paced(3)(&c.shape)
				_ = c.run(func() { // a policy may well miss deadlines
					c.wait(5 * time.Second)
					before, _ := c.leaders()
					defer func() { moves += c.termsSince(before) }()
					for range 3 {
						for _, m := range c.active() {
							m.runAt(usual)
						}
						c.anyMachine().runAt(usual * pick(c, 0.7, 0.6, 0.5, 0.4))
						for range 60 {
							c.slowestAnswer = 0
							if c.wait(time.Second); c.slowestAnswer > timing.Queue {
								late++
							}
						}
					}
				})
			}
			b.ReportMetric(float64(late)/float64(b.N), "late-s/op")
			b.ReportMetric(float64(moves)/float64(b.N), "moves/op")
		})
	}
}
