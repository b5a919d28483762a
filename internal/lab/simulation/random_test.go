package simulation

import (
	"flag"
	"reflect"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/lab/sweep"
)

var (
	seeds     = flag.Int("seeds", usualSeeds, "runs of each random test, which has two thirds as many by default; the scenarios scale with it")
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

// singleFaults keeps the conditions of promise 4 throughout, so no verdict may be late.
func singleFaults(c *cluster) error {
	warmUp := c.vary()
	return c.run(func() {
		c.warmUp(warmUp)
		for range 2 {
			c.stir(8 * time.Second)
			switch c.IntN(8) {
			case 0:
				c.addNode()
			case 1:
				if len(c.active()) > 3 {
					c.drainNode(c.anyMachine())
				}
			}
			c.wait(c.spell(2 * time.Second))
			c.maybeSplit()
			c.strike(c.nextFault(), c.anyMachine())
			c.wait(c.spell(24 * time.Second))
			c.heal()
			c.settle()
		}
	})
}

// overlappingFaults may take any majority away. Nothing may be lost, and all must heal unaided.
func overlappingFaults(c *cluster) error {
	c.Uint64() // so that its traffic is not that of singleFaults with the same seed
	warmUp := c.vary()
	return c.run(func() {
		c.warmUp(warmUp)
		next := drawFrom(c, episodes, func(e episode) float64 { return e.weight })
		for range pick(c, 1, 2) {
			c.stir(4 * time.Second)
			e := next()
			c.note("%s", e.name)
			c.see("episode: " + e.name)
			c.throughFaults(func() { e.play(c) })
		}
	})
}

func (c *cluster) warmUp(d time.Duration) {
	c.archive.stalled = c.chance(0.3)
	c.stir(d)
	c.wait(d)
}

// randomRuns says what its runs never reached. With enough of them, it fails if that is something that it is there for.
func randomRuns(t *testing.T, play func(*cluster) error, alsoWanted ...string) {
	n := *seeds * 2 / 3 // each costs more than a scenario does
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "seeds" {
			n = *seeds
		}
	})
	total := forSeeds(t, n, play)
	t.Logf("what happened:%s", total.table())
	t.Logf("no seed reached: %q", total.unseen(everyOutcome()...))
	missed := total.unseen("node: crashes", "meter: rejoins", stationMoved, snapshotInstalled, spanInDoubt, "time: leaps", "operator: makes an upgrade final", shardSplit, searchedAgain, backupRestored)
	missed = append(missed, total.unseen(alsoWanted...)...)
	if *seeds >= 50 && chosenMix == nil && !t.Failed() && (total.recovered == 0 || len(missed) > 0) {
		t.Errorf("%d readings were recovered, and these never happened: %q", total.recovered, missed)
	}
}

func TestSingleFaults(t *testing.T) { randomRuns(t, singleFaults, replicaDropped) }

func TestOverlappingFaults(t *testing.T) { randomRuns(t, overlappingFaults) }

func TestLargeClusters(t *testing.T) {
	long.Skip(t)
	forSeeds(t, *seeds/50, func(c *cluster) error {
		c.nodes = []int{24, 12, 8}[c.IntN(3)]
		c.shards = c.nodes / 2
		return singleFaults(c)
	})
}

func TestSameSeedGivesSameRun(t *testing.T) {
	long.Skip(t)
	forSeeds(t, *seeds/50, func(c *cluster) error {
		seed := c.Uint64()
		for _, play := range []func(*cluster) error{singleFaults, overlappingFaults} {
			a, b := newCluster(seed), newCluster(seed)
			_, _ = play(a), play(b) // whether they pass is for the other tests
			if a.Events() != b.Events() || !reflect.DeepEqual(a.counts, b.counts) || a.Uint64() != b.Uint64() {
				t.Errorf("seed %d gave %d events and %+v, and then %d and %+v", seed, a.Events(), a.counts, b.Events(), b.counts)
			}
		}
		return nil
	})
}

// TestMain spends memory to save time: a run makes much garbage and keeps little.
func TestMain(m *testing.M) {
	debug.SetGCPercent(300)
	hugepage.Prefer(runtime.GOMAXPROCS(0) * 256 << 20)
	long.Shorten(seeds, 3)
	m.Run()
}
