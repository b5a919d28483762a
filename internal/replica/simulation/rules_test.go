package simulation

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/replica/consensus"
)

// Each test here stages a coincidence too rare for random faults, and fails without one rule of the protocol.

// electAfterPowerCut restarts everyone, and returns the winner and its disk from before the election.
func (w *world) electAfterPowerCut(watch func(from, to id, m consensus.Message)) (*node, disk) {
	disks := map[id]disk{}
	for _, n := range w.nodes {
		n.crash()
		disks[n.id] = n.disk
	}
	var winner id
	w.intercept = func(from, to id, m consensus.Message) bool {
		watch(from, to, m)
		if m.Kind == consensus.Append {
			winner = from
		}
		return winner != 0
	}
	w.start(w.nodes...)
	if !w.until(3*time.Second, func() bool { return winner != 0 }) {
		w.fail("stuck: nobody was elected")
	}
	w.intercept = nil
	return w.node(winner), disks[winner]
}

func TestVoteIsNotRepeatedToAnOlderDisk(t *testing.T) {
	scenario(t, func(w *world) {
		n, before := w.electAfterPowerCut(func(id, id, consensus.Message) {})
		n.crash()
		n.spoil("old", before)
		n.start()
		w.wait(time.Second)
	})
}

func TestLateVotesDoNotCountAfterARestart(t *testing.T) {
	scenario(t, func(w *world) {
		var grants []func()
		n, before := w.electAfterPowerCut(func(from, to id, m consensus.Message) {
			if m.Kind == consensus.PreVoteReply || m.Kind == consensus.VoteReply {
				grants = append(grants, func() { w.node(to).do(func(l *life) { l.core.Step(from, new(m)) }) })
			}
		})
		n.crash()
		n.spoil("old", before)
		w.isolate(n.id, true, true)
		n.start()
		for range 100 {
			for _, again := range grants {
				again()
			}
			w.wait(10 * ms)
		}
	})
}

func TestDroppedReplicasDoNotElectOneLeftBehind(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(5, trio, func() {
			w.leaveBehind()
			w.isolate(4, true, true)
			w.isolate(5, true, true)
			w.node(3).start()
			w.wait(2 * time.Second)
		})
	})
}

func TestDiskFromBeforeTheGroupGrewDoesNotLead(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(3, []id{1}, func() {
			n := w.node(1)
			w.awaitAck(time.Second)
			alone := n.disk
			w.place(0, trio...)
			w.settle()
			w.awaitAck(time.Second)
			n.crash()
			n.spoil("old", alone)
			n.start()
			w.wait(2 * time.Second)
		})
	})
}

// leaveBehind moves the group to nodes 4 and 5 while node 3 is down, and drops the other two replicas.
func (w *world) leaveBehind() {
	w.settle()
	w.isolate(3, true, true)
	w.node(3).kill()
	w.place(0, 4, 5)
	w.settle()
	w.awaitAck(time.Second)
	for _, n := range w.nodes[:2] {
		w.await("removal", 2*time.Second, func() bool { return n.status().Removed })
		n.do((*life).drop)
	}
	w.heal()
}

// No member's disk is ever bad: nodes 1 and 2 lose their tombstones only after they have left.
func TestWipedFormerMembersDoNotElectOneLeftBehind(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(5, trio, func() {
			w.leaveBehind()
			for _, n := range w.nodes[:2] {
				n.crash()
				n.disk = disk{}
			}
			cut := seed%2 == 0
			w.isolate(4, cut, cut)
			w.isolate(5, cut, cut)
			w.place(0, trio...)
			w.start(w.nodes...)
			w.wait(3 * time.Second)
			if s := w.node(3).status(); cut && !strings.Contains(s.Waiting, "node 1 and node 2 are empty") {
				w.fail("node 3 does not say why it waits")
			}
		})
	})
}

// A voter that has not been filled yet has forgotten nothing, so another's disk may still be lost.
func TestUnfilledVoterBesideAWipedOneElects(t *testing.T) {
	forSeeds(t, *seeds/30, func(seed uint64) (*world, error) {
		w := newWorld(seed, newToy)
		return w, w.play(3, []id{1, 2}, func() {
			w.settle()
			w.intercept = func(_, to id, m consensus.Message) bool { return to == 3 && m.Kind == consensus.Append }
			w.place(0, trio...)
			w.await("the promotion", 2*time.Second, func() bool { return len(w.node(1).status().Voters) == 3 })
			w.wait(200 * ms)
			for _, n := range w.nodes {
				n.crash()
			}
			w.node(2).spoil("empty", disk{})
		})
	})
}

// Their logs are whole, so they know what they had although they cannot use it.
func TestTwoLostCheckpointsBesideAWholeReplicaElect(t *testing.T) {
	scenario(t, func(w *world) {
		a, b, c := w.cast()
		for _, n := range []*node{a, b} {
			n.do(func(l *life) { l.checkpoint(false) })
		}
		w.wait(500 * ms)
		w.place(c.id, trio...) // a leader has every committed entry
		w.settle()
		for _, n := range w.nodes {
			if n == c {
				n.life.persist(len(n.life.unsynced))
			}
			n.crash()
		}
		a.disk, b.disk = disk{records: a.disk.records}, disk{records: b.disk.records}
	})
}

// Heartbeats keep it in touch, and entries come too seldom for their count to show it.
func TestFollowerThatGetsNoEntriesIsNotCurrent(t *testing.T) {
	scenario(t, func(w *world) {
		n := w.follower()
		w.intercept = func(_, to id, m consensus.Message) bool { return to == n.id && m.Kind == consensus.Append }
		w.await("the end of its claim", 2500*ms, func() bool { return !n.status().Current })
	})
}

func TestFullFollowerStandsAsideOnlyWhileItIsNotNeeded(t *testing.T) {
	scenario(t, func(w *world) {
		leader, full := w.leader(), w.follower()
		other := w.node(6 - leader.id - full.id)
		full.full = true
		w.longestGap(time.Second)
		stopped := full.status().LastIndex
		w.longestGap(time.Second)
		if full.status().LastIndex != stopped || full.status().Current {
			w.fail("node %d still takes entries, or says that it is current", full.id)
		}
		switch w.IntN(3) {
		case 0:
			other.crash()
		case 1:
			other.full = true
		default:
			other.full, leader.full = true, true
		}
		w.longestGap(15 * time.Second)
		if !full.status().Ready {
			w.fail("node %d is needed, and not ready", full.id)
		}
	})
}
