package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// The others have cut their logs, and its disk takes far longer than the deadline over the snapshots. No verdict may be late.
// The survivor's disk is then lost while some gap is still open.
func TestNodeReturnsAfterMinutesAsAnotherIsLost(t *testing.T) {
	reshape := func(s *shape) {
		s.nodes, s.shards, s.logSizedFor, s.keepVote = 3, 8, 2<<20, timing.PledgesLast
	}
	scenario(t, 66, reshape, func(c *cluster) {
		absent := c.anyMachine()
		lost := c.other(absent)
		survivor := c.machine(6 - absent.id - lost.id)
		absent.kill()
		c.wait(timing.RetainEntries + 10*time.Second)
		absent.syncTime = 300 * ms
		lost.kill()
		absent.start()
		c.wait(timing.Deadline + time.Second)
		if absent.ready() {
			c.fail("node %d has caught up already", absent.id)
		}
		c.withoutMajority(func() {
			survivor.unplug()
			survivor.restore(fake.Image{})
		})
	})
}

// The sender closes no connection, since it has lost its power. It may be back at once.
func TestASnapshotsSenderFallsSilent(t *testing.T) {
	scenario(t, 25, func(s *shape) { shortLog(s); s.keepVote = timing.PledgesLast }, func(c *cluster) {
		sender, behind, third := c.trio()
		behind.kill()
		c.wait(20 * time.Second)
		c.delay[sender.id], c.delay[third.id] = 60*ms, 60*ms // a sender that alone is slow may hand over before it begins
		behind.start()
		c.await("a snapshot", patience, func() bool {
			return slices.ContainsFunc(c.statusOf(behind).GetReplicas(), func(r *api.ReplicaStatus) bool { return r.Waiting == "receiving a snapshot" })
		})
		c.delay[third.id] = 0
		if sender.unplug(); c.chance(0.5) {
			sender.start()
		}
		c.await("another snapshot", timing.Deadline, behind.ready)
	})
}
