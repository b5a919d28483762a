package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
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
	scenario(t, func(w *world) {
		leader := w.leader()
		w.isolate(w.follower().id, true, false)
		w.longestGap(timing.Demote + 2*time.Second)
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
		err := w.play(3, trio, func() {
			w.settle()
			a, b, c := w.cast()
			c.pause()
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
