package simulation

import (
	"flag"
	"fmt"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/lab/sweep"
	"fernmoor.example/reweave/internal/replica/consensus"
)

var (
	seeds     = flag.Int("seeds", 300, "runs of the random test with the toy machine; the other tests scale with it")
	firstSeed = flag.Uint64("first", 1, "the first seed")
)

func forSeeds(t *testing.T, n int, run func(seed uint64) (*world, error)) counts {
	return sweep.Seeds(t, *firstSeed, n, func(seed uint64) (counts, error) {
		w, err := run(seed)
		w.counts.digests = w.digest
		return w.counts, err
	}, (*counts).add)
}

func randomRun(seed uint64, newMachine func(*world) machine, bug plantedBug) (*world, error) {
	w := newWorld(seed, newMachine)
	w.bug, w.keepVote = bug, voteTimes[seed%4/3]
	return w, w.play(3+int(seed%3), []id{1, 2, 3}, func() { w.storm(20 * time.Second) })
}

// markedRun adds the rare overlap in which only a pledge stands between an old disk and a lost write:
// one replica is behind, the leader fails, and the third gets an old disk while its machine stays up.
func markedRun(seed uint64, newMachine func(*world) machine, bug plantedBug) (*world, error) {
	w := newWorld(seed, newMachine)
	w.bug = bug
	calm := false
	overlap := func(n *node) {
		leader, behind := w.leader(), w.anyNode()
		if leader == nil {
			return
		}
		behind.pause()
		w.after(w.upTo(2*time.Second), func() {
			if !calm && w.mayLoseData(n) {
				leader.crash()
				w.restartLater(leader)
				n.exit()
				w.rollBack(n)
				n.start()
			}
			behind.resume()
		})
	}
	return w, w.play(3, []id{1, 2, 3}, func() {
		w.storm(20*time.Second, overlap, overlap)
		calm = true
	})
}

func TestRandomFaults(t *testing.T) {
	t.Run("toy", func(t *testing.T) {
		c := forSeeds(t, *seeds, func(seed uint64) (*world, error) { return randomRun(seed, newToy, noBug) })
		if *seeds >= 100 && min(c.acks, c.terms, c.crashes, c.badDisks, c.snapshots, c.drops, c.changes, c.skips) == 0 {
			t.Errorf("some kind of event never happened: %+v", c)
		}
	})
	t.Run("restored", func(t *testing.T) {
		forSeeds(t, *seeds/4, func(seed uint64) (*world, error) {
			w := newWorld(2<<32+seed, newToy)
			w.restored, w.keepVote = true, voteTimes[seed%4/3]
			for node := range trioNodes + 1 { // however they lie, every move must end
				w.zones[node] = fmt.Sprint(w.IntN(3))
			}
			return w, w.play(3+int(seed%3), trio, func() { w.storm(20 * time.Second) })
		})
	})
	t.Run("marks", func(t *testing.T) {
		forSeeds(t, *seeds, func(seed uint64) (*world, error) { return markedRun(seed, newToy, noBug) })
	})
	t.Run("shard", func(t *testing.T) {
		forSeeds(t, *seeds*2/3, func(seed uint64) (*world, error) { return randomRun(1<<32+seed, realShards(), noBug) })
	})
}

func forcedRun(seed uint64, newMachine func(*world) machine, bug plantedBug) (*world, error) {
	w := newWorld(seed, newMachine)
	w.forced, w.bug = true, bug
	return w, w.play(3+int(seed%3), []id{1, 2, 3}, func() {
		w.storm(20*time.Second, w.force, w.force)
		w.endForces()
	})
}

func (w *world) force(n *node) {
	w.note("force node %d", n.id)
	n.do(func(l *life) { l.core.Force() })
}

// endForces gives the one further Force that an ill-timed one may call for.
func (w *world) endForces() {
	w.mend()
	w.wait(12 * time.Second) // for the messages that are still on their way
	if w.leader() == nil {
		w.force(w.node(w.members[0]))
	}
	w.settle()
	era, _ := consensus.Era(w.node(w.members[0]).status().Lineage)
	w.counts.forces = int(era)
}

// However ill-timed a Force is, the group must end as one, lose only what the
// survivor lacked, and hold no reading twice.
func TestRandomForces(t *testing.T) {
	t.Run("toy", func(t *testing.T) {
		c := forSeeds(t, *seeds/4, func(seed uint64) (*world, error) { return forcedRun(seed, newToy, noBug) })
		if *seeds >= 300 && min(c.forces, c.inherited) == 0 {
			t.Errorf("no Force had anything to keep: %+v", c)
		}
	})
	t.Run("shard", func(t *testing.T) {
		forSeeds(t, *seeds/12, func(seed uint64) (*world, error) { return forcedRun(1<<32+seed, realShards(), noBug) })
	})
}

func TestSameSeedGivesSameRun(t *testing.T) {
	for seed := range uint64(3) {
		a, errA := randomRun(seed, realShards(), noBug)
		b, errB := randomRun(seed, realShards(), noBug)
		if errA != nil || errB != nil || a.digest != b.digest || a.now != b.now {
			t.Errorf("seed %d: messages %x and %x, errors %v and %v", seed, a.digest, b.digest, errA, errB)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	long.Skip(t)
	forgetful := func(w *world) machine {
		m := newToy(w).(*toy)
		m.dedupOutsideLog = true
		return m
	}
	for name, c := range map[string]struct {
		run        func(uint64, func(*world) machine, plantedBug) (*world, error)
		newMachine func(*world) machine
		bug        plantedBug
		symptom    string
	}{
		"acknowledgement before fsync":  {randomRun, newToy, ackBeforeFsync, "lost:"},
		"vote before catching up":       {randomRun, newToy, voteBeforeCatchingUp, "lost:"},
		"a mark that is never renewed":  {markedRun, newToy, pledgeNeverRenewed, "lost:"},
		"rosters that name nobody":      {movedRun, newToy, rostersNameNobody, "lost:"},
		"a gap that is not told":        {gappedRun, newToy, gapUntold, "stuck:"},
		"a skip past what is backed":    {gappedRun, newToy, skipTooFar, "stuck:"},
		"a Vouch for a bad disk":        {vouchedRun, newToy, vouchForBadDisk, "lost:"},
		"dedup outside the log":         {randomRun, forgetful, noBug, "delivered twice:"},
		"dedup outside the log, forced": {forcedRun, forgetful, noBug, "delivered twice:"},
		"a Force that drops its tail":   {forcedRun, newToy, forceDropsTail, "lost:"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const budget = 300 // as many seeds as a plain run of the tests has
			for seed := range uint64(budget) {
				if _, err := c.run(1+seed, c.newMachine, c.bug); strings.Contains(fmt.Sprint(err), c.symptom) {
					t.Logf("seed %d %s", 1+seed, strings.SplitN(err.Error(), "\n", 2)[0])
					return
				}
			}
			t.Errorf("%d seeds did not show it", budget)
		})
	}
}

// TestMain spends memory to save time: a run makes much garbage and keeps little.
func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	long.Shorten(seeds, 15)
	m.Run()
}
