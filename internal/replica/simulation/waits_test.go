package simulation

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// expectWait stages failures that leave two nodes up, and expects the group to miss its deadline all the same.
func expectWait(t *testing.T, bug string, stage func(*world)) {
	knownbug.Expect(t, bug, func() error {
		w, staged := newWorld(1, newToy), false
		w.keepVote = voteTimes[0]
		err := w.play(3, trio, func() {
			w.settle()
			w.awaitAck(time.Second)
			stage(w)
			w.wait(100 * ms) // for a commit that was under way
			staged = true
			w.awaitAck(verdictLimit)
		})
		if err != nil && (!staged || !strings.Contains(err.Error(), "nothing was acknowledged")) {
			t.Fatalf("it failed in another way: %v", err)
		}
		return err
	})
}

func TestTwoOfThreeServeAfterAPowerCut(t *testing.T) {
	expectWait(t, "T1", func(w *world) {
		for _, n := range w.nodes {
			n.crash()
		}
		w.start(w.nodes[:2]...)
	})
}

func TestANodeThatWasLongAwayStandsInAtOnce(t *testing.T) {
	expectWait(t, "T2", func(w *world) { w.loseOneAndThenAnother(timing.Demote + 2*time.Second) })
}
