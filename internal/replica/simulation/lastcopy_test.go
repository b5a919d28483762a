package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// A damaged leader's snapshot has holes. So a log must be applied before a snapshot or a skip takes its place.

// returnToADamagedLeader has a node return with a log that is slow to replay, and too old for it to fetch the rest.
// It returns the last entry that it knew to be committed, the last that it had stored, and the last that it applied before it gave that log up.
func (w *world) returnToADamagedLeader(needed bool) (known, stored, applied uint64) {
	w.place(1, trio...)
	w.settle()
	a, b, c := w.node(1), w.node(2), w.node(3)
	a.damaged = true
	w.wait(3 * time.Second)
	w.until(time.Second, func() bool { s := c.status(); return s.Commit < s.LastIndex && s.LastIndex <= a.status().Commit })
	known, stored = c.status().Commit-2, c.status().LastIndex // its disk may lack the last news of commits
	c.kill()
	w.wait(time.Second)
	w.compact()
	w.wait(time.Second)
	if needed {
		b.kill()
	}
	c.replayTakes = 3 * time.Second
	c.start()
	if !w.until(verdictLimit, func() bool { return c.status().LastIndex > stored }) {
		w.fail("stuck: node %d does not catch up", c.id)
	}
	applied = c.appliedTo
	w.awaitAck(restartLimit)
	return known, stored, applied
}

func TestALogIsAppliedBeforeItIsGivenUp(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		if known, _, applied := w.returnToADamagedLeader(w.chance(0.5)); applied < known {
			w.fail("lost: the entries from %d to %d", applied, known)
		}
	})
}

// It cannot know that its last entries were committed.
func TestALogIsAppliedToItsVeryEnd(t *testing.T) {
	knownbug.Expect(t, "snapshot-drops-last-entries", func() (lost error) {
		w := newWorld(1, newToy)
		if err := w.play(3, trio, func() {
			if _, stored, applied := w.returnToADamagedLeader(false); applied < stored {
				lost = fmt.Errorf("it gave up the entries after %d, up to %d", applied, stored)
			}
		}); err != nil {
			t.Fatal(err)
		}
		return lost
	})
}

// The two survivors have every entry between them, and a vouch would join their logs.
func TestAnAcceptedLossKeepsTheEntriesAfterAGap(t *testing.T) {
	knownbug.Expect(t, "accept-loss-drops-entries-after-gap", func() error {
		w := newWorld(1, newToy)
		w.keepVote = timing.MarksLast
		err := w.play(3, trio, func() {
			w.settle()
			a, b, c := w.leaveGap()
			for _, n := range w.nodes {
				n.crash()
			}
			w.snapshotTakes, a.disk = 0, disk{}
			w.start(b, c)
			w.wait(time.Second)
			w.force(b)
			w.awaitAck(verdictLimit)
		})
		if err != nil && !strings.Contains(err.Error(), "lost: reading") {
			t.Fatalf("it failed in another way: %v", err)
		}
		return err
	})
}
