package simulation

import (
	"flag"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// A node may run on several machines in turn. Each stays up, and keeps the pledge and the disk that the node left there.

var depth = flag.Int("depth", 3, "steps in each run of TestEverySequenceOfMoves")

// abode is a machine that a node has left.
type abode struct {
	pledge []byte
	disk   disk
}

// move ends the node's process, and takes it to another of its machines. The disk goes with it,
// unless leaveDisk holds: the node then finds there the one that it had when it left.
func (n *node) move(to int, leaveDisk bool) {
	n.exit()
	n.note("move node %d to another machine", n.id)
	n.counts.moves++
	there := n.abodes[to]
	n.abodes[to], n.pledge = abode{n.pledge, n.disk}, there.pledge
	if leaveDisk {
		n.spoil("left on this machine", there.disk)
	}
}

// wander is a move to any machine, on its old disk where the protocol's assumption allows that.
func (w *world) wander(n *node) {
	to := w.IntN(len(n.abodes))
	n.move(to, n.abodes[to].pledge != nil && w.mayLoseData(n) && w.chance(0.6))
	w.after(w.spell(time.Second), n.start)
}

// Only b's disk is ever bad, and no machine's memory is restored: b's first machine merely stays up.
// This is TestWitnessDisprovesAnOldPledge, but that c has not heard b's second life itself, or has forgotten it.
func TestPledgeLeftOnAnotherMachineDoesNotCount(t *testing.T) {
	for name, secondLife := range map[string]func(w *world, b, c *node){
		"the witness never hears it": func(w *world, b, c *node) {
			w.cut[b.id][c.id], w.cut[c.id][b.id] = true, true
			b.start()
		},
		"the witness reboots": func(w *world, b, c *node) {
			b.start()
			w.settle()
			w.cut[b.id][c.id], w.cut[c.id][b.id] = true, true
			c.crash()
			c.start()
		},
		"the witness had no vote": func(w *world, b, c *node) {
			w.isolate(c.id, true, true)
			w.place(6-b.id-c.id, 6-b.id-c.id, b.id)
			b.move(0, false)
			b.start()
			w.settle()
			b.move(0, false)
			b.start()
			w.settle()
			w.heal()
			w.cut[b.id][c.id], w.cut[c.id][b.id] = true, true
			w.place(6-b.id-c.id, trio...)
		},
		"the witness's own mark is older": func(w *world, b, c *node) {
			b.move(0, false)
			b.start()
			w.settle()
			c.move(0, false)
			c.start()
			w.settle()
			b.move(0, false)
			b.start()
			w.settle()
			w.after(2900*ms, func() { c.move(0, false); c.start() })
		},
		"the witness votes on another machine too": func(w *world, b, c *node) {
			w.intercept = func(_, to id, m consensus.Message) bool { return to == c.id && m.Kind == consensus.Append }
			c.move(0, false)
			w.start(b, c)
			w.after(2900*ms, func() { c.move(0, false); c.start() })
			w.after(3*time.Second, func() { w.intercept = nil })
		},
		"the leader's release has no rosters": func(w *world, b, c *node) {
			w.node(6 - b.id - c.id).earlierRelease = true
			w.cut[b.id][c.id], w.cut[c.id][b.id] = true, true
			b.start()
		},
		"the witness's release has no rosters": func(w *world, b, c *node) {
			c.earlierRelease = true
			w.cut[b.id][c.id], w.cut[c.id][b.id] = true, true
			b.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				a, b, c := w.cast()
				w.place(a.id, trio...)
				w.settle()
				b.kill()
				b.move(0, false)
				secondLife(w, b, c)
				w.wait(2 * time.Second)
				w.isolate(c.id, true, true)
				w.wait(time.Second) // a and b may commit without c

				a.kill()
				b.kill()
				b.move(0, true)
				w.heal()
				b.start()
				w.wait(restartLimit) // b and c may wait; the usual checks fail if they lose a write
			})
		})
	}
}

// A pledge that a move has outdated counts for nothing, but a disk that came along is still whole.
func TestNodeThatMovesBackWithItsDiskCanBeVouchedFor(t *testing.T) {
	scenario(t, func(w *world) {
		a, b, _ := w.cast()
		b.move(0, false)
		b.start()
		w.settle()
		w.longestGap(time.Second)
		a.kill()
		b.move(0, false)
		b.start()
		w.wait(time.Second)
		w.vouch()
		w.awaitAck(restartLimit)
	})
}

// While a cluster is upgraded, a pledge counts beside a witness with no roster if no election has passed it by.
func TestRestartBesideAnEarlierRelease(t *testing.T) {
	scenario(t, func(w *world) {
		absent, restarted, witness := w.cast()
		witness.earlierRelease = true
		absent.pause()
		w.longestGap(time.Second)
		restarted.kill()
		restarted.start()
		w.awaitAck(restartLimit)
	})
}

// movedRun is a storm in which nodes often move, and in which the node that knows of a move is often missing when it is undone.
func movedRun(seed uint64, newMachine func(*world) machine, bug plantedBug) (*world, error) {
	w := newWorld(seed, newMachine)
	w.bug, w.keepVote = bug, voteTimes[seed%2]
	calm := false
	awayAndBack := func(n *node) {
		to, behind := w.IntN(len(n.abodes)), w.anyNode()
		n.move(to, false)
		n.start()
		w.after(w.upTo(time.Second), behind.pause)
		w.after(time.Second+w.upTo(time.Second), func() {
			if leader := w.leader(); leader != nil && !calm && w.mayLoseData(n) {
				w.end(leader)
				w.restartLater(leader)
				n.move(to, true)
				n.start()
			}
			behind.resume()
		})
	}
	changeRelease := func(n *node) { n.earlierRelease = !n.earlierRelease && seed%4 == 0 }
	return w, w.play(3+int(seed%5/3), trio, func() {
		w.storm(20*time.Second, awayAndBack, awayAndBack, w.wander, changeRelease)
		calm = true
	})
}

func TestRandomMoves(t *testing.T) {
	c := forSeeds(t, *seeds/2, func(seed uint64) (*world, error) { return movedRun(seed, newToy, noBug) })
	if *seeds >= 100 && min(c.moves, c.badDisks) == 0 {
		t.Errorf("no node came back to an old disk: %+v", c)
	}
}

// sequenceRun plays the sequence of steps that its seed spells, with time to elect and commit after
// each. Node 2 then returns to its first machine and disk, while node 1 is away and node 3 may be behind.
func sequenceRun(seed uint64, newMachine func(*world) machine, bug plantedBug) (*world, error) {
	w := newWorld(seed, newMachine)
	w.bug = bug
	return w, w.play(3, trio, func() {
		w.settle()
		a, b, c := w.node(1), w.node(2), w.node(3)
		b.move(0, false)
		for code, left := seed, *depth; left > 0; code, left = code/uint64(len(steps)), left-1 {
			steps[code%uint64(len(steps))](w, a, b, c)
			w.start(w.nodes...)
			w.wait(900 * ms)
		}
		w.isolate(c.id, true, true)
		w.wait(900 * ms)
		a.kill()
		b.move(0, true)
		w.heal()
		b.start()
		w.wait(900 * ms)
	})
}

var steps = []func(w *world, a, b, c *node){
	func(w *world, _, _, _ *node) { w.heal() },
	func(w *world, _, b, c *node) { w.cut[b.id][c.id], w.cut[c.id][b.id] = true, true },
	func(w *world, a, _, c *node) { w.cut[a.id][c.id], w.cut[c.id][a.id] = true, true },
	func(_ *world, a, _, _ *node) { a.crash() },
	func(_ *world, _, b, _ *node) { b.move(1, false) },
	func(_ *world, _, _, c *node) { c.exit() },
	func(_ *world, _, _, c *node) { c.crash() },
	func(_ *world, _, _, c *node) { c.move(0, false) },
	func(_ *world, _, _, c *node) { c.earlierRelease = !c.earlierRelease },
}

func TestEverySequenceOfMoves(t *testing.T) {
	sequences := 1
	for range *depth {
		sequences *= len(steps)
	}
	forSeeds(t, sequences, func(seed uint64) (*world, error) { return sequenceRun(seed, newToy, noBug) })
}

// In these storms a node restarts again and again, on any of its machines, while entries do not reach it or its witness.
func TestRandomCrashLoops(t *testing.T) {
	forSeeds(t, *seeds/6, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		w.keepVote = voteTimes[min(seed%4, 1)]
		return w, w.play(3+int(seed%5/3), trio, func() {
			n, starved := w.anyNode(), id(0)
			w.intercept = func(_, to id, m consensus.Message) bool { return to == starved && m.Kind == consensus.Append }
			for range 40 {
				switch w.IntN(8) {
				case 0:
					starved = w.anyNode().id
				case 1:
					w.wander(n)
				case 2:
					if leader := w.leader(); leader != nil {
						w.end(leader)
						w.after(w.upTo(2*time.Second), leader.start)
					}
				case 3:
					members := w.Perm(len(w.nodes))
					w.place(0, id(members[0]+1), id(members[1]+1), id(members[2]+1))
				default:
					n.kill()
					n.start()
				}
				w.wait(w.upTo(time.Second))
			}
		})
	})
}
