package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/core/quorum"
)

var quintet = []id{1, 2, 3, 4, 5}

// amongFive gives a script the nodes in a random order.
func amongFive(t *testing.T, script func(w *world, n []*node)) {
	t.Helper()
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		w.size = quorum.MaxSize
		return w, w.play(len(quintet), quintet, func() {
			w.settle()
			var nodes []*node
			for _, i := range w.Perm(len(quintet)) {
				nodes = append(nodes, w.nodes[i])
			}
			script(w, nodes)
		})
	})
}

func TestFiveOutliveAPowerCutThatEmptiesTwoDisks(t *testing.T) {
	amongFive(t, func(w *world, n []*node) {
		w.awaitAck(time.Second)
		for i, each := range n {
			if each.crash(); i < 2 {
				each.spoil("empty", disk{})
			}
		}
		w.start(n...)
		w.awaitAck(verdictLimit)
	})
}

func TestRandomFaultsAmongFive(t *testing.T) {
	t.Run("two bad disks", func(t *testing.T) {
		forSeeds(t, *seeds/6, func(seed uint64) (*world, error) {
			w := newWorld(seed, newToy)
			w.size, w.badDisks = quorum.MaxSize, quorum.Tolerance(quorum.MaxSize)
			return w, w.play(5+int(seed%3), quintet, func() { w.storm(20 * time.Second) })
		})
	})
	t.Run("the size changes", func(t *testing.T) {
		forSeeds(t, *seeds/6, func(seed uint64) (*world, error) {
			w := newWorld(seed, newToy)
			resize := func(*node) {
				w.size = quorum.MinSize + quorum.MaxSize - w.size
				w.place(0, quintet[w.IntN(1+len(quintet)-w.size):][:w.size]...)
			}
			return w, w.play(5, trio, func() { w.storm(20*time.Second, resize, resize) })
		})
	})
}

// Two return far behind as two others are lost, so that both skip. Then the only whole replica loses its disk.
func TestTwoGapsAtOnceLoseNothing(t *testing.T) {
	amongFive(t, func(w *world, n []*node) {
		w.awaitAck(time.Second)
		leader := w.leader()
		n = slices.DeleteFunc(n, func(each *node) bool { return each == leader })
		behind, lost := n[:2], n[2:]
		for _, each := range behind {
			each.kill()
		}
		w.wait(5 * time.Second)
		w.snapshotTakes = time.Hour
		w.compact()
		w.wait(time.Second)
		w.start(behind...)
		w.wait(3 * time.Second)
		for _, each := range lost {
			each.kill()
		}
		w.wait(100 * ms)
		w.requireService()
		if !behind[0].status().Gap || !behind[1].status().Gap {
			w.fail("the group commits, though not both have skipped")
		}
		leader.crash()
		leader.spoil("empty", disk{})
		w.start(lost...)
		w.start(leader)
		w.wait(2 * time.Second)
	})
}

func TestAmongFiveNobodyWaitsForALostHeir(t *testing.T) {
	amongFive(t, func(w *world, n []*node) {
		w.awaitAck(time.Second)
		leader := w.leader()
		heir := slices.DeleteFunc(n, func(each *node) bool { return each == leader })[0]
		w.place(leader.id, quintet...)
		w.heir = heir.id
		heir.kill()
		w.wait(time.Second)
		leader.kill()
		if !w.until(40*ms, func() bool { return w.leader() != nil }) {
			w.fail("the others wait for the turn of node %d", heir.id)
		}
	})
}

func TestAmongFiveALongRoundTripSplitsNoVote(t *testing.T) {
	amongFive(t, func(w *world, _ []*node) {
		w.weather.latency = 300 * ms
		w.wait(3 * time.Second)
		leader := w.leader()
		term := leader.status().Term
		leader.kill()
		w.await("an election", 5*time.Second, func() bool { return w.leader() != nil })
		if now := w.leader().status().Term; now != term+1 {
			w.fail("it took %d terms", now-term)
		}
	})
}
