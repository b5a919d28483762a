package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// Each test here stages a stall that a long run of random faults found.

// Its feeds wait for the log to catch up, which on a full disk it never does.
func TestNodeStopsWithAFullDisk(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.rate = 3, 1, 500 }, func(c *cluster) {
		full := c.anyMachine()
		full.disk.Taken = full.disk.Capacity - full.disk.Used()
		c.wait(2 * time.Second)
		c.withoutMajority(func() {
			c.other(full).unplug()
			c.wait(c.upTo(3 * time.Second))
			full.shutDown()
		})
	})
}

// The group waits for its feeds, and they for the log, which no other group is there to flush.
func TestOnlyGroupOfANodeOutlastsAHungDisk(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.rate, s.deadAfter = 6, 2, 600, time.Minute }, func(c *cluster) {
		alone := slices.DeleteFunc(c.active(), func(m *machine) bool { return slices.Contains(c.topology().Metadata.Nodes, m.id) })
		alone[c.IntN(len(alone))].hungUntil = c.Now() + 6*time.Second + c.upTo(8*time.Second)
		c.wait(15 * time.Second)
	})
}

// A checkpoint writes again what is not applied. If that made the next one due, they would fill the disk.
func TestEntriesThatCannotCommitAreNotCheckpointedWithoutEnd(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.rate, s.logSizedFor = 3, 2, 1000, 256<<10 }, func(c *cluster) {
		leader := c.leader()
		c.withoutMajority(func() {
			c.hangFollowers(6 * time.Second)
			c.wait(3 * time.Second)
			before := leader.syncs
			c.wait(2 * time.Second)
			if leader.syncs > before+100 {
				c.fail("a leader that takes no reports synced %d times", leader.syncs-before)
			}
		})
	})
}

// Two disks are bad, so records are lost. The shard must not be.
func TestOnlyCopyOfAFeedRots(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.rate, s.logSizedFor = 3, 1, 300, 256<<10 }, func(c *cluster) {
		rotten := c.leader()
		away := c.other(rotten)
		wiped := c.machine(6 - rotten.id - away.id)
		away.unplug()
		c.wait(15 * time.Second)
		for range 20 {
			rotten.disk.Rot(dataDir + "/feeds/0/verdicts")
		}
		c.wait(time.Second) // the audit needs every verdict, so its reader must be past them
		c.withoutMajority(func() {
			wiped.unplug()
			wiped.disk.Restore(fake.Image{})
		})
	})
}
