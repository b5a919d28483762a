package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// expectWait stages failures that leave two nodes up, and expects the group to miss its deadline all the same.
func expectWait(t *testing.T, bug string, keepVote time.Duration, stage func(*world)) {
	knownbug.Expect(t, bug, func() error {
		w, staged := newWorld(1, newToy), false
		w.keepVote = keepVote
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
	expectWait(t, "T1", voteTimes[0], func(w *world) {
		for _, n := range w.nodes {
			n.crash()
		}
		w.start(w.nodes[:2]...)
	})
}

func TestANodeThatWasLongAwayStandsInAtOnce(t *testing.T) {
	expectWait(t, "T2", voteTimes[0], func(w *world) { w.loseOneAndThenAnother(timing.Demote + 2*time.Second) })
}

func TestANodeStandsInAtOnceForOneWithAGap(t *testing.T) {
	expectWait(t, "T5", timing.PledgesLast, func(w *world) {
		_, b, c := w.leaveGap()
		missed := w.leader().status().Commit
		w.intercept = func(_, to id, m consensus.Message) bool { // they are so many that they take an hour
			return to == b.id && m.Kind == consensus.Append && m.Log.Index < missed && m.Log.Index <= b.status().LastIndex
		}
		c.kill()
		b.start()
	})
}

// A verdict waits for the sync that is under way and then for its own, so two of over 5 s make it late whenever they begin.
func TestVerdictsComeInTimeThoughEveryDiskTurnsVerySlow(t *testing.T) {
	turnSlow := func(sync time.Duration) error {
		w := newWorld(1, realShards())
		if err := w.play(3, trio, func() {
			w.settle()
			w.await("a report that is held", 6*verdictLimit, func() bool {
				return len(w.owed) > 0 && w.now-slices.Min(slices.Collect(maps.Values(w.owed))) > 500*ms
			})
			for _, n := range w.nodes {
				n.slowDown(sync)
			}
			w.wait(2 * verdictLimit)
		}); err != nil {
			t.Fatal(err)
		}
		if w.slowestVerdict > verdictLimit {
			return fmt.Errorf("with syncs of %v, a verdict took %v", sync, w.slowestVerdict)
		}
		return nil
	}
	if err := turnSlow(time.Second); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "T7", func() error { return turnSlow(6 * time.Second) })
}

// A pledge lists only so many lives. Each of these is admitted, and ends before it has heard from any peer.
func TestANodeStandsInAfterLivesThatHeardNobody(t *testing.T) {
	expectWait(t, "crash-loop-voids-a-mark", timing.PledgesLast, func(w *world) {
		_, b, c := w.cast()
		w.intercept = func(_, to id, _ consensus.Message) bool { return to == c.id }
		for range 9 {
			c.kill()
			w.wait(time.Second)
			c.start()
			w.wait(time.Second)
		}
		c.kill()
		w.intercept = nil
		b.kill()
		c.start()
	})
}

// A heartbeat that was already on its way comes before the first answer, and has no roster. So an echo does not show that a life has heard one.
func TestANodeStandsInAfterLivesThatHeardOnlyHeartbeats(t *testing.T) {
	expectWait(t, "crash-loop-voids-a-mark", timing.PledgesLast, func(w *world) {
		_, b, c := w.cast()
		for range 9 {
			c.kill()
			w.wait(time.Second)
			term := w.leader().status().Term
			w.intercept = func(_, to id, m consensus.Message) bool {
				return to == c.id && (m.Kind != consensus.Heartbeat || m.Term > term)
			}
			c.start()
			w.wait(time.Second)
		}
		c.kill()
		w.intercept = nil
		b.kill()
		c.start()
	})
}

// The vote, the term's first entry and the verdicts each take a round trip and up to two syncs. Half of the seeds show it, and none may be much worse than is listed.
func TestVerdictsComeInTimeOverSlowLinksAndASlowDisk(t *testing.T) {
	const listed = 14 * time.Second
	var slowest time.Duration
	for seed := range uint64(20) {
		w := newWorld(seed, realShards())
		if err := w.play(3, trio, func() {
			w.settle()
			w.weather = weather{latency: 400 * ms}
			w.follower().slowDown(time.Second)
			w.wait(8 * time.Second)
			w.leader().crash()
			w.wait(2 * verdictLimit)
		}); err != nil {
			t.Fatal(err)
		}
		slowest = max(slowest, w.slowestVerdict)
	}
	if slowest > listed+listed/4 {
		t.Errorf("a verdict took %v, and the known issue says about %v", slowest, listed)
	}
	knownbug.Expect(t, "slow-link-and-disk-miss-deadline", func() error {
		if slowest > verdictLimit {
			return fmt.Errorf("a verdict took %v", slowest)
		}
		return nil
	})
}

// It may not skip, since only it can make again the readings that the leader's feeds have lost.
func TestANodeStandsInAtOnceBesideADamagedLeader(t *testing.T) {
	expectWait(t, "damaged-leader-awaits-backlog", timing.PledgesLast, func(w *world) {
		w.place(1, trio...)
		w.settle()
		lost, returning := w.node(2), w.node(3)
		w.node(1).damaged = true
		returning.kill()
		w.wait(5 * time.Second)
		missed := w.leader().status().Commit
		w.intercept = func(_, to id, m consensus.Message) bool { // they are so many that they take an hour
			return to == returning.id && m.Kind == consensus.Append && m.Log.Index < missed && m.Log.Index <= returning.status().LastIndex
		}
		lost.kill()
		returning.start()
	})
}
