package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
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
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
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
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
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

func TestAPledgeOutlastsTheRestartsOfOthers(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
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

// Its pledge lists those lives, so the rosters must go on naming them.
func TestAPledgeOutlastsLivesThatNeverCaughtUp(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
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
		for range 1 + w.IntN(2<<w.IntN(4)) {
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

func TestANodeStandsInAfterACrashLoop(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		_, b, c := w.cast()
		w.intercept = func(_, to id, m consensus.Message) bool { return to == c.id && m.Kind == consensus.Append }
		for range 9 {
			c.kill()
			w.wait(time.Second)
			c.start()
			w.wait(time.Second)
		}
		for range w.IntN(2) * 9 { // these end before they say a word
			c.kill()
			c.start()
		}
		c.kill()
		w.intercept = nil
		w.standIn(c, b)
	})
}

// The lives on its first machine are the newest in every roster, and the one between has lost its name.
func TestACrashLoopProvesNoOldPledge(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		a, b, c := w.cast()
		w.place(a.id, trio...)
		w.settle()
		restart := func(times int) {
			for range times {
				b.kill()
				b.start()
				w.wait(time.Second)
			}
		}
		w.neverSkips = true
		w.intercept = func(_, to id, m consensus.Message) bool {
			return m.Kind == consensus.Append && (to == c.id || to == b.id && b.bad)
		}
		b.move(0, false)
		restart(2 + w.IntN(12))
		b.move(0, true)
		restart(2 + w.IntN(12))
		a.crash()
		w.wait(100 * ms)
		w.intercept = nil
		w.requireWait()
	})
}

func TestTwoRestartsAtOncePutOffNoDemotion(t *testing.T) {
	scenarioWith(t, time.Minute, toys, func(w *world) {
		a, b, c := w.cast()
		c.kill()
		for n, i := 1+w.IntN(2), 0; i < n; i++ {
			w.wait(40 * time.Second / time.Duration(n))
			a.kill()
			b.kill()
			w.start(a, b)
		}
		if w.wait(18 * time.Second); len(a.status().Voters) != 3 {
			w.fail("node %d lost its vote early", c.id)
		}
		w.wait(12 * time.Second)
		b.crash()
		b.start()
		w.wait(100 * ms)
		w.awaitAck(restartLimit)
	})
}

func TestAnAbsenceThatHasEndedIsNotRecalled(t *testing.T) {
	scenarioWith(t, time.Minute, toys, func(w *world) {
		a, b, c := w.cast()
		c.kill()
		w.wait(50 * time.Second)
		w.standIn(c, a)
		w.wait(2 * time.Second)
		c.kill()
		w.wait(w.upTo(6 * time.Second))
		b.kill()
		w.start(a, b)
		w.wait(50 * time.Second)
		w.standIn(c, b)
	})
}
