package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// compact has every running replica give up its log, so that one which is behind needs a snapshot.
func (w *world) compact() {
	for _, n := range w.nodes {
		n.do(func(l *life) { l.checkpoint(false) })
	}
}

// fallBehind leaves a node down, and so far behind that it would take an hour to catch up, by snapshot or by entries.
func (w *world) fallBehind(n *node) {
	n.kill()
	w.wait(5 * time.Second)
	w.snapshotTakes = time.Hour
	if w.chance(0.5) {
		w.compact()
	} else {
		missed := w.leader().status().Commit
		w.intercept = func(_, to id, m consensus.Message) bool {
			return to == n.id && m.Kind == consensus.Append && m.Log.Index < missed && m.Log.Index <= n.status().LastIndex
		}
	}
	w.wait(time.Second)
}

// leaveGap ends with a and c serving, b down, and a gap in the log of c.
func (w *world) leaveGap() (a, b, c *node) {
	a, b, c = w.cast()
	w.fallBehind(c)
	b.kill()
	c.start()
	w.wait(100 * ms)
	w.requireService()
	if s := c.status(); !s.Gap || s.Current {
		w.fail("node %d has no gap, or serves consumers with one", c.id)
	}
	return a, b, c
}

// requireService fails the run unless the group serves within restartLimit, and for a second from then on.
func (w *world) requireService() {
	w.awaitAck(restartLimit)
	w.longestGap(time.Second)
}

func gapScenario(t *testing.T, script func(w *world)) {
	t.Helper()
	scenarioWith(t, timing.PledgesLast, realShards, script)
}

func TestReturningNodeSkipsWhatItMissed(t *testing.T) {
	gapScenario(t, func(w *world) {
		a, b, c := w.cast()
		w.fallBehind(c)
		w.after(w.spell(2*time.Second), func() { outages[w.IntN(len(outages))](b) }) // perhaps in the middle of a snapshot
		if w.chance(0.5) {
			a.kill()
		}
		w.start(a, c)
		w.wait(2100 * ms)
		w.requireService()
		for _, n := range []*node{c, a} {
			w.compact()
			w.wait(w.spell(time.Second))
			n.kill()
			n.start()
			w.wait(100 * ms)
			w.requireService()
		}
	})
}

func TestNoNodeSkipsWhileOthersCommit(t *testing.T) {
	gapScenario(t, func(w *world) {
		n := w.anyNode()
		w.fallBehind(n)
		n.start()
		w.longestGap(5 * time.Second)
		if w.counts.skips > 0 {
			w.fail("node %d skipped", n.id)
		}
	})
}

func TestSlowDiskThatHasStoodAsideSkips(t *testing.T) {
	gapScenario(t, func(w *world) {
		slow, lost, _ := w.cast()
		slow.slowDown(300 * ms)
		slow.shedding, slow.overgrown = true, true
		w.snapshotTakes = time.Hour
		w.wait(3 * time.Second)
		had := slow.status().LastIndex
		w.wait(4 * time.Second)
		if slow.status().LastIndex != had {
			w.fail("node %d takes entries", slow.id)
		}
		if w.chance(0.5) {
			w.compact()
			w.wait(time.Second)
		}
		outages[w.IntN(len(outages))](lost)
		w.wait(verdictLimit)
		if w.slowestVerdict > spareLimit || w.now-w.lastAck > time.Second {
			w.fail("late: a verdict took %v, and the last acknowledgement was at %v", w.slowestVerdict, w.lastAck)
		}
	})
}

// The message and the record are both of the third level.
func TestNoNodeSkipsUnlessItMay(t *testing.T) {
	gapScenario(t, func(w *world) {
		_, b, c := w.cast()
		w.neverSkips = true
		w.fallBehind(c)
		b.kill()
		c.start()
		w.wait(5 * time.Second)
		if w.counts.skips > 0 {
			w.fail("node %d skipped", c.id)
		}
	})
}

// The beginning of the log is then only on b, and its end only on c.
func TestOnlyWholeReplicaIsLostBesideAGap(t *testing.T) {
	gapScenario(t, func(w *world) {
		a, b, _ := w.leaveGap()
		a.crash()
		a.spoil("empty", disk{})
		b.start()
		w.wait(100 * ms)
		w.requireService()
	})
}

// If b skipped too, only a would hold what it and c have committed.
func TestSecondNodeSkipsNothingThatOneDiskHolds(t *testing.T) {
	gapScenario(t, func(w *world) {
		a, b, c := w.leaveGap()
		w.compact()
		w.wait(time.Second)
		c.kill()
		b.start()
		w.wait(4 * time.Second)
		a.crash()
		a.spoil("empty", disk{})
	})
}

// Node 4 takes the vote of node 2, though it lacks the last entries that node 3 then skips.
func TestWholeVoterStaysUntilItsSuccessorIsPastAGap(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(4, []id{1, 2, 3, 4}, func() {
			a, b, c := w.node(1), w.node(2), w.node(3)
			w.place(a.id, 1, 2, 3, 4)
			w.settle()
			starved := []id{3}
			w.intercept = func(_, to id, m consensus.Message) bool {
				return m.Kind == consensus.Append && slices.Contains(starved, to) && !w.node(to).status().Gap
			}
			w.snapshotTakes = time.Hour
			w.wait(3 * time.Second)
			starved = []id{3, 4}
			w.wait(300 * ms)
			starved = []id{2, 3, 4}
			w.place(a.id, 1, 3, 4)
			w.await("a gap", 3*time.Second, func() bool { return c.status().Gap })
			w.wait(3 * time.Second)
			if b.status().Removed {
				b.do((*life).drop)
			}
			w.wait(100 * ms)
			a.crash()
			a.spoil("empty", disk{})
		})
	})
}

// Both whole replicas are gone for good. What the third stored after its gap is of no use.
func TestForceOnAReplicaWithAGap(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, realShards())
		w.forced, w.keepVote = true, timing.PledgesLast
		return w, w.play(3, trio, func() {
			w.settle()
			w.wait(time.Second)
			a, b, c := w.leaveGap()
			for _, n := range []*node{a, b} {
				n.crash()
				n.spoil("empty", disk{})
			}
			had := len(c.life.machine.delivered())
			w.mend()
			w.wait(time.Second)
			w.force(c)
			w.await("a new lineage", 3*time.Second, func() bool { return c.status().Lineage != 0 && len(c.life.unsynced) == 0 })
			c.crash()
			c.start()
			w.wait(300 * ms)
			if s := c.status(); s.Gap || len(c.life.machine.delivered()) < had {
				w.fail("node %d has lost what it had before its gap", c.id)
			}
			w.wait(time.Second)
			w.force(c)
		})
	})
}

// gappedRun is a storm with slow snapshots, in which one node often returns as another is lost, and the leader's disk is often lost next.
func gappedRun(seed uint64, newMachine func(*world) machine, bug plantedBug) (*world, error) {
	return stormWithGaps(newWorld(seed, newMachine), bug, 3+int(seed%3), func() {})
}

func stormWithGaps(w *world, bug plantedBug, nodes int, then func(), extra ...func(*node)) (*world, error) {
	w.bug, w.keepVote = bug, voteTimes[min(1, w.IntN(4))]
	var away *node
	relay := func(n *node) {
		w.compact()
		if n != away {
			n.kill()
		}
		if away != nil {
			away.start()
		}
		away = n
	}
	wipe := func(*node) {
		if n := w.leader(); n != nil && w.mayLoseData(n) {
			w.spoilDisk(n)
			w.restartLater(n)
		}
	}
	return w, w.play(nodes, trio, func() {
		w.snapshotTakes = w.upTo(20 * time.Second)
		w.storm(40*time.Second, append(extra, relay, relay, relay, relay, relay, wipe)...)
		then()
	})
}

func TestRandomGaps(t *testing.T) {
	t.Run("toy", func(t *testing.T) {
		c := forSeeds(t, *seeds/2, func(seed uint64) (*world, error) { return gappedRun(seed, newToy, noBug) })
		if *seeds >= 100 && min(c.skips, c.badDisks, c.changes) == 0 {
			t.Errorf("some kind of event never happened: %+v", c)
		}
	})
	t.Run("shard", func(t *testing.T) {
		forSeeds(t, *seeds/15, func(seed uint64) (*world, error) { return gappedRun(1<<32+seed, realShards(), noBug) })
	})
	t.Run("forced", func(t *testing.T) {
		forSeeds(t, *seeds/6, func(seed uint64) (*world, error) {
			w := newWorld(seed, newToy)
			w.forced = true
			return stormWithGaps(w, noBug, 3+int(seed%3), w.endForces, w.force)
		})
	})
}
