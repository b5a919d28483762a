package simulation

import (
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/cluster/quorum"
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

// A site of two nodes is lost with the leader in it, so the election needs every survivor.
func TestAmongFiveALostSiteIsSoonReplaced(t *testing.T) {
	cutting := func(in, out bool) func(w *world, inside, outside *node) {
		return func(w *world, inside, outside *node) {
			w.cut[outside.id][inside.id], w.cut[inside.id][outside.id] = in, out
		}
	}
	for _, c := range []struct {
		name   string
		median time.Duration
		cut    func(w *world, inside, outside *node)
		// lastLate has one survivor hear the site for so much longer.
		lastLate time.Duration
	}{
		{"cut off", 850 * ms, cutting(true, true), 0},
		{"mute", 850 * ms, cutting(false, true), 0},
		{"deaf", 950 * ms, cutting(true, false), 0},
		{"missed late by one", 1250 * ms, cutting(true, true), 400 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			var mu sync.Mutex
			var waits []time.Duration
			amongFive(t, func(w *world, n []*node) {
				w.weather.latency = 80 * ms
				w.wait(2*time.Second + w.upTo(100*ms))
				leader := w.leader()
				n = slices.DeleteFunc(n, func(each *node) bool { return each == leader })
				w.place(leader.id, quintet...)
				w.heir = n[w.IntN(len(n))].id
				w.wait(200 * ms)
				survivors, delays := n[1:], []time.Duration{0, 0, c.lastLate}
				for i, outside := range survivors {
					w.after(delays[i], func() { c.cut(w, leader, outside); c.cut(w, n[0], outside) })
				}
				began := w.now
				w.await("a new leader", c.median+700*ms, func() bool {
					return slices.ContainsFunc(survivors, func(each *node) bool { return each.life.leading })
				})
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, w.now-began)
			})
			if slices.Sort(waits); len(waits) > 0 && waits[len(waits)/2] > c.median {
				t.Errorf("a new leader took %v", waits)
			}
		})
	}
}

func TestAmongFiveTheLeaderServesBetweenTheElectionsForTwoReturns(t *testing.T) {
	amongFive(t, func(w *world, n []*node) {
		w.weather.latency = 80 * ms
		leader := w.leader()
		n = slices.DeleteFunc(n, func(each *node) bool { return each == leader })
		n[0].crash()
		n[1].crash()
		w.wait(3 * time.Second)
		n[0].start()
		w.await("an election", time.Second, func() bool { return !leader.life.leading })
		n[1].start()
		w.awaitAck(450 * ms)
		w.await("its leader", time.Second, func() bool { return leader.life.leading })
		w.awaitAck(200 * ms)
		w.settle()
	})
}

func TestAFollowerWhoseSnapshotOutlastsATermSoonSkips(t *testing.T) {
	amongFive(t, func(w *world, n []*node) {
		w.awaitAck(time.Second)
		leader := w.leader()
		n = slices.DeleteFunc(n, func(each *node) bool { return each == leader })
		behind, restarted := n[0], n[1]
		behind.kill()
		w.wait(5 * time.Second)
		w.snapshotTakes = time.Hour
		w.compact()
		w.wait(time.Second)
		behind.start()
		w.wait(2 * time.Second)
		restarted.kill()
		restarted.start()
		w.wait(2 * time.Second)
		n[2].kill()
		n[3].kill()
		w.wait(100 * ms)
		w.awaitAck(700 * ms)
	})
}
