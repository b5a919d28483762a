package simulation

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// inLineages plays a script on groups that were restored, and on ones that were forced with nothing to lose.
func inLineages(t *testing.T, nodes int, script func(w *world)) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		if w.restored = seed%2 == 0; w.restored {
			return w, w.play(nodes, trio, func() { script(w) })
		}
		return w, w.play(nodes, trio, func() {
			w.isolate(1, true, true)
			w.isolate(2, true, true)
			w.force(w.node(1))
			w.wait(2 * time.Second)
			w.heal()
			w.settle()
			if w.node(3).status().Lineage == 0 {
				w.fail("the group was not forced")
			}
			script(w)
		})
	})
}

func TestWipedFormerMembersElectNobodyInALineage(t *testing.T) {
	inLineages(t, 5, func(w *world) {
		w.leaveBehind()
		for _, n := range w.nodes[:2] {
			n.crash()
			n.disk = disk{}
		}
		w.isolate(4, true, true)
		w.isolate(5, true, true)
		w.place(0, trio...)
		w.start(w.nodes...)
		w.wait(3 * time.Second)
		if s := w.node(3).status(); !strings.Contains(s.Waiting, "node 1 and node 2 are empty") {
			w.fail("node 3 does not wait")
		}
	})
}

func TestTwoEmptyDisksWaitInALineage(t *testing.T) {
	inLineages(t, 3, func(w *world) {
		w.settle()
		w.node(3).crash()
		w.wait(time.Second)
		w.awaitAck(3 * time.Second)
		var kept []disk
		for _, n := range w.nodes[:2] {
			n.crash()
			kept, n.disk = append(kept, n.disk), disk{}
		}
		for range 2 { // what they learn of the lineage must not count after a restart either
			w.start(w.nodes...)
			w.wait(3 * time.Second)
			if w.leader() != nil {
				w.fail("two empty disks elected a leader")
			}
			w.node(1).crash()
			w.node(2).crash()
		}
		w.node(1).disk, w.node(2).disk = kept[0], kept[1]
	})
}

// Such a member has forgotten nothing, so another's disk may still be lost.
func TestAMissedBirthBesideAWipedDiskElectsInALineage(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		w.restored = true
		return w, w.play(3, trio, func() {
			for _, n := range w.nodes {
				n.crash()
			}
			w.node(2).spoil("empty", disk{})
			w.node(3).disk = disk{}
			w.node(3).begin(consensus.MissedBirth())
		})
	})
}
