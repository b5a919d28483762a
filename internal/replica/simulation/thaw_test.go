package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
)

// suspend freezes a node's machine, and leaves the node another one with an empty disk. Thaw ends that one, and resumes the first.
func (n *node) suspend() (thaw func()) {
	n.pause()
	frozen := *n
	n.life.node = &frozen
	n.life, n.pledge, n.absentee = nil, nil, 0
	n.spoil("empty, on another machine", disk{})
	return func() {
		n.crash()
		n.spoil("that of the suspended machine", frozen.disk)
		n.life, n.pledge, frozen.life.node = frozen.life, frozen.pledge, n
		n.resume()
		n.do(func(l *life) { l.core.Place(n.placement(), n.preferred) })
	}
}

// Only the thawed node's disk is old. Those that it meets are behind, but have heard of its later process.
func TestAThawedProcessElectsNobody(t *testing.T) {
	for _, members := range [][]id{trio, quintet} {
		forSeeds(t, *seeds/10, func(seed uint64) (*world, error) {
			w := newWorld(seed, newToy)
			w.size, w.keepVote = len(members), timing.PledgesLast
			return w, w.play(len(members), members, func() {
				w.settle()
				first := w.IntN(len(members))
				role := func(i int) *node { return w.nodes[(first+i)%len(members)] }
				thaw := role(0).suspend()
				role(0).start()
				w.wait(time.Second)
				w.settle()
				minority := quorum.Tolerance(len(members))
				for i := range minority {
					w.isolate(role(1+i).id, true, true)
				}
				w.wait(2 * time.Second)
				w.awaitAck(verdictLimit)
				for i := range minority {
					role(1 + minority + i).crash()
				}
				thaw()
				w.heal()
				if w.wait(5 * time.Second); w.leader() != nil {
					w.fail("lost: node %d leads", w.leader().id)
				}
			})
		})
	}
}

func TestAThawedProcessCatchesUp(t *testing.T) {
	scenario(t, func(w *world) {
		n := w.anyNode()
		thaw := n.suspend()
		n.start()
		w.wait(time.Second)
		w.settle()
		thaw()
		w.wait(time.Second)
		w.settle()
	})
}

func TestRandomFaultsAndAThaw(t *testing.T) {
	forSeeds(t, *seeds/3, func(seed uint64) (*world, error) {
		w, members := newWorld(seed, newToy), [][]id{trio, quintet}[seed%2]
		w.size, w.keepVote = len(members), voteTimes[seed%4/2]
		calm := false
		suspend := func(n *node) {
			if n.life == nil || n.life.busy || !w.mayLoseData(n) {
				return
			}
			thaw := n.suspend()
			n.start()
			w.after(w.upTo(8*time.Second), func() {
				if !calm && w.mayLoseData(n) {
					w.vouched = true // it says that it is Trusted, so nothing shows when its disk is sound again
					thaw()
				}
			})
		}
		return w, w.play(len(members), members, func() {
			w.storm(20*time.Second, suspend, suspend)
			calm = true
		})
	})
}
