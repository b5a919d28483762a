package replica_test

import (
	"errors"
	"testing"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

// missedSplit returns a cluster whose node 3 is stopped, and has missed the entry that began group 0's children.
// That group has logged parentBytes since, and the other so much that the log was trimmed.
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
	for _, n := range c.nodes {
		c.await("the log is trimmed", func() bool { return n.Health().LogBytes <= smallDisk*3/8 })
	}
	return c
}

// A snapshot would take node 3 past the entry, and it could not build the children.
func TestAParentKeepsTheEntryThatBeganItsChildrenHoweverMuchIsLogged(t *testing.T) {
	t.Parallel()
	c := missedSplit(t, 0)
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
	c.stop(1, 2) // or the leader might still have the entries in memory
	c.start(1, 2, 3)
	c.check(1, 2, 3)
	l := c.nodes[3].recorders[0]
	c.stop(1, 2, 3)
	knownbug.Expect(t, "L16-children-on-one-disk", func() error {
		if l.snapshots.Load() > 0 {
			return errors.New("node 3 was taken past the entry")
		}
		return nil
	})
}
