package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/long"
)

func oneSmallDisk(s *shape) {
	s.nodes, s.shards, s.rate, s.diskBytes, s.keepVote = 3, 1, 1500, 256<<20, timing.PledgesLast
}

// shrinkADisk gives a node the smallest that is supported.
func (c *cluster) shrinkADisk() *machine {
	small := c.anyMachine()
	small.shutDown()
	small.disk.Capacity = space.LeastDiskPerShard
	small.start()
	c.settle()
	return small
}

// needAFullDisk loses a node while another is too far behind for its disk to hold the backlog. It returns an error
// unless the two that are left serve again, once the consumer that filled the disk has caught up.
func (c *cluster) needAFullDisk() (err error) {
	small := c.shrinkADisk()
	c.archive.stalled = true
	c.await("a full disk", 2*patience, func() bool { return c.exhausted(small) })
	c.wait(60 * time.Second)
	c.rate = 60
	c.withoutMajority(func() {
		c.other(small).kill()
		c.wait(10 * time.Second)
		c.archive.stalled = false
		c.wait(20 * time.Second)
		if waiting := c.history.Pending().Unacked; float64(waiting) > 5*c.rate {
			err = fmt.Errorf("%d reports wait", waiting)
			small.disk.Capacity = c.diskBytes
		}
	})
	return err
}

func TestAFullDiskStandsInForALostNode(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	c := newCluster(1)
	oneSmallDisk(&c.shape)
	knownbug.Expect(t, "H3", func() (waits error) {
		if err := c.run(func() { waits = c.needAFullDisk() }); err != nil {
			t.Fatal(err)
		}
		return waits
	})
	if attempts := c.times("a snapshot did not arrive whole"); attempts > 60 {
		t.Errorf("%d snapshots were begun in half a minute, and found no room", attempts)
	}
}

// registerSilent adds 5,000 meters that never send. Each call needs another number.
func (c *cluster) registerSilent(call uint64) (silent []*meter) {
	for i := range uint64(5000) {
		silent = append(silent, &meter{eui: 1<<32 + call<<16 + i, session: c.newSession()})
	}
	c.do("more meters", func() { c.register(silent...) })
	return silent
}

// Only a checkpoint frees the log's room, so the log must leave room for all that the tables have gained.
func TestTablesThatGrewWithoutACheckpointStillFitTheDisk(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards, s.rate, s.diskBytes = 3, 1, 3, 128<<20 }, func(c *cluster) {
		small := c.shrinkADisk()
		small.readOnly, small.spoilt = dataDir+"/tables", true
		var last []*meter
		for call := range uint64(5) {
			last = c.registerSilent(call)
		}
		c.await("a full disk", patience, func() bool {
			c.do("the same meters", func() { c.register(last[:2000]...) })
			return c.exhausted(small)
		})
		c.wait(2 * time.Second)
		small.readOnly = ""
		c.await("its return", patience, func() bool { return !c.exhausted(small) && small.ready() })
	})
}

func TestADiskThatIsTooSmallForTheTablesSaysSo(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards, s.diskBytes, s.logSizedFor = 3, 1, 128<<20, 20<<20 }, func(c *cluster) {
		small := c.shrinkADisk()
		for call := range uint64(24) {
			c.registerSilent(call)
			c.wait(time.Second)
		}
		c.await("the alert", patience, func() bool {
			return slices.ContainsFunc(c.statusOf(small).GetAlerts(), func(alert string) bool { return strings.Contains(alert, "too small") })
		})
		small.disk.Capacity = c.diskBytes
	})
}

// While it is behind, the lost node keeps its vote, and cannot be replaced.
func TestAFullDiskCatchesUpIfItsBacklogFits(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.diskBytes, s.keepVote = 3, 1, 512<<20, timing.DemoteSilent }, func(c *cluster) {
		full := c.anyMachine()
		for range 5 { // it frees what it can
			full.disk.Taken = 0
			full.disk.Taken = full.disk.Capacity - full.disk.Used() - 12<<20
			c.wait(2 * time.Second)
		}
		c.withoutMajority(func() {
			c.other(full).kill()
			c.await("the lost node's demotion", 2*timing.Demote, func() bool { return len(c.replicaOn(full, 0).GetVoters()) == 2 })
		})
	})
}

func TestANodeExitsIfAFullDiskFailsADeleteInItsLog(t *testing.T) {
	scenario(t, 100, splittable, func(c *cluster) {
		m := c.anyMachine()
		m.disk.Taken, m.undeletable = m.disk.Capacity, dataDir
		m.spoilt, c.replicas.harmed = true, true
		c.rotations++ // which has the log begin a new file
		c.await("its exit", patience, func() bool { return c.seen[logFailed] > 0 })
	})
}

// A sixteenth of the disk is its reserve, and a replica that has stopped resumes only with twice that.
func TestAReplicaResumesWithLittleMoreThanItsReserve(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	c := newCluster(1)
	splittable(&c.shape)
	knownbug.Expect(t, "shared-disk-keeps-replica-out", func() (waits error) {
		if err := c.run(func() {
			m := c.anyMachine()
			m.disk.Taken, m.spoilt, c.replicas.harmed = m.disk.Capacity, true, true
			c.wait(10 * time.Second)
			m.disk.Taken = m.disk.Capacity - m.disk.Capacity/9
			if !c.Run(30*time.Second, m.ready) {
				waits = fmt.Errorf("node %d stays out", m.id)
			}
		}); err != nil {
			t.Fatal(err)
		}
		return waits
	})
}
