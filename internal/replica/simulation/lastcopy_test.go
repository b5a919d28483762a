package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// A damaged leader's snapshot has holes. So a log must be applied before a snapshot or a skip takes its place.

// awaitUnheardCommit waits until all of a node's log is durable and committed, and it does not know that of the end.
func (w *world) awaitUnheardCommit(n *node) {
	if !w.until(time.Second, func() bool {
		s := n.status()
		return s.Commit < s.LastIndex && s.LastIndex <= w.leader().status().Commit && len(n.life.unsynced) == 0
	}) {
		w.fail("node %d hears of each commit at once", n.id)
	}
}

// returnToADamagedLeader has a node return with a log that is slow to replay, and too old for it to fetch the rest.
// It returns the last entry that it knew to be committed, the last that it had stored, and the last that it applied before it gave that log up.
func (w *world) returnToADamagedLeader(needed bool, restarts int) (known, stored, applied uint64) {
	w.place(1, trio...)
	w.settle()
	a, b, c := w.node(1), w.node(2), w.node(3)
	a.damaged = true
	w.wait(3 * time.Second)
	w.awaitUnheardCommit(c)
	known, stored = c.status().Commit-2, c.status().LastIndex // its disk may lack the last news of commits
	c.kill()
	w.wait(time.Second)
	w.compact()
	w.wait(time.Second)
	for range restarts {
		a.kill()
		b.kill()
		w.start(a, b)
		w.awaitAck(restartLimit)
		w.wait(2 * time.Second)
		w.compact()
		w.wait(time.Second)
	}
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
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		if known, _, applied := w.returnToADamagedLeader(w.chance(0.5), 0); applied < known {
			w.fail("lost: the entries from %d to %d", applied, known)
		}
	})
}

// It has not heard that its last entries were committed, and those that know may have restarted since, more than once.
func TestALogIsAppliedToItsVeryEnd(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		if _, stored, applied := w.returnToADamagedLeader(w.chance(0.5), w.IntN(3)); applied < stored {
			w.fail("lost: the entries after %d, up to %d", applied, stored)
		}
	})
}

// The world checks that all replicas apply the same entries.
func TestOverruledEntriesAreNotAppliedBeforeASnapshot(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		old := w.overruleLeader()
		stored := old.status().LastIndex
		old.kill()
		w.heal()
		w.compact()
		w.wait(time.Second)
		old.start()
		w.until(verdictLimit, func() bool { return old.status().LastIndex > stored })
		if w.counts.snapshots == 0 || old.appliedTo >= stored {
			w.fail("node %d took no snapshot, or applied entry %d", old.id, stored)
		}
	})
}

// overruleLeader leaves it cut off, with entries that the others have replaced.
func (w *world) overruleLeader() *node {
	w.awaitAck(time.Second)
	old := w.leader()
	w.isolate(old.id, true, true)
	w.wait(3 * time.Second)
	w.requireService()
	return old
}

// fillGapWithHoles returns a node that is down, and the only one that could apply what the others have committed without it.
func (w *world) fillGapWithHoles(spareLog bool) *node {
	a, b, c := w.leaveGap()
	a.damaged, c.damaged = true, true
	w.intercept, w.snapshotTakes = nil, 0
	w.await("the filling of the gap", verdictLimit, func() bool { return !c.status().Gap })
	w.place([]id{a.id, c.id}[w.IntN(2)], trio...)
	w.wait(timing.RetainEntries)
	for _, n := range []*node{a, c} {
		n.do(func(l *life) { l.checkpoint(spareLog) })
	}
	w.wait(time.Second)
	return b
}

func (w *world) returnsBySnapshot(n *node) bool {
	before := w.counts.snapshots
	n.start()
	w.settle()
	return w.counts.snapshots > before
}

func TestEntriesAfterAGapAreKeptForASoundReplica(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		if b := w.fillGapWithHoles(true); w.returnsBySnapshot(b) {
			w.fail("lost: node %d got a snapshot", b.id)
		}
	})
}

// Commits wait for it, but a snapshot with holes would fill its gap.
func TestASoundReplicaSkipsNoEntriesThatWereKeptForIt(t *testing.T) { returnToKeptEntries(t, false) }

func TestASoundReplicaSkipsNoEntriesThatARestartedLeaderKept(t *testing.T) {
	returnToKeptEntries(t, true)
}

func returnToKeptEntries(t *testing.T, restart bool) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		sound := w.fillGapWithHoles(true)
		damaged := slices.DeleteFunc(slices.Clone(w.nodes[:3]), func(n *node) bool { return n == sound })
		before, missed := w.counts, w.leader().status().Commit
		w.intercept = func(_, to id, m consensus.Message) bool { // as if its backlog were large
			return to == sound.id && m.Kind == consensus.Append && m.Log.Index < missed && m.Log.Index <= sound.status().LastIndex
		}
		leader := w.leader()
		if damaged[1-slices.Index(damaged, leader)].kill(); restart {
			leader.kill()
			leader.replayTakes = w.spell(time.Second)
			leader.start()
		}
		sound.start()
		w.wait(5 * time.Second)
		w.intercept = nil
		w.awaitAck(verdictLimit)
		if w.counts.skips > before.skips || w.counts.snapshots > before.snapshots {
			w.fail("lost: node %d skipped, or got a snapshot", sound.id)
		}
	})
}

// The nodes keep nothing for the one that is away, and may restart. It must still be able to apply what only one of them has.
func TestEntriesAfterAGapOutlastTheLog(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		a, b, c := w.leaveGap()
		for _, n := range []*node{a, c}[:w.IntN(3)] {
			n.kill()
			n.start()
			w.wait(w.upTo(300 * ms))
			w.compact()
			w.requireService()
		}
		w.wait(timing.RetainEntries)
		w.compact()
		w.wait(time.Second)
		owed := a.status().Applied
		b.start()
		if !w.until(verdictLimit, func() bool { return b.appliedTo >= owed }) || w.counts.snapshots > 0 {
			w.fail("lost: node %d cannot apply the entries after the gap", b.id)
		}
	})
}

func TestAFormerMemberAppliesWhatDamagedMembersLack(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(4, trio, func() {
			w.place(1, trio...)
			w.settle()
			w.wait(time.Second)
			former := w.node(3)
			w.awaitUnheardCommit(former)
			owed := former.status().LastIndex
			former.kill()
			w.node(1).damaged = true
			spareLog := seed%2 == 0
			if w.wait(3 * time.Second); spareLog {
				owed = w.node(1).status().Commit
			}
			w.place([]id{1, 4}[w.IntN(2)], 1, 2, 4)
			w.settle()
			for _, n := range w.nodes {
				n.do(func(l *life) { l.checkpoint(spareLog) })
			}
			w.wait(time.Second)
			former.start()
			if w.wait(3 * time.Second); former.status().Applied < owed || !former.status().Removed {
				w.fail("lost: the entries up to %d", owed)
			}
		})
	})
}

// cutPowerAndLose leaves the other two unable to elect a leader.
func (w *world) cutPowerAndLose(lost *node) {
	for _, n := range w.nodes {
		if n.crash(); n != lost {
			n.start()
		}
	}
	w.intercept, w.snapshotTakes, lost.disk = nil, 0, disk{}
	w.wait(time.Second)
}

// The two survivors have every entry between them, so the usual checks apply.
func TestAnAcceptedLossKeepsTheEntriesAfterAGap(t *testing.T) {
	gapScenario(t, func(w *world) {
		a, b, c := w.leaveGap()
		w.cutPowerAndLose(a)
		w.weather = weather{latency: ms + w.upTo(40*ms), lost: 0.05, repeated: 0.2}
		w.intercept = func(from, to id, m consensus.Message) bool { // as if they were large
			if m.Kind != consensus.FetchReply || len(m.Entries) <= 5 {
				return false
			}
			m.Entries = m.Entries[:5]
			w.send(from, to, m)
			return true
		}
		w.force([]*node{b, c}[w.IntN(2)])
		w.awaitAck(verdictLimit)
	})
}

// loseOneOfTwoWithHoles leaves two survivors, of which the damaged one has the longer log.
func (w *world) loseOneOfTwoWithHoles(spareLog bool) (sound, damaged *node) {
	sound = w.fillGapWithHoles(spareLog)
	others := slices.DeleteFunc(slices.Clone(w.nodes[:3]), func(n *node) bool { return n == sound })
	lost := w.IntN(2)
	others[1-lost].replayTakes = time.Duration(w.IntN(2)) * w.upTo(4*time.Second) // it knows of no damage until it has loaded
	w.cutPowerAndLose(others[lost])
	others[1-lost].replayTakes = 0
	return sound, others[1-lost]
}

// forceEither returns the one that begins the new lineage.
func (w *world) forceEither(a, b *node, within time.Duration) *node {
	before := w.counts.decrees
	w.force([]*node{a, b}[w.IntN(2)])
	if !w.until(within, func() bool { return w.counts.decrees > before }) {
		w.fail("stuck: no survivor goes on")
	}
	if a.status().Lineage != 0 {
		return a
	}
	return b
}

// The other is rebuilt from the one that goes on, and would get its holes.
func TestAnAcceptedLossGoesOnFromTheSoundSurvivor(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		sound, damaged := w.loseOneOfTwoWithHoles(true)
		w.weather = weather{latency: ms + w.upTo(40*ms), lost: 0.05, repeated: 0.2}
		if w.forceEither(sound, damaged, verdictLimit) != sound {
			w.fail("lost: node %d goes on with its holes", damaged.id)
		}
		if w.awaitAck(verdictLimit); w.counts.decrees != 1 {
			w.fail("%d lineages were begun", w.counts.decrees)
		}
	})
}

// The world checks that no acknowledged entry is lost.
func TestAnAcceptedLossKeepsADamagedLogThatCannotBeFetched(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		sound, damaged := w.loseOneOfTwoWithHoles(w.chance(0.5))
		w.intercept = func(from, to id, m consensus.Message) bool { // as if it could not be read
			if m.Kind != consensus.FetchReply || len(m.Entries) == 0 {
				return false
			}
			m.Entries = nil
			w.send(from, to, m)
			return true
		}
		if w.forceEither(sound, damaged, time.Minute) != damaged {
			w.fail("lost: node %d goes on with the shorter log", sound.id)
		}
		w.awaitAck(verdictLimit)
	})
}

// Many groups share the link, so each reply holds up the next for seconds, even one that is only a copy.
func TestAnAcceptedLossOutlastsASlowLink(t *testing.T) {
	scenarioWith(t, timing.PledgesLast, toys, func(w *world) {
		const replies = 5
		a, b, c := w.leaveGap()
		w.cutPowerAndLose(a)
		size := int(c.status().LastIndex-b.status().Commit)/replies + 1
		takes, freeAt := 2*time.Second+w.upTo(10*time.Second), w.now
		var sending bool
		w.intercept = func(from, to id, m consensus.Message) bool {
			if m.Kind != consensus.FetchReply || sending {
				return false
			}
			m.Entries, freeAt = m.Entries[:min(size, len(m.Entries))], max(freeAt, w.now)+takes
			w.after(freeAt-w.now, func() {
				sending = true
				w.send(from, to, m)
				sending = false
			})
			return true
		}
		w.offering = false
		w.force(b)
		w.await("a new lineage", 3*replies*takes, func() bool { return b.status().Lineage != 0 })
		w.offering = true
	})
}

func TestAnAcceptedLossPrefersTheEntriesAfterAGapToOverruledOnes(t *testing.T) {
	gapScenario(t, func(w *world) {
		w.place(1, trio...)
		w.settle()
		old, next, behind := w.node(1), w.node(2), w.node(3)
		w.fallBehind(behind)
		behind.start()
		w.wait(2 * time.Second)
		if w.overruleLeader() != old || !behind.status().Gap || old.status().LastIndex == old.status().Commit {
			w.fail("there is no gap, or nothing was overruled")
		}
		w.heal()
		w.cutPowerAndLose(next)
		w.force(behind)
		w.awaitAck(verdictLimit)
	})
}

func TestAnAcceptedLossEndsIfTheSurvivorWithAGapFails(t *testing.T) {
	gapScenario(t, func(w *world) {
		a, b, c := w.leaveGap()
		w.cutPowerAndLose(a)
		w.force(b)
		w.wait(900 * ms)
		c.crash()
		if w.wait(15 * time.Second); b.status().Lineage != 0 {
			w.fail("lost: node %d went on alone", b.id)
		}
		c.start()
		if w.wait(3 * time.Second); b.status().Lineage != 0 {
			w.fail("a Force was carried out long after it was given")
		}
		w.force(b)
		w.awaitAck(verdictLimit)
	})
}

// Entries that are fetched with no leader must harm nothing, whatever else goes on.
func TestRandomFetches(t *testing.T) {
	forSeeds(t, *seeds/6, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		damage := func(*node) {
			for _, n := range w.nodes {
				n.damaged = w.chance(0.7)
			}
		}
		move := func(*node) {
			order := w.Perm(len(w.nodes))
			w.place(0, id(order[0]+1), id(order[1]+1), id(order[2]+1))
		}
		if w.forced = seed%2 == 0; !w.forced {
			return stormWithGaps(w, noBug, trioNodes, func() {}, damage, move, move)
		}
		forceBesideGap := func(n *node) {
			if leader := w.leader(); leader != nil && slices.ContainsFunc(w.nodes, func(n *node) bool { return n.status().Gap }) {
				for _, each := range w.nodes {
					if each.crash(); each != leader {
						each.start()
					}
				}
				w.force(n)
				w.restartLater(leader)
			}
		}
		return stormWithGaps(w, noBug, 3+int(seed%3), w.endForces, damage, forceBesideGap, forceBesideGap, forceBesideGap)
	})
}
