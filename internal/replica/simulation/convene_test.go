package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// loseAllButTwoDamaged leaves one that has older damage of its own, but could make the other's lost readings again from that one's log.
func (w *world) loseAllButTwoDamaged() (behind, ahead *node) {
	behind, ahead = w.loseOneOfTwoWithHoles(true)
	behind.damaged, w.givesUp = true, true
	w.wait(time.Second)
	return behind, ahead
}

// forceAndKeep fails the run unless the group serves again with both replicas as they are.
func (w *world) forceAndKeep(a, b *node, within time.Duration) {
	w.force([]*node{a, b}[w.IntN(2)])
	w.awaitAck(within)
	if w.wait(5 * time.Second); a.status().Lineage != 0 || b.status().Lineage != 0 {
		w.fail("lost: a survivor was set aside")
	}
}

func TestAnAcceptedLossJoinsTwoDamagedSurvivors(t *testing.T) {
	for name, hinder := range map[string]func(w *world, behind, ahead *node){
		"at once":                    func(*world, *node, *node) {},
		"the voter's disk stalls":    func(w *world, behind, _ *node) { behind.stalledUntil = w.now + time.Minute },
		"the best log's disk stalls": func(w *world, _, ahead *node) { ahead.stalledUntil = w.now + time.Minute },
		"a disk is known to be old": func(w *world, behind, _ *node) {
			behind.exit()
			behind.pledge = new(consensus.Pledge).AppendTo(nil)
			behind.start()
			w.wait(time.Second)
		},
		"a survivor fails during the first try": func(w *world, behind, ahead *node) {
			behind.stalledUntil = w.now + 10*time.Second
			w.force(ahead)
			w.wait(time.Second/2 + w.upTo(8*time.Second))
			behind.crash()
			w.wait(time.Minute)
			behind.start()
			if w.wait(5 * time.Second); w.counts.decrees > 0 {
				w.fail("a Force was carried out without a survivor, or long after it was given")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
				behind, ahead := w.loseAllButTwoDamaged()
				before, owed := w.counts, ahead.status().LastIndex
				hinder(w, behind, ahead)
				w.forceAndKeep(behind, ahead, max(behind.stalledUntil, ahead.stalledUntil, w.now)-w.now+2*verdictLimit)
				if w.counts.snapshots > before.snapshots || w.counts.skips > before.skips || behind.appliedTo < owed {
					w.fail("lost: the log was given up before the one that is behind had applied it")
				}
			})
		})
	}
}

// It cannot fetch the log, but may have the older readings that the other lacks.
func TestADamagedSurvivorKeepsASoundOneThatIsFarBehind(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		sound, damaged := w.loseOneOfTwoWithHoles(false)
		w.givesUp = true
		w.forceAndKeep(sound, damaged, time.Minute)
	})
}

// With no checkpoint, a replica that restarts with a gap has no side files to keep.
func (w *world) leaveGapAfterCheckpoints() (a, b, c *node) {
	w.compact()
	w.wait(time.Second)
	return w.leaveGap()
}

func TestADamagedSurvivorKeepsOneWithAGap(t *testing.T) {
	gapScenario(t, func(w *world) {
		a, b, c := w.leaveGapAfterCheckpoints()
		b.damaged, w.givesUp = true, true
		w.cutPowerAndLose(a)
		w.forceAndKeep(b, c, verdictLimit)
	})
}

// The whole survivor's disk is old, so nobody has the entries in the gap. Either may have applied more.
func TestDamagedSurvivorsGiveUpOnlyWhatFollowsAGapThatNobodyCanFill(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		a, b, c := w.leaveGapAfterCheckpoints()
		b.crash()
		b.spoil("old", b.backups[len(b.backups)>>(1+w.IntN(6))])
		b.damaged, c.damaged, w.givesUp = true, true, true
		w.cutPowerAndLose(a)
		w.wait(time.Second)
		w.forfeit(max(b.status().LastIndex, c.status().Applied))
		w.forceAndKeep(b, c, verdictLimit)
		for _, n := range []*node{b, c} {
			n.kill()
			n.start()
		}
		w.awaitAck(restartLimit)
	})
}

// forfeit excuses the loss of the entries after an index.
func (w *world) forfeit(after uint64) {
	w.acks = slices.DeleteFunc(w.acks, func(a acknowledgement) bool { return a.entry.Index > after })
	maps.DeleteFunc(w.history, func(key [2]uint64, _ appliedEntry) bool { return key[1] > after })
	clear(w.consumers)
}
