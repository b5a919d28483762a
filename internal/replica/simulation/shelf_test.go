package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// The first to get its checkpoint back lacks the last entries, which the others have stored and do not know to be committed.
// The world checks that no acknowledged entry is lost.
func TestCheckpointsThatEveryNodeLackedComeBackOneByOne(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		w.place(1, trio...)
		w.settle()
		w.compact()
		w.wait(time.Second)
		w.intercept = func(_, to id, m consensus.Message) bool { return to == 3 && m.Kind == consensus.Append }
		w.wait(w.upTo(30 * ms))
		mislaid := map[id]disk{}
		for _, n := range w.nodes[:3] {
			n.crash()
			mislaid[n.id], n.disk.point, n.disk.state, n.damaged = n.disk, nil, nil, true
		}
		w.intercept = nil
		w.start(w.nodes[:3]...)
		for _, n := range []*node{w.node(3), w.node(2), w.node(1)} {
			w.wait(3 * time.Second)
			if n.kill(); n.disk.point == nil {
				n.disk.point, n.disk.state = mislaid[n.id].point, mislaid[n.id].state
			}
			n.start()
			n.damaged = false
		}
		w.awaitAck(verdictLimit)
	})
}
