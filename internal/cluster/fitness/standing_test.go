package fitness

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// use has each node use a part of its core, and wait for it, as a function says.
func (c *cluster) use(load func(node int) (cores float64, wait time.Duration)) {
	c.strain = func(node int, o *Observations) bool {
		cores, wait := load(node)
		o.CPU, o.Queued = c.judges[node].cores.spent+time.Duration(cores*float64(timing.Watch)), wait
		return true
	}
}

func even(cores float64, wait time.Duration) func(int) (float64, time.Duration) {
	return func(int) (float64, time.Duration) { return cores, wait }
}

// As when a neighbour takes its caches: its machine offers as much as the others', and each step frees a fifth of it.
func TestAFullNodeBesidePeersWithRoomGivesUpWhatItMustAndNoMore(t *testing.T) {
	for wants, steps := range map[float64]uint32{0.9: 0, 1.05: 1, 1.25: 2} {
		c := newCluster()
		c.use(even(0.55, 5*ms))
		c.run(10 * time.Second)
		c.use(func(node int) (float64, time.Duration) {
			switch left := wants - 0.2*float64(c.relief(0).Steps); {
			case node > 0:
				return 0.55, 5 * ms
			case left >= 1:
				return 1, 150 * ms
			default:
				return left, 10 * ms
			}
		})
		if c.run(5 * time.Second); c.relief(0).Aside() != (steps > 0) {
			t.Errorf("5 s after it came to want %g cores, it has %+v", wants, c.relief(0))
		}
		if c.run(time.Hour); c.relief(0).Steps != steps || c.changes[0] != int(steps) {
			t.Errorf("wanting %g cores, it changed %d times, and has %+v", wants, c.changes[0], c.relief(0))
		}
		c.use(even(0.55, 5*ms))
		if c.run(15 * time.Second); c.relief(0).Steps > 0 {
			t.Errorf("well again, it has %+v", c.relief(0))
		}
	}
}

func TestAFullNodeThatRefusesReportsGivesUpEverythingAtOnce(t *testing.T) {
	c := newCluster()
	c.use(func(node int) (float64, time.Duration) {
		return max(float64(1-node), 0.3), time.Duration(1-min(node, 1)) * time.Second
	})
	if c.run(5 * time.Second); c.changes[0] != 1 || c.relief(0).Weight() > 0 {
		t.Errorf("it changed %d times, and has %+v", c.changes[0], c.relief(0))
	}
}

func TestAFullNodeGivesWorkToPeersWithLittleRoomOnlyIfTheyArePrompt(t *testing.T) {
	for wait, moves := range map[time.Duration]bool{20 * ms: true, 100 * ms: false} {
		c := newCluster()
		c.use(func(node int) (float64, time.Duration) {
			if node > 0 {
				return 0.85, wait
			}
			return 1, 400 * ms
		})
		if c.run(time.Minute); c.moved() != moves {
			t.Errorf("beside peers that wait %v, it has %+v", wait, c.relief(0))
		}
	}
}

func TestTheLastQueueOfAnEvenOverloadMovesNothing(t *testing.T) {
	c := newCluster()
	for range 10 {
		c.use(even(1, 700*ms))
		c.run(20 * time.Second)
		c.use(func(node int) (float64, time.Duration) {
			return max(float64(1-node), 0.4), time.Duration(1-min(node, 1)) * time.Second
		})
		c.run(2 * time.Second)
		c.use(even(0.4, 5*ms))
		c.run(5 * time.Second)
	}
	if c.moved() {
		t.Errorf("the nodes changed their minds %v times", c.changes)
	}
}

func TestTheBusiestOfNodesThatShareTheirProcessorsKeepsItsWork(t *testing.T) {
	c := newCluster()
	c.speeds = []float64{0.65, 0.2, 0.2}
	c.use(func(node int) (float64, time.Duration) {
		return c.speeds[node] - 0.05, time.Duration(1-min(node, 1)) * time.Second
	})
	if c.run(time.Minute); c.moved() {
		t.Errorf("the nodes changed their minds %v times", c.changes)
	}
}

func TestANodeWithHalfOfTheSpeedAndOfTheReplicasLeadsItsShareOfThem(t *testing.T) {
	c := newCluster()
	c.lateUnder(allSteps)
	c.run(4 * time.Second)
	c.speeds[0] = 0.5
	c.use(func(node int) (float64, time.Duration) { return 0.9 * c.speeds[node], 5 * ms })
	loaded := c.strain
	c.strain = func(node int, o *Observations) bool {
		o.Spared = 1 - c.speeds[node]
		return loaded(node, o)
	}
	if c.run(time.Minute); c.relief(0).Weight() != FullWeight || !c.relief(0).Aside() {
		t.Errorf("it has %+v", c.relief(0))
	}
}
