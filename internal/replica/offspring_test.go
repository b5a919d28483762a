package replica_test

import "testing"

// A snapshot would take node 3 past the entry, and it could not build the children.
func TestAParentKeepsTheEntryThatBeganItsChildrenHoweverMuchIsLogged(t *testing.T) {
	t.Parallel()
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
		}
		parent.mu.Unlock()
	}
	c.write(1, 100)
	for len(c.acked[1]) < smallDisk/2/(8<<10) {
		c.await("a leader takes proposals", func() bool { return c.tryWrite(1, 16, 8<<10) })
	}
	for _, n := range c.nodes {
		c.await("the log is trimmed", func() bool { return n.Health().LogBytes <= smallDisk*3/8 })
	}
	c.start(3)
	c.check(1, 2, 3)
	l := c.nodes[3].recorders[0]
	if c.stop(1, 2, 3); l.snapshots.Load() > 0 {
		t.Error("node 3 was taken past the entry")
	}
	c.start(1, 2, 3) // from the old checkpoints, and the entries that were carried
	c.check(1, 2, 3)
}
