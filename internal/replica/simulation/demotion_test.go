package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// A voter that could still be half of a majority must keep its vote, however long it does not follow.

func TestLeaderIsLostLongAfterOneOfItsLinks(t *testing.T) {
	scenario(t, func(w *world) {
		leader, far := w.leader(), w.follower()
		way := w.IntN(3)
		w.cut[leader.id][far.id], w.cut[far.id][leader.id] = way != 0, way != 1
		w.longestGap(timing.Demote + 2*time.Second)
		outages[w.IntN(len(outages))](leader)
		w.wait(100 * ms)
		w.awaitAck(restartLimit)
	})
}

func TestNodeIsLostLongAfterADiskHasFilled(t *testing.T) {
	scenario(t, func(w *world) {
		full := w.follower()
		full.full, full.shedding = true, true
		w.longestGap(timing.Demote + 2*time.Second)
		outages[w.IntN(len(outages))](w.nodes[(int(full.id)+w.IntN(2))%3])
		w.wait(100 * ms)
		w.awaitAck(restartLimit)
	})
}

// One that the others hear, and that hears nobody, is of no use to either.
func TestDeafVoterIsDemoted(t *testing.T) {
	eachVoteTime(t, func(w *world) {
		leader := w.leader()
		w.isolate(w.follower().id, true, false)
		w.longestGap(max(w.keepVote, timing.Demote) + 2*time.Second)
		leader.crash()
		leader.start()
		w.awaitAck(restartLimit)
	})
}

// This is the proof in journal/demotion.md. Node b cannot tell its last steps from those of
// TestSecondNodeRestartsWhileOneIsLongDead. A Vouch stands for any rule that would let a and c go on.
func TestGoingOnWithADemotedNodeLosesWrites(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, newToy)
		w.keepVote = timing.PledgesLast
		err := w.play(3, trio, func() {
			w.settle()
			a, b, c := w.cast()
			c.pause()
			w.offering = false // to pass the time quickly
			w.wait(w.keepVote - timing.DemoteSilent)
			w.offering = true
			w.wait(timing.DemoteSilent + 2*time.Second)
			w.isolate(b.id, true, true)
			c.resume()
			w.wait(time.Second)
			backup := a.disk
			a.do(func(l *life) { l.core.Vouch() })
			c.do(func(l *life) { l.core.Vouch() })
			w.awaitAck(restartLimit)
			w.wait(time.Second)

			c.pause()
			a.crash()
			a.spoil("restored", backup)
			w.heal()
			a.start()
			w.awaitAck(restartLimit)
		})
		if text := fmt.Sprint(err); !strings.Contains(text, "lost:") && !strings.Contains(text, "two leaders:") && !strings.Contains(text, "diverged:") {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// loseOneAndThenAnother leaves a and c up. No machine has restarted, and no disk is bad.
func (w *world) loseOneAndThenAnother(away time.Duration) (a, c *node) {
	a, b, c := w.cast()
	c.kill()
	w.wait(away)
	b.kill()
	c.start()
	return a, c
}

func TestMajorityServesAfterALongAbsence(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, realShards, func(w *world) {
		w.loseOneAndThenAnother(timing.Demote + 2*time.Second + w.spell(time.Minute))
		w.wait(100 * ms)
		w.awaitAck(restartLimit)
	})
}

// Its vote is counted from when it last served, however often the other two have changed places since.
func TestLeadersComeAndGoAndStillDemote(t *testing.T) {
	scenarioWith(t, 30*time.Second, realShards, func(w *world) {
		a, b, c := w.cast()
		c.crash()
		for i := range 5 {
			if len(a.status().Voters) != 3 && i < 4 {
				w.fail("node %d lost its vote early", c.id)
			}
			w.place([]id{a.id, b.id}[i%2], trio...)
			w.wait(8 * time.Second)
		}
		if len(a.status().Voters) != 2 {
			w.fail("node %d has kept its vote", c.id)
		}
	})
}

// `reweave status` advises accept-loss unless two replicas of some group say that they are Vouchable.
func TestWaitThatVouchEndsIsCalledVouchable(t *testing.T) {
	scenarioWith(t, voteTimes[0], realShards, func(w *world) {
		a, c := w.loseOneAndThenAnother(timing.Demote + 2*time.Second)
		w.wait(100 * ms) // for a commit that was under way
		w.requireWait()
		if !a.status().Vouchable || !c.status().Vouchable {
			w.fail("the status does not name the remedy")
		}
		w.vouch()
		w.awaitAck(5 * time.Second)
	})
}

func TestFullDiskIsSparedAcrossAHandover(t *testing.T) {
	scenario(t, func(w *world) {
		leader, full := w.leader(), w.follower()
		full.full, full.shedding = true, true
		w.wait(time.Second)
		before := full.status().LastIndex
		w.place(6-leader.id-full.id, trio...)
		w.wait(2 * time.Second)
		if w.leader() == leader || full.status().LastIndex != before {
			w.fail("the leader did not change, or the full disk took entries")
		}
	})
}
