package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// Every vote is needed, but only one replica has to have applied its log.
func TestPowerCutWaitsForNoSlowReplay(t *testing.T) {
	scenario(t, func(w *world) {
		slow := w.follower()
		w.wait(3 * time.Second)
		w.isolate(slow.id, true, false) // as on a slow disk, its log is behind
		w.awaitAck(time.Second)
		for _, n := range w.nodes {
			n.crash()
		}
		w.place(slow.id, trio...)
		slow.replayTakes = 10 * time.Second
		w.heal()
		w.start(w.nodes...)
		w.longestGap(3 * time.Second)
		if s := slow.status(); s.Current || s.Leading || s.Applied > 1 {
			w.fail("node %d has replayed already, or serves though it has not", slow.id)
		}
	})
}

func TestReturningNodeStoresBeforeItApplies(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, realShards, func(w *world) {
		_, lost, returning := w.cast()
		end := outages[w.IntN(len(outages))](returning)
		w.wait(30 * time.Second)
		before := w.leader().status().Commit
		returning.replayTakes = 10 * time.Second
		if returning.life == nil && returning.pledge == nil {
			return // it has rebooted, so the two would wait
		}
		lost.kill()
		end()
		w.wait(100 * ms)
		w.awaitAck(restartLimit)
		if returning.status().Applied >= before {
			w.fail("node %d applied all that it had missed first", returning.id)
		}
	})
}

// What it has applied is all that is set aside.
func TestOverruledReplicaReplaysItsLogFirst(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		w.forced = true
		return w, w.play(3, trio, func() {
			w.settle()
			overruled, b, c := w.cast()
			w.wait(time.Second)
			if w.chance(0.5) {
				w.compact()
			}
			w.wait(time.Second)
			overruled.crash()
			b.crash()
			b.start()
			w.wait(time.Second)
			w.force(c)
			w.awaitAck(5 * time.Second)
			overruled.replayTakes = 500 * ms
			overruled.start()
			core := overruled.life.core
			w.await("its being overruled", 5*time.Second, core.Superseded)
			if s := core.Status(); s.Applied < s.Commit {
				w.fail("node %d has applied %d of its %d entries", overruled.id, s.Applied, s.Commit)
			}
		})
	})
}

// The replica that is slowest to load and replay is the only one that can win, so it passes its log on.
func TestPowerCutWaitsForNoSlowReplayOfTheBestLog(t *testing.T) {
	scenario(t, func(w *world) {
		best := w.leader()
		w.wait(2 * time.Second)
		if w.chance(0.5) {
			w.compact()
		}
		w.wait(time.Second)
		w.isolate(best.id, false, true)
		w.wait(200 * ms)
		for _, n := range w.nodes {
			n.crash()
		}
		best.replayTakes = []time.Duration{time.Second, 10 * time.Second}[w.IntN(2)]
		w.heal()
		w.start(w.nodes...)
		w.awaitAck(restartLimit)
	})
}

// With no checkpoint, only the first entry of its log can tell it that it is a voter.
func TestAReplicaKnowsItsMembersBeforeItsReplay(t *testing.T) {
	scenario(t, func(w *world) {
		n := w.follower()
		w.wait(2 * time.Second)
		n.crash()
		n.replayTakes = 10 * time.Second
		n.start()
		if w.wait(100 * ms); len(n.status().Voters) == 0 {
			w.fail("node %d knows no voters", n.id)
		}
	})
}
