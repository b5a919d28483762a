package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// In these runs no machine reboots until the last step, and no disk is bad. So any two nodes must serve.

func toys() func(*world) machine { return newToy }

// inAnElection has the leader die, and returns at some moment of the election that follows.
func (w *world) inAnElection() (a, b, dead *node) {
	dead, a = w.leader(), w.follower()
	b = w.node(6 - a.id - dead.id)
	a.fsync, b.fsync = 100*ms, 100*ms
	dead.kill()
	w.wait(w.upTo(500 * ms))
	return a, b, dead
}

func TestBothVotersAreKilledInAnElection(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		for range 8 {
			a, b, dead := w.inAnElection()
			a.kill()
			b.kill()
			w.start(a, b)
			w.awaitAck(restartLimit)
			dead.start()
			w.settle()
		}
	})
}

func TestAVoterThatWasKilledInAnElectionIsAWitness(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		for range 8 {
			a, b, dead := w.inAnElection()
			a.kill()
			a.start()
			w.wait(time.Second)
			w.awaitAck(restartLimit)
			w.standIn(dead, b)
			b.start()
			w.settle()
		}
	})
}

func (w *world) standIn(returning, lost *node) {
	lost.kill()
	returning.start()
	w.wait(300 * ms) // for a commit that was under way
	w.awaitAck(restartLimit)
}

func TestAMarkOutlastsTheRestartsOfOthers(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		a, b, c := w.cast()
		c.kill()
		share := w.Float64()
		for range 9 + w.IntN(20) {
			n := a
			if w.chance(share) {
				n = b
			}
			n.kill()
			n.start()
			w.wait(100 * ms)
			w.awaitAck(restartLimit)
		}
		w.standIn(c, b)
	})
}

func TestRestartsPutOffNoDemotion(t *testing.T) {
	scenarioWith(t, time.Minute, toys, func(w *world) {
		a, b, c := w.cast()
		w.weather.latency = w.spell(100*ms) + ms
		c.kill()
		for range 11 {
			w.wait(5 * time.Second)
			if len(a.status().Voters) != 3 {
				w.fail("node %d lost its vote early", c.id)
			}
			if n := []*node{a, b}[w.IntN(2)]; w.now < w.keepVote-timing.Demote {
				n.kill()
				n.start()
			}
		}
		w.wait(8 * time.Second)
		b.crash()
		b.start()
		w.wait(300 * ms)
		w.awaitAck(restartLimit)
	})
}

// Its mark lists those lives, so the rosters must go on naming them.
func TestAMarkOutlastsLivesThatNeverCaughtUp(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		a, b, c := w.cast()
		restartSome := func(nodes ...*node) {
			for range w.IntN(16) {
				n := nodes[w.IntN(len(nodes))]
				n.kill()
				n.start()
				w.wait(500 * ms)
				w.awaitAck(restartLimit)
			}
		}
		restartSome(a, b, c)
		w.intercept = func(_, to id, m consensus.Message) bool { return to == c.id && m.Kind == consensus.Append }
		for range 1 + w.IntN(2) {
			c.kill()
			c.start()
			w.wait(time.Second)
		}
		c.kill()
		restartSome(a, b)
		w.intercept = nil
		w.standIn(c, b)
	})
}
