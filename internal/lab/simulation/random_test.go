package simulation

import (
	"flag"
	"runtime/debug"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/sweep"
)

var (
	seeds     = flag.Int("seeds", usualSeeds, "runs of each random test; the scenarios scale with it")
	firstSeed = flag.Uint64("first", 1, "the first seed")
)

// forSeeds runs n seeds, beside the other tests.
func forSeeds(t *testing.T, n int, play func(c *cluster) error) counts {
	t.Parallel()
	return sweep.Seeds(t, *firstSeed, n, func(seed uint64) (counts, error) {
		c := newCluster(seed)
		err := play(c)
		return c.counts, err
	}, (*counts).add)
}

// vary gives most runs a log so short that checkpoints come every few seconds, and a replica
// that has been away needs a snapshot. Some have the traffic to trim their feeds as often.
func (c *cluster) vary() (warmUp time.Duration) {
	if c.chance(0.7) {
		c.logSizedFor = 256 << 10 << c.IntN(3)
	}
	if c.nodes <= 4 && c.chance(0.1) {
		c.rate, c.diskBytes = 250*float64(c.shards), int64(c.shards)*12<<20
	}
	return c.upTo(8 * time.Second)
}

// singleFaults keeps the conditions of promise 4 throughout, so no verdict may be late.
func singleFaults(c *cluster) error {
	warmUp := c.vary()
	return c.run(func() {
		c.archive.stalled = c.chance(0.6) // so that old readings are read again in the end
		c.wait(warmUp)
		for range 2 {
			c.churn(8 * time.Second)
			switch c.IntN(8) {
			case 0:
				c.addNode()
			case 1:
				if len(c.active()) > 3 {
					c.drainNode(c.anyMachine())
				}
			}
			c.wait(c.spell(2 * time.Second))
			c.strike(faults[c.IntN(len(faults))], c.anyMachine())
			c.wait(c.spell(24 * time.Second))
			c.heal()
			c.settle()
		}
	})
}

// overlappingFaults may take any majority away. Nothing may be lost, and all must heal unaided.
func overlappingFaults(c *cluster) error {
	warmUp := c.vary()
	return c.run(func() {
		c.archive.stalled = c.chance(0.6) // so that old readings are read again in the end
		c.wait(warmUp)
		c.withoutMajority(func() {
			spoilable := c.anyMachine()
			for range 2 + c.IntN(5) {
				c.churn(4 * time.Second)
				f, m := faults[c.IntN(len(faults))], c.anyMachine()
				if f.spoils {
					m = spoilable
				}
				c.strike(f, m)
				c.wait(c.spell(8 * time.Second))
				if c.chance(0.3) {
					c.anyMachine().start()
				}
			}
			if c.chance(0.3) {
				for _, m := range c.active() {
					m.unplug()
				}
			}
		})
	})
}

func TestSingleFaults(t *testing.T) {
	if total := forSeeds(t, *seeds, singleFaults); *seeds >= 50 && min(total.recovered, total.crashes, total.rekeys, total.moves, total.snapshots, total.drops, total.doubts) == 0 {
		t.Errorf("some kind of event never happened: %+v", total)
	}
}

func TestOverlappingFaults(t *testing.T) { forSeeds(t, *seeds, overlappingFaults) }

func TestLargeClusters(t *testing.T) {
	forSeeds(t, *seeds/50, func(c *cluster) error {
		c.nodes = []int{24, 12, 8}[c.IntN(3)]
		c.shards = c.nodes / 2
		return singleFaults(c)
	})
}

func TestSameSeedGivesSameRun(t *testing.T) {
	forSeeds(t, *seeds/25, func(c *cluster) error {
		seed := c.Uint64()
		for _, play := range []func(*cluster) error{singleFaults, overlappingFaults} {
			a, b := newCluster(seed), newCluster(seed)
			_, _ = play(a), play(b) // whether they pass is for the other tests
			if a.Events() != b.Events() || a.counts != b.counts || a.Uint64() != b.Uint64() {
				t.Errorf("seed %d gave %d events and %+v, and then %d and %+v", seed, a.Events(), a.counts, b.Events(), b.counts)
			}
		}
		return nil
	})
}

// TestMain spends memory to save time: a run makes much garbage and keeps little.
func TestMain(m *testing.M) {
	debug.SetGCPercent(300)
	m.Run()
}
