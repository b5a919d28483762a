package replica_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/replica"
)

// missedSplit returns a cluster whose node 3 is stopped, and has missed the entry that began group 0's children.
// That group has logged parentBytes since, and the other so much that the log is due to be trimmed.
func missedSplit(t *testing.T, parentBytes int) *cluster {
	c := newCluster(t, 2, smallDisk, 1, 2, 3)
	c.place(1, 1, 2, 3)
	c.awaitStatus("follows node 1", leaderIs(1), 1, 2, 3)
	c.check(1, 2, 3)
	c.stop(3)
	for _, n := range c.nodes {
		parent := n.recorders[0]
		parent.mu.Lock()
		parent.applied = func() {
			n.groups[0].Beget(2, 0, 0, new(recorder).machine)
			parent.withholds.Store(true)
			parent.applied = nil
		}
		parent.mu.Unlock()
	}
	c.write(1, 100)
	for g, size := range []int{parentBytes, smallDisk / 2} {
		for len(c.acked[g]) < size/(8<<10) {
			c.await("a leader takes proposals", func() bool { return c.tryWrite(g, 16, 8<<10) })
		}
	}
	return c
}

func (c *cluster) awaitShortLogs() {
	for _, n := range c.nodes {
		c.await("the log is trimmed", func() bool { return n.Health().LogBytes <= smallDisk*3/8 })
	}
}

// A snapshot would take node 3 past the entry, and it could not build the children.
func TestAParentKeepsTheEntryThatBeganItsChildrenHoweverMuchIsLogged(t *testing.T) {
	t.Parallel()
	c := missedSplit(t, 0)
	c.awaitShortLogs()
	c.start(3)
	c.check(1, 2, 3)
	l := c.nodes[3].recorders[0]
	if c.stop(1, 2, 3); l.snapshots.Load() > 0 {
		t.Error("node 3 was taken past the entry")
	}
	c.start(1, 2, 3) // from the old checkpoints, and the entries that were carried
	c.check(1, 2, 3)
}

func TestAParentKeepsThatEntryThoughItsOwnLogIsTooLongToCarry(t *testing.T) {
	t.Parallel()
	c := missedSplit(t, smallDisk/4)
	for _, n := range c.nodes { // the other group must still get its checkpoints
		before := n.Health().Checkpoints
		c.await("there are more checkpoints", func() bool { return c.tryWrite(1, 16, 8<<10) && n.Health().Checkpoints > before+2 })
	}
	c.stop(1, 2) // or the leader might still have the entries in memory
	c.prepare = splitAt(c.acked[0][1])
	c.start(1, 2, 3)
	c.check(1, 2, 3)
	if c.nodes[3].recorders[0].snapshots.Load() > 0 {
		t.Error("node 3 was taken past the entry")
	}
	for _, n := range c.nodes {
		n.Start(2, new(recorder).machine)
		n.recorders[0].withholds.Store(false)
	}
	c.awaitShortLogs()
}

// The other group writes more than the disk is said to hold.
func TestTheLogStaysWithinTheDiskBesideAParentThatIsTooLongToCarry(t *testing.T) {
	t.Parallel()
	c := missedSplit(t, smallDisk/4)
	for len(c.acked[1]) < 2*smallDisk/(8<<10) {
		c.await("a leader takes proposals", func() bool { return c.tryWrite(1, 16, 8<<10) })
	}
	knownbug.Expect(t, "waiting-group-pins-the-log", func() error {
		for id, n := range c.nodes {
			if size := n.Health().LogBytes; size > smallDisk {
				return fmt.Errorf("node %d has a log of %d bytes, for a disk of %d", id, size, smallDisk)
			}
		}
		return nil
	})
}

// splitAt has group 0 begin its child again when it replays the entry with a number.
func splitAt(number uint64) func(replica.GroupID, *replica.Group, *recorder) {
	return func(id replica.GroupID, g *replica.Group, parent *recorder) {
		parent.applied = func() {
			if id == 0 && parent.numbers[len(parent.numbers)-1] == number {
				g.Beget(2, 0, 0, new(recorder).machine)
				parent.withholds.Store(true)
			}
		}
	}
}

// splitBesideAGap returns a cluster that sends no snapshots, whose node 3 is stopped, and whose node 2 has stored the entry
// that begins a child behind a gap, and after so many other bytes. It counts the nodes that have begun the child.
func splitBesideAGap(t *testing.T, afterGap int) (*cluster, *atomic.Int32) {
	c, begun := newCluster(t, 1, smallDisk, 1, 2, 3), new(atomic.Int32)
	c.stop(1, 2, 3)
	c.adjust = func(cfg *replica.Config) { cfg.KeepVote = timing.PledgesLast }
	c.start(1, 2, 3)
	c.place(1, 1, 2, 3)
	c.awaitStatus("follows node 1", leaderIs(1), 1, 2, 3)
	c.check(1, 2, 3)
	c.noStreams.Store(true)
	c.unsent.Store(c.nodes[1].groups[0].Status().LastIndex + 10)
	for range 20 {
		c.write(1, 8)
	}
	c.stop(3)
	c.write(1+afterGap/(8<<10), 8<<10)
	c.awaitStatus("has a gap", func(s replica.Status) bool { return s.Gap }, 2)
	c.await("the leader has trimmed its log, or refused to", func() bool {
		return c.nodes[1].Health().LogBytes <= smallDisk*3/8 || c.nodes[1].groups[0].UnbackedFor() > 0
	})
	before := c.next
	c.prepare = func(_ replica.GroupID, g *replica.Group, parent *recorder) {
		parent.mu.Lock()
		defer parent.mu.Unlock()
		parent.applied = func() {
			if last := parent.numbers[max(0, len(parent.numbers)-2):]; last[0] <= before && last[len(last)-1] > before {
				g.Beget(2, 0, 0, new(recorder).machine)
				parent.withholds.Store(true)
				begun.Add(1)
			}
		}
	}
	for _, n := range c.nodes {
		c.prepare(0, n.groups[0], n.recorders[0])
	}
	c.write(1, 8)
	return c, begun
}

// Node 3 is not taken for lost, as when it has just started.
func TestNoGapIsFilledPastASplitThatOneWholeLogHas(t *testing.T) {
	t.Parallel()
	c, begun := splitBesideAGap(t, 0)
	c.noStreams.Store(false)
	filled := func() bool { return c.nodes[2].recorders[0].snapshots.Load() > 0 }
	if c.await("snapshots have been offered", func() bool { return c.streams.Load() > 3 || filled() }); filled() {
		t.Error("node 2 was taken past the entry before node 3 had it")
	}
	c.start(3)
	if c.check(1, 2, 3); begun.Load() < 2 {
		t.Error("only one node has begun the child")
	}
}

func TestASplitThatFollowsAGapAndACheckpointReachesTwoDisks(t *testing.T) {
	t.Parallel()
	c, begun := splitBesideAGap(t, smallDisk)
	c.noStreams.Store(false)
	c.start(3)
	c.check(1, 2, 3)
	if begun.Load() < 2 {
		t.Error("only one node has begun the child")
	}
}
