package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// reusedOffset has stage leave some survivors cut off, with entries that the others then replace. Those others are then lost.
func reusedOffset(members []id, stage func(*world) (survivors []*node)) error {
	w := newForkingWorld(1)
	if len(members) == quorum.MaxSize {
		w.size, w.keepVote = quorum.MaxSize, timing.PledgesLast
	}
	return w.play(len(members), members, func() {
		w.settle()
		w.awaitAck(time.Second)
		survivors := stage(w)
		w.unacked = nil // the others get different readings
		w.awaitAck(time.Minute)
		w.wait(time.Second)
		shown := slices.Clone(w.consumers[0].consumed)
		for _, n := range w.nodes {
			if !slices.Contains(survivors, n) {
				n.crash()
			}
		}
		w.offering, w.unacked = false, nil
		w.forfeit(survivors[0].status().Commit)
		clear(w.leaders) // survivors that stay in their lineage may use the others' terms
		w.heal()
		w.wait(15 * time.Second) // or a damaged survivor would count on a sound one that it has lately heard
		w.force(survivors[0])
		w.await("the survivors to go on", verdictLimit, func() bool { s := survivors[0].status(); return s.Leader != 0 && s.Applied == s.LastIndex })
		m := survivors[0].life.machine.(*forkingToy)
		numbered := m.feed
		if m.forkedAt >= 0 {
			numbered = numbered[:m.forkedAt]
		}
		if !slices.Equal(numbered, shown[:len(numbered)]) {
			w.fail("an offset is used twice")
		}
		w.offering = true
	})
}

func expectReusedOffset(t *testing.T, members []id, stage func(*world) (survivors []*node)) {
	knownbug.Expect(t, "loss-keeps-replaced-entries", func() error {
		err := reusedOffset(members, stage)
		if err != nil && !strings.Contains(err.Error(), "an offset is used twice") {
			t.Fatalf("it failed in another way: %v", err)
		}
		return err
	})
}

func (w *world) allBut(some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(some, n) })
}

func TestAForkComesBeforeAnEntryThatItsLeaderNeverStored(t *testing.T) {
	expectReusedOffset(t, trio, func(w *world) []*node {
		leader, survivor := w.leader(), w.follower()
		third := w.allBut(leader, survivor)[0]
		w.cut[leader.id][third.id], leader.stalledUntil = true, w.now+time.Hour
		w.wait(150 * ms)
		w.heal()
		w.isolate(survivor.id, true, true)
		leader.life.unsynced = nil
		leader.kill()
		leader.stalledUntil = 0
		leader.start()
		return []*node{survivor}
	})
}

// vouchWithoutLeader cuts off the leader of two voters, and has the other go on with the third node.
func vouchWithoutLeader(w *world) []*node {
	survivor := w.leaderOfPair()
	w.isolate(survivor.id, true, true)
	w.node(3).start()
	w.wait(3 * time.Second)
	for _, n := range w.allBut(survivor) {
		n.do(func(l *life) { l.core.Vouch() })
	}
	return []*node{survivor}
}

func TestAForkComesBeforeTheEntriesThatAVouchReplaced(t *testing.T) {
	if err := reusedOffset(trio, vouchWithoutLeader); err != nil {
		t.Error(err)
	}
}

func TestAForkComesBeforeTheEntriesThatAVouchReplacedThoughTheSurvivorHasRestarted(t *testing.T) {
	expectReusedOffset(t, trio, func(w *world) []*node {
		survivors := vouchWithoutLeader(w)
		survivors[0].crash()
		survivors[0].start()
		return survivors
	})
}

func TestAForkComesBeforeTheReplacedEntriesOfDamagedSurvivors(t *testing.T) {
	expectReusedOffset(t, quintet, func(w *world) []*node {
		leader := w.leader()
		other := w.allBut(leader)[0]
		w.isolate(leader.id, true, true)
		w.isolate(other.id, true, true)
		w.cut[leader.id][other.id], w.cut[other.id][leader.id] = false, false
		w.wait(150 * ms)
		leader.damaged, other.damaged, w.givesUp = true, true, true
		return []*node{leader, other}
	})
}
