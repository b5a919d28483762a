package simulation

import (
	"testing"
	"time"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// emptyAFollower leaves one voter waiting for a snapshot, so that no election can be won without the leader.
func (w *world) emptyAFollower() (leader, sound *node) {
	w.place(0, trio...)
	w.compact()
	w.wait(time.Second)
	w.snapshotTakes, w.neverSkips = time.Hour, true
	empty := w.follower()
	empty.kill()
	empty.spoil("empty", disk{})
	empty.start()
	w.wait(4 * time.Second)
	if leader = w.leader(); leader == nil || empty.status().Trusted {
		w.fail("the group has no leader, or node %d is not empty", empty.id)
	}
	return leader, w.node(6 - leader.id - empty.id)
}

// The starved node sends its consumers away, so the sound follower is the only one left to serve them.
func TestFollowerKeepsAStarvedLeaderThatItCannotReplace(t *testing.T) {
	gapScenario(t, func(w *world) {
		leader, sound := w.emptyAFollower()
		leader.starved = true
		w.until(5*time.Second, func() bool {
			if s := sound.status(); !s.Current {
				w.fail("node %d serves no consumers: %s", sound.id, s.Waiting)
			}
			return false
		})
		leader.starved = false
	})
}

func TestFollowersReplaceAStarvedLeader(t *testing.T) {
	gapScenario(t, func(w *world) {
		w.place(0, trio...)
		w.wait(2 * time.Second)
		leader := w.leader()
		leader.starved = true
		w.await("another leader", 3*time.Second, func() bool { return w.leader() != nil && w.leader() != leader })
		leader.starved = false
	})
}

// Its writes lag as those of a slow disk do, for which a leader puts off a handover.
func TestStarvedLeaderHandsOverBesideAnEmptyVoter(t *testing.T) {
	gapScenario(t, func(w *world) {
		leader, sound := w.emptyAFollower()
		leader.slowDown(5 * consensus.TickInterval)
		w.wait(time.Second)
		leader.starved, leader.shedding = true, true
		w.await("the handover", 3*time.Second, func() bool { return sound.status().Leading })
		leader.starved = false
	})
}
