package simulation

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func (w *world) grow() {
	w.size = quorum.MaxSize
	w.place(0, quintet...)
}

// powerCut ends every process, gives some nodes other disks, and starts only a few.
func (w *world) powerCut(disks map[*node]disk, first ...*node) {
	w.awaitAck(verdictLimit)
	for _, n := range w.nodes {
		n.crash()
		if d, ok := disks[n]; ok {
			n.spoil("from before the growth, or empty", d)
		}
	}
	w.start(first...)
	w.wait(5 * time.Second)
}

// copyOfTwoVoters has a node lose its vote for a while, and returns the others' disks of that time.
func (w *world) copyOfTwoVoters(a, b, away *node) (disk, disk) {
	away.crash()
	w.await("the demotion", time.Minute, func() bool { return len(a.status().Voters) == 2 && len(b.status().Voters) == 2 })
	w.wait(time.Second)
	defer w.settle()
	defer away.start()
	return a.disk, b.disk
}

func beforeGrowth(t *testing.T, script func(w *world, a, b, c *node)) {
	t.Helper()
	forSeeds(t, *seeds/10, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(len(quintet), trio, func() {
			w.settle()
			a, b, c := w.cast()
			script(w, a, b, c)
		})
	})
}

func TestTwoBadDisksDoNotUndoAGrowth(t *testing.T) {
	beforeGrowth(t, func(w *world, a, b, absent *node) {
		old := a.disk
		absent.crash()
		w.grow()
		fiveVote := func() bool { s := a.status(); return s.Ready && len(s.Voters) == quorum.MaxSize }
		if !w.until(30*time.Second, fiveVote) {
			w.awaitAck(time.Second)
			absent.start()
			w.await("the fifth vote", verdictLimit, fiveVote)
		}
		w.powerCut(map[*node]disk{a: old, b: {}}, a, b, absent)
	})
}

func TestAnEmptyDiskRevivesNoGroupOfTwoVoters(t *testing.T) {
	beforeGrowth(t, func(w *world, a, b, c *node) {
		old, _ := w.copyOfTwoVoters(a, b, c)
		w.grow()
		w.settle()
		w.powerCut(map[*node]disk{a: old, b: {}}, a, b)
		c.start()
		w.wait(5 * time.Second)
	})
}

// The same two disks in a group that has not grown. Either the third node or the operator can tell.
func TestOneOfTwoVotersGoesOnBesideAnEmptyDisk(t *testing.T) {
	beforeGrowth(t, func(w *world, a, b, c *node) {
		c.crash()
		w.await("the demotion", time.Minute, func() bool { return len(a.status().Voters) == 2 })
		w.wait(time.Second)
		w.powerCut(map[*node]disk{b: {}}, a, b)
		if s := a.status(); !s.Vouchable || !strings.Contains(s.Waiting, "waiting for node") {
			w.fail("node %d does not say what would end the wait", a.id)
		}
		if w.chance(0.5) {
			c.start()
		} else {
			a.do(func(l *life) { l.core.Vouch() })
		}
		w.awaitAck(verdictLimit)
	})
}

// The two cannot tell this from a power cut while the third node is away, after which they must serve.
func TestTwoOldDisksReviveNoGroupOfTwoVoters(t *testing.T) {
	knownbug.Expect(t, "two-old-disks-revive-two-voters", func() error {
		w := newWorld(1, newToy)
		err := w.play(len(quintet), trio, func() {
			w.settle()
			a, b, c := w.cast()
			oldA, oldB := w.copyOfTwoVoters(a, b, c)
			w.grow()
			w.settle()
			w.powerCut(map[*node]disk{a: oldA, b: oldB}, a, b)
		})
		if err != nil && !strings.Contains(err.Error(), "lost: ") && !strings.Contains(err.Error(), "two leaders") {
			t.Fatalf("it failed in another way: %v", err)
		}
		return err
	})
}

// Two disks may be bad from when five vote. They are put back to any earlier state at which three or more did.
func TestRandomFaultsDuringAGrowthAndTwoBadDisksAfterIt(t *testing.T) {
	forSeeds(t, *seeds/3, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		w.keepVote = voteTimes[1]
		return w, w.play(len(quintet), trio, func() {
			w.settle()
			absent := w.anyNode()
			w.after(w.spell(time.Second), absent.crash)
			w.after(time.Second+w.upTo(20*time.Second), absent.start)
			w.wait(w.spell(time.Second))
			w.grow()
			w.await("five voters", time.Minute, func() bool {
				l := w.leader()
				return l != nil && l.status().Ready && len(l.status().Voters) == quorum.MaxSize
			})
			w.awaitAck(verdictLimit)
			for _, n := range w.nodes {
				n.crash()
			}
			for _, i := range w.Perm(len(trio))[:2] {
				if n := w.nodes[i]; w.chance(0.3) {
					n.spoil("empty", disk{})
				} else {
					n.spoil("old", n.backups[w.IntN(len(n.backups))>>w.IntN(4)])
				}
			}
			w.start(w.nodes[:len(trio)]...)
			w.wait(5 * time.Second)
		})
	})
}
