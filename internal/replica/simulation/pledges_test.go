package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// restartLimit is the promised time from a process's start to service.
const restartLimit = 3 * time.Second

func TestProcessesRestartBesideAnAbsentVoter(t *testing.T) {
	scenario(t, func(w *world) {
		for _, n := range w.nodes { // its peers then know of a boot that its pledge lacks
			n.crash()
			n.start()
			w.wait(time.Second)
			w.settle()
		}
		w.housekeeping()
		w.wait(1100 * ms)
		a, b, c := w.cast()
		outages[w.IntN(len(outages))](c)
		w.wait(w.spell(4 * time.Second))
		for _, restarted := range [][]*node{{a}, {a, b}, {b}} {
			for _, n := range restarted {
				n.kill()
			}
			w.wait(w.spell(20 * time.Second))
			w.start(restarted...)
			for _, n := range restarted { // it hears its peers before they hear it
				w.cut[n.id][a.id], w.cut[n.id][b.id] = true, true
				w.after(300*ms, func() { w.cut[n.id][a.id], w.cut[n.id][b.id] = false, false })
			}
			w.awaitAck(restartLimit)
		}
	})
}

func TestNodeIsLostDuringAnothersRestart(t *testing.T) {
	scenario(t, func(w *world) {
		_, restarting, lost := w.cast()
		restarting.kill()
		w.wait(w.spell(timing.Demote - time.Second))
		w.after(w.spell(time.Second), restarting.start)
		outages[w.IntN(len(outages))](lost)
		w.wait(time.Second)
		w.awaitAck(restartLimit)
	})
}

// requireWait fails the run if a leader is elected, or anything acknowledged.
func (w *world) requireWait() {
	terms, acks := w.counts.terms, len(w.acks)
	if w.until(restartLimit, func() bool { return w.counts.terms != terms || len(w.acks) != acks }) {
		w.fail("a disk that has lost writes counted as current")
	}
}

// The disk goes back to each of its last states in turn, while the machine stays up.
// A state that lacks nothing promised may count, so the usual checks are the judge.
func TestPledgeShowsAnyOlderDisk(t *testing.T) {
	forSeeds(t, *seeds/3, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(3, trio, func() {
			w.settle()
			a, b, c := w.cast()
			c.pause()
			w.longestGap(w.spell(2 * time.Second))
			a.crash()
			b.exit()
			b.spoil("old", b.backups[max(0, len(b.backups)-1-int(seed%16))])
			c.resume()
			for range 3 { // a second start must not take the first for proof
				b.start()
				w.wait(w.upTo(2 * time.Second))
				b.exit()
			}
		})
	})
}

// Memory and disk are both old: a snapshot of the machine, or a machine that the node had left.
func TestWitnessDisprovesAnOldPledge(t *testing.T) {
	scenario(t, func(w *world) {
		a, b, c := w.cast()
		b.kill()
		disk, pledge := b.disk, b.pledge
		b.start()
		w.settle()
		w.wait(1100 * ms)
		w.isolate(c.id, true, true)
		w.longestGap(time.Second)
		a.crash()
		b.crash()
		b.spoil("old", disk)
		b.pledge = pledge
		if w.chance(0.5) {
			c.exit()
		}
		w.heal()
		w.start(b, c)
		w.requireWait()
	})
}

// vouch is the operator's command, given truthfully unless that is the planted bug.
func (w *world) vouch() {
	for _, n := range w.nodes {
		if !n.bad || w.bug == vouchForBadDisk {
			w.note("vouch for node %d", n.id)
			n.do(func(l *life) { l.core.Vouch() })
		}
	}
}

// The node that never returns may be one of only two voters, or halfway to that or back.
func TestVouchEndsTheWaitAfterAPowerCut(t *testing.T) {
	for _, c := range changes[:2] {
		c.run(t, *seeds/3, func(w *world, _ map[id]int) {
			a, b, _ := w.cast()
			for _, n := range w.nodes {
				n.crash()
			}
			w.start(a, b)
			w.wait(time.Second)
			if w.leader() == nil && (!a.status().Vouchable || !b.status().Vouchable) {
				w.fail("the status does not name the remedy")
			}
			w.vouch()
			w.awaitAck(5 * time.Second)
			if a.status().Lineage != 0 {
				w.fail("the group forked")
			}
		})
	}
}

func TestVouchIsRefusedByAReplicaThatKnowsBetter(t *testing.T) {
	scenario(t, func(w *world) {
		a, b, c := w.cast()
		old := b.disk
		c.crash()
		w.longestGap(time.Second)
		a.crash()
		b.exit()
		if w.chance(0.5) {
			old, b.pledge = disk{}, nil
		}
		b.spoil("old or empty", old)
		w.start(b, c)
		w.wait(time.Second)
		for _, n := range []*node{b, c} {
			n.do(func(l *life) { l.core.Vouch() })
		}
		w.requireWait()
		if b.status().Vouchable {
			w.fail("the status names a remedy that is none")
		}
	})
}

// vouchedRun vouches at random, on either side of any partition. A node that misses
// a Vouch counts as a bad disk until it is back, so no disk goes bad after the first.
func vouchedRun(seed uint64, newMachine func(*world) machine, bug plantedBug) (*world, error) {
	w := newWorld(seed, newMachine)
	w.bug = bug
	vouch := func(*node) {
		w.vouched = bug == noBug
		w.vouch()
	}
	longOutage := func(n *node) { w.after(timing.DemoteSilent+w.upTo(10*time.Second), outages[w.IntN(len(outages))](n)) }
	return w, w.play(3+int(seed%3), trio, func() { w.storm(30*time.Second, vouch, vouch, longOutage) })
}

func TestRandomVouches(t *testing.T) {
	c := forSeeds(t, *seeds/2, func(seed uint64) (*world, error) { return vouchedRun(seed, newToy, noBug) })
	if *seeds >= 300 && c.decrees == 0 {
		t.Errorf("no electorate was ever widened: %+v", c)
	}
}
