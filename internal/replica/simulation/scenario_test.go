package simulation

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// failoverLimit is the promised time from a fault to the next acknowledgement.
const failoverLimit = 1500 * ms

var trio = []id{1, 2, 3}

// scenario runs a script on a settled group of three real shards, with each of the voteTimes.
func scenario(t *testing.T, script func(w *world)) {
	t.Helper()
	for _, keepVote := range voteTimes {
		scenarioWith(t, keepVote, realShards, script)
	}
}

// eachVoteTime is scenario for a script that waits for a demotion. The long wait has the cheaper machine.
func eachVoteTime(t *testing.T, script func(w *world)) {
	t.Helper()
	scenarioWith(t, voteTimes[0], realShards, script)
	scenarioWith(t, voteTimes[1], func() func(*world) machine { return newToy }, script)
}

func scenarioWith(t *testing.T, keepVote time.Duration, machines func() func(*world) machine, script func(w *world)) {
	t.Helper()
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, machines())
		w.keepVote = keepVote
		return w, w.play(3, trio, func() {
			w.settle()
			w.wait(200*ms + w.upTo(200*ms))
			script(w)
		})
	})
}

// cast returns the nodes in a random order.
func (w *world) cast() (a, b, c *node) {
	p := w.Perm(3)
	return w.nodes[p[0]], w.nodes[p[1]], w.nodes[p[2]]
}

func (w *world) follower() *node { return w.nodes[(int(w.leader().id)+w.IntN(2))%3] }

func TestFailover(t *testing.T) {
	for _, c := range []struct {
		name  string
		fault func(w *world, n *node)
	}{
		{"killed", func(_ *world, n *node) { n.kill() }},
		{"killed and back at once", func(w *world, n *node) { n.kill(); w.after(w.spell(300*ms), n.start) }},
		{"back at once unnoticed", func(w *world, n *node) { n.crash(); w.after(w.spell(time.Second), n.start) }},
		{"back on an empty disk", func(w *world, n *node) { n.kill(); n.spoil("empty", disk{}); w.after(w.spell(300*ms), n.start) }},
		{"without power", func(_ *world, n *node) { n.crash() }},
		{"paused", func(_ *world, n *node) { n.pause() }},
		{"cut off", func(w *world, n *node) { w.isolate(n.id, true, true) }},
		{"deaf", func(w *world, n *node) { w.isolate(n.id, true, false) }},
		{"mute", func(w *world, n *node) { w.isolate(n.id, false, true) }},
		{"cut from one node", func(w *world, n *node) { w.cut[n.id][n.id%3+1], w.cut[n.id%3+1][n.id] = true, true }},
		{"disk stalled", func(w *world, n *node) { n.stalledUntil = w.now + 4*time.Second }},
		{"shedding", func(_ *world, n *node) { n.shedding = true }},
	} {
		for _, role := range []string{"leader", "follower"} {
			t.Run(role+" "+c.name, func(t *testing.T) {
				var mu sync.Mutex
				var gaps []time.Duration
				scenario(t, func(w *world) {
					n := w.leader()
					if role == "follower" {
						n = w.follower()
					}
					c.fault(w, n)
					gap := w.longestGap(2 * time.Second)
					mu.Lock()
					defer mu.Unlock()
					gaps = append(gaps, gap)
				})
				slices.Sort(gaps)
				if len(gaps) > 0 {
					t.Logf("longest wait for an acknowledgement: median %v, worst %v", gaps[len(gaps)/2].Round(ms), gaps[len(gaps)-1].Round(ms))
				}
			})
		}
	}
}

// longestGap fails the run if acknowledgements stop for longer than promised.
func (w *world) longestGap(during time.Duration) (longest time.Duration) {
	for end := w.now + during; w.now < end; {
		longest = max(longest, w.awaitAck(failoverLimit-10*ms))
	}
	return longest
}

func TestNoNeedlessElections(t *testing.T) {
	for name, trouble := range map[string]func(w *world){
		"slow disks": func(w *world) {
			for _, n := range w.nodes {
				n.fsync = 600 * ms
			}
		},
		"lossy network": func(w *world) { w.weather = weather{latency: 40 * ms, lost: 0.05, repeated: 0.05} },
		"deaf follower": func(w *world) { w.isolate(w.follower().id, true, false) },
		"follower cut off and back": func(w *world) {
			w.isolate(w.follower().id, true, true)
			w.after(3*time.Second, w.heal)
		},
		"everyone paused": func(w *world) {
			for _, n := range w.nodes {
				n.pause()
				w.after(2*time.Second+w.upTo(200*ms), n.resume)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				terms := w.counts.terms
				trouble(w)
				w.wait(5 * time.Second)
				if w.counts.terms != terms || w.leader() == nil {
					w.fail("the leader changed")
				}
			})
		})
	}
}

func TestElectionOnSlowDisks(t *testing.T) {
	scenario(t, func(w *world) {
		for _, n := range w.nodes {
			n.fsync = 500 * ms
		}
		w.leader().kill()
		w.awaitAck(20 * time.Second)
	})
}

func TestSecondNodeRestartsWhileOneIsLongDead(t *testing.T) {
	eachVoteTime(t, func(w *world) {
		a, b, c := w.cast()
		if w.chance(0.5) {
			c.kill()
			w.wait(max(w.keepVote, timing.Demote) + time.Second)
		} else {
			c.crash()
			w.wait(w.keepVote + 2*time.Second)
		}
		for _, restarted := range [][]*node{{a}, {b}, {a, b}} {
			for _, n := range restarted {
				n.kill()
				n.pledge = nil
			}
			if restarted[0] == b {
				w.spoilDisk(b)
			}
			w.wait(w.spell(2 * time.Second))
			w.start(restarted...)
			w.awaitAck(3 * time.Second)
			w.await("trust", time.Second, func() bool { return !b.bad })
		}
	})
}

// Late messages of the term before make the follower send a reply that names no entry.
func TestBriefAbsenceNeedsNoSnapshot(t *testing.T) {
	scenario(t, func(w *world) {
		for _, n := range w.nodes {
			n.do(func(l *life) { l.checkpoint(true) })
		}
		w.wait(500 * ms)
		n, leader := w.follower(), w.leader()
		old := consensus.Message{Kind: consensus.Heartbeat, Trust: quorum.Trusted, Term: leader.status().Term}
		n.kill()
		w.wait(500 * ms)
		w.intercept = func(from, to id, m consensus.Message) bool {
			if from == leader.id && m.Term > old.Term && m.Kind == consensus.Append && to == n.id && old.Boot == 0 {
				old.Boot = m.Boot
				w.send(from, to, consensus.Message{Kind: consensus.Heartbeat, Trust: m.Trust, Boot: m.Boot, Echo: m.Echo, Term: m.Term})
				w.after(ms/4, func() { w.send(from, to, old) })
				return true
			}
			return false
		}
		n.start()
		w.settle()
		if w.counts.snapshots > 0 {
			w.fail("node %d was sent a snapshot", n.id)
		}
	})
}

func TestRollingRestart(t *testing.T) {
	scenario(t, func(w *world) {
		for _, n := range w.nodes {
			n.kill()
			w.longestGap(w.spell(time.Second))
			n.start()
			w.until(failoverLimit, func() bool { return n.status().Ready }) // and not an instant longer
		}
		w.longestGap(time.Second)
	})
}

func TestRestoredDiskCannotHideWhatOnlyTheMissingNodeHolds(t *testing.T) {
	scenario(t, func(w *world) {
		a, b, c := w.cast()
		copied := b.disk
		if w.chance(0.5) {
			c.kill()
		} else {
			c.crash()
		}
		w.longestGap(time.Second)
		a.crash()
		b.crash()
		b.spoil("restored", copied)
		w.start(b, c)
		w.wait(3 * time.Second)
		for _, n := range []*node{b, c} {
			if s := n.status(); s.Leader != 0 || !strings.Contains(s.Waiting, "waiting for node "+string(rune('0'+a.id))) {
				w.fail("node %d does not wait for node %d", n.id, a.id)
			}
		}
	})
}

func TestForceKeepsTheBestSurvivingLog(t *testing.T) {
	scenario(t, func(w *world) {
		a, b, c := w.cast()
		c.crash()
		w.longestGap(time.Second)
		a.crash()
		b.crash()
		w.start(b, c)
		w.wait(time.Second)
		c.do(func(l *life) { l.core.Force() }) // on the survivor that is behind
		w.awaitAck(5 * time.Second)
		// Node b held every acknowledged reading, so the usual checks still apply.
	})
}

func TestAForcedLogGoesAboveTheEraThatItIsTold(t *testing.T) {
	scenario(t, func(w *world) {
		a, b, c := w.cast()
		c.crash()
		w.longestGap(time.Second)
		a.crash()
		b.crash()
		w.start(b, c)
		b.takenEra = 4
		b.crash() // as if its replica began only now
		w.start(b)
		c.do(func(l *life) { l.core.Force() })
		w.awaitAck(5 * time.Second)
		b.do(func(l *life) {
			if era, _ := consensus.Era(l.core.Status().Lineage); era != 5 {
				w.fail("the group went on in era %d", era)
			}
		})
	})
}

func TestForceOnAnEmptyDiskOverrulesNobody(t *testing.T) {
	scenario(t, func(w *world) {
		n := w.anyNode()
		n.crash()
		n.spoil("empty", disk{})
		w.isolate(n.id, true, true)
		n.start()
		n.do(func(l *life) { l.core.Force() })
		w.wait(3 * time.Second)
	})
}

func TestForceStartsAgainWhenEveryDiskIsEmpty(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		w.forced = true
		return w, w.play(3, trio, func() {
			for _, n := range w.nodes {
				n.crash()
				n.spoil("empty", disk{})
				n.start()
			}
			w.wait(2 * time.Second)
			if w.leader() != nil {
				w.fail("empty disks began a group by themselves")
			}
			w.anyNode().do(func(l *life) { l.core.Force() })
		})
	})
}

func TestTheHeirWinsThoughAnotherMissesTheLeaderFirst(t *testing.T) {
	scenario(t, func(w *world) {
		w.quieten()
		leader, heir, other := w.cast()
		w.heir = heir.id
		w.place(leader.id, w.members...)
		w.wait(time.Second)
		w.cut[leader.id][other.id] = true
		w.wait(250 * ms)
		leader.crash()
		w.await("a new leader", 2*time.Second, func() bool { return w.leader() != nil })
		if w.leader() != heir {
			w.fail("node %d leads, and not the heir %d", w.leader().id, heir.id)
		}
		w.offering = true
	})
}
