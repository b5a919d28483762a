package simulation

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/replica/consensus"
)

func TestASoundSurvivorThatRestartsDuringItsFetchStillGoesOn(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		sound, damaged := w.loseOneOfTwoWithHoles(true)
		w.intercept = func(_, _ id, m consensus.Message) bool { return m.Kind == consensus.FetchReply }
		w.force(damaged)
		w.wait(3 * time.Second)
		sound.kill()
		w.intercept = nil
		sound.start()
		if !w.until(time.Minute, func() bool { return w.counts.decrees > 0 }) || sound.status().Lineage == 0 {
			w.fail("lost: the sound node %d does not go on", sound.id)
		}
		if w.awaitAck(verdictLimit); w.counts.decrees != 1 {
			w.fail("%d lineages were begun", w.counts.decrees)
		}
	})
}

// The operator counted on that survivor, so only a second command may give it up.
func TestAnAcceptedLossEndsIfTheSoundSurvivorFails(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		sound, damaged := w.loseOneOfTwoWithHoles(true)
		w.intercept = func(_, _ id, m consensus.Message) bool { return m.Kind == consensus.FetchReply }
		w.force(damaged)
		w.wait(w.spell(25 * time.Second))
		sound.kill()
		w.intercept = nil
		if w.wait(time.Minute); w.counts.decrees > 0 {
			w.fail("lost: node %d goes on with its holes", damaged.id)
		}
		want := damaged
		if w.chance(0.5) {
			want = sound
			sound.start()
			w.wait(time.Second)
		}
		if w.forceEither(want, damaged, verdictLimit) != want {
			w.fail("lost: node %d does not go on", want.id)
		}
	})
}

// A full disk stalls a log in the same way.
func TestAnAcceptedLossWaitsForTheSoundSurvivorsDisk(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		sound, damaged := w.loseOneOfTwoWithHoles(true)
		sound.stalledUntil = w.now + time.Minute
		if w.forceEither(sound, damaged, time.Minute+verdictLimit) != sound {
			w.fail("lost: node %d goes on with its holes", damaged.id)
		}
		if w.awaitAck(verdictLimit); w.counts.decrees != 1 {
			w.fail("%d lineages were begun", w.counts.decrees)
		}
	})
}

// The one that is behind has older damage of its own, but could make the other's lost readings again from that one's log.
func TestAnAcceptedLossJoinsTwoDamagedSurvivors(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		behind, ahead := w.loseOneOfTwoWithHoles(true)
		behind.damaged, w.givesUp, w.vouched = true, true, true
		w.wait(time.Second)
		before, owed := w.counts, ahead.status().LastIndex
		w.force([]*node{behind, ahead}[w.IntN(2)])
		w.awaitAck(2 * verdictLimit)
		w.wait(5 * time.Second)
		if w.counts.snapshots > before.snapshots || w.counts.skips > before.skips || behind.appliedTo < owed || ahead.status().Lineage != 0 {
			w.fail("lost: the log was given up before the one that is behind had applied it")
		}
	})
}

func TestAnAcceptedLossJoinsTwoDamagedSurvivorsThatElectNobody(t *testing.T) {
	knownbug.Expect(t, "damaged-survivors-elect-nobody", func() (lost error) {
		w := newWorld(1, newToy)
		w.keepVote = timing.MarksLast
		if err := w.play(3, trio, func() {
			w.settle()
			behind, ahead := w.loseOneOfTwoWithHoles(true)
			behind.damaged, w.givesUp, w.vouched = true, true, true
			w.wait(time.Second)
			behind.stalledUntil = w.now + 20*time.Second
			if w.forceEither(behind, ahead, time.Minute) == ahead {
				lost = errors.New("the log was given up before the one that is behind had applied it")
			}
		}); err != nil {
			t.Fatal(err)
		}
		return lost
	})
}

// A reply that was lost must not be taken for a slow one, or each loss lengthens the wait after the next.
func TestAFetchKeepsItsPaceAfterLostReplies(t *testing.T) {
	scenarioWith(t, timing.MarksLast, toys, func(w *world) {
		a, b, _ := w.leaveGap()
		w.cutPowerAndLose(a)
		lost := map[uint64]bool{}
		w.intercept = func(from, to id, m consensus.Message) bool {
			switch {
			case m.Kind != consensus.FetchReply || len(m.Entries) <= 1 || len(lost) == 4:
				return false
			case lost[m.Hint]:
				m.Entries = m.Entries[:1]
				w.send(from, to, m)
			}
			lost[m.Hint] = true
			return true
		}
		w.forceEither(b, b, verdictLimit)
	})
}
