package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

func TestReplicasTellAPlannedHandoverFromTrouble(t *testing.T) {
	scenario(t, func(w *world) {
		heir := w.follower()
		w.place(heir.id, trio...)
		w.until(20*time.Second, func() bool {
			for _, n := range w.nodes {
				if s := n.status(); !s.Ready && s.Outgoing == 0 {
					w.fail("node %d reports trouble: %s", n.id, s.Waiting)
				}
			}
			return w.settled()
		})
		w.settle()
		heir.kill()
		w.until(2*time.Second, func() bool {
			for _, n := range w.nodes {
				if n.status().Outgoing != 0 {
					w.fail("node %d takes a failure for a handover", n.id)
				}
			}
			return false
		})
	})
}

func TestAHandoverThatFailsIsTrouble(t *testing.T) {
	scenario(t, func(w *world) {
		old := w.leader()
		old.shedding = true
		if !w.until(20*time.Second, func() bool { return old.status().Outgoing == old.id }) {
			w.fail("node %d does not hand over", old.id)
		}
		w.isolate(old.id, true, true)
		w.wait(timing.ChangeOfLeader + 4*timing.Tick)
		if s := old.status(); s.Ready || s.Outgoing != 0 {
			w.fail("cut off, it says %+v", s)
		}
	})
}

// A node that is starting sheds until it has all its votes, and some of those may be this leader's to give up.
func TestALeaderLeavesThoughTheOthersWouldRatherNotLead(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(4, trio, func() {
			w.place(1, trio...)
			w.settle()
			for _, n := range w.nodes[1:] {
				n.shedding = true
			}
			w.wait(time.Second)
			before := w.counts.terms
			w.place(0, 2, 3, 4)
			if w.settle(); w.counts.terms > before+2 { // one admits the newcomer
				w.fail("the move took %d elections", w.counts.terms-before)
			}
		})
	})
}
