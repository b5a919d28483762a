package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

func TestASoundSurvivorThatRestartsDuringItsFetchStillGoesOn(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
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
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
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
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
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

// A reply that was lost must not be taken for a slow one, or each loss lengthens the wait after the next.
func TestAFetchKeepsItsPaceAfterLostReplies(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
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
