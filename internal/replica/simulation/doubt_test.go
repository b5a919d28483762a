package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// forkingToy notes how long its feed was at its first fork, or -1. A snapshot does not carry that.
type forkingToy struct {
	*toy
	forkedAt int
}

func (t *forkingToy) apply(entry []byte) {
	if entry[0] == 0 {
		t.toy.apply(entry)
	} else if t.forkedAt < 0 {
		t.forkedAt = len(t.feed)
	}
}

func newForkingWorld(seed uint64) *world {
	w := newWorld(seed, func(w *world) machine { return &forkingToy{newToy(w).(*toy), -1} })
	w.forced, w.fork = true, func(uint64) []byte { return []byte{1} }
	return w
}

// forceAlone has a node go on without the others, which are down, and returns its machine.
func (w *world) forceAlone(survivor *node) *forkingToy {
	w.heal()
	w.await("the loss of the leader", verdictLimit, func() bool { return survivor.status().Leader == 0 })
	w.force(survivor)
	w.await("a new lineage", verdictLimit, func() bool { s := survivor.status(); return s.Lineage > 0 && s.Applied == s.LastIndex })
	return survivor.life.machine.(*forkingToy)
}

// leaderOfPair has the third node stay away until it loses its vote.
func (w *world) leaderOfPair() *node {
	w.node(3).crash()
	w.await("the demotion", time.Minute, func() bool { return len(w.node(1).status().Voters) == 2 })
	w.wait(time.Second)
	return w.leader()
}

func TestAForkComesBeforeTheEntriesThatTheLostReplicasReplaced(t *testing.T) {
	forSeeds(t, *seeds/10, func(seed uint64) (*world, error) {
		w := newForkingWorld(seed)
		w.keepVote = voteTimes[1]
		return w, w.play(3, trio, func() {
			w.settle()
			w.awaitAck(time.Second)
			survivor := w.leader()
			w.isolate(survivor.id, true, true)
			w.wait(150 * ms)
			stranded := w.unacked // the others get different readings
			w.unacked = nil
			w.wait(3 * time.Second)
			shown := slices.Clone(w.consumers[0].consumed)
			for _, n := range w.nodes {
				if n != survivor || w.chance(0.5) {
					w.end(n)
				}
			}
			survivor.start()
			m := w.forceAlone(survivor)
			if m.forkedAt < 0 || !slices.Equal(m.feed[:m.forkedAt], shown[:m.forkedAt]) {
				w.fail("the feed forks at %d, and differs before that from what the consumer was given", m.forkedAt)
			}
			if last := stranded[len(stranded)-1]; !slices.Contains(m.feed[m.forkedAt:], last) {
				w.fail("lost: reading %d, which the survivor held", last)
			}
		})
	})
}

// An early fork makes readings come twice, so it must not precede an entry that cannot have been replaced.
func TestNoForkComesBeforeEntriesThatAreNotInDoubt(t *testing.T) {
	for name, leave := range map[string]func(w *world) *node{
		"the survivor is one of two voters, and has restarted": func(w *world) *node {
			survivor := w.leaderOfPair()
			w.node(3 - survivor.id).crash()
			w.wait(2 * time.Second)
			survivor.crash()
			survivor.start()
			return survivor
		},
		"the survivor is the follower of two voters": func(w *world) *node {
			leader := w.leaderOfPair()
			survivor := w.node(3 - leader.id)
			w.until(time.Second, func() bool { s := survivor.status(); return s.Commit < s.LastIndex })
			leader.crash()
			return survivor
		},
		"the survivor has just been elected by two voters": func(w *world) *node {
			former := w.leaderOfPair()
			other := w.node(3 - former.id)
			w.until(time.Second, func() bool { s := other.status(); return s.Commit < s.LastIndex })
			former.crash()
			w.rewrite(func(_, _ id, m *consensus.Message) bool { return m.Kind != consensus.Append }) // so that its term commits nothing
			former.start()
			leads := func(n *node) bool { return n.status().Leader == n.id }
			w.await("an election", time.Minute, func() bool { return leads(former) || leads(other) })
			w.intercept = nil
			if leads(other) {
				former.crash()
				return other
			}
			other.crash()
			return former
		},
		"the survivor is a follower among three": func(w *world) *node {
			survivor := w.follower()
			w.until(time.Second, func() bool { s := survivor.status(); return s.Commit < s.LastIndex })
			for _, n := range w.nodes {
				if n != survivor {
					n.crash()
				}
			}
			return survivor
		},
		"another survivor has them": func(w *world) *node {
			w.place(2, trio...)
			w.settle()
			known := w.node(1).status().Commit
			w.rewrite(func(_, to id, m *consensus.Message) bool {
				if to == 1 && (m.Kind == consensus.Append || m.Kind == consensus.Heartbeat) {
					m.Commit = min(m.Commit, known)
				}
				return true
			})
			w.wait(300 * ms)
			w.offering = false
			w.wait(time.Second)
			w.node(2).crash()
			w.node(1).crash()
			w.intercept = nil
			w.node(1).start()
			return w.node(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
				w := newForkingWorld(seed)
				return w, w.play(3, trio, func() {
					w.settle()
					survivor := leave(w)
					if w.wait(2 * time.Second); survivor.status().Commit == survivor.status().LastIndex {
						w.fail("the survivor knows all its entries to be committed")
					}
					if m := w.forceAlone(survivor); m.forkedAt >= 0 {
						w.fail("the feed forks at %d of %d readings", m.forkedAt, len(m.feed))
					}
					w.offering = true
				})
			})
		})
	}
}

func TestALeaderOfTwoVotersRepeatsNoReadingAndLosesNone(t *testing.T) {
	forSeeds(t, *seeds/10, func(seed uint64) (*world, error) {
		w := newForkingWorld(seed)
		return w, w.play(3, trio, func() {
			w.settle()
			survivor := w.leaderOfPair()
			w.wait(w.upTo(100 * ms))
			w.node(3 - survivor.id).crash()
			w.wait(150 * ms)
			stranded := slices.Clone(w.unacked)
			w.wait(2 * time.Second)
			shown := slices.Clone(w.consumers[0].consumed)
			m := w.forceAlone(survivor)
			if m.forkedAt != len(shown) || !slices.Equal(m.feed[:len(shown)], shown) {
				w.fail("the feed forks at %d, and the consumer was given %d readings", m.forkedAt, len(shown))
			}
			for _, r := range stranded {
				if !slices.Contains(m.feed, r) {
					w.fail("lost: reading %d, which the survivor held", r)
				}
			}
			w.offering = true
		})
	})
}

func TestRandomForcesWithForks(t *testing.T) {
	forSeeds(t, *seeds/4, func(seed uint64) (*world, error) {
		w := newForkingWorld(seed)
		return w, w.play(3+int(seed%3), trio, func() {
			w.storm(20*time.Second, w.force, w.force)
			w.endForces()
		})
	})
}
