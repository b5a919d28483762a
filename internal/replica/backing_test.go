package replica_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/lab/long"
)

// After a restart, only a leader could tell node 3 that its entries of group 0 are backed. The other group shares its log.
func TestAGroupWithNoLeaderKeepsItsEntriesAndLetsTheLogBeCut(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	c := newCluster(t, 2, smallDisk, 1, 2, 3)
	c.write(3, 100)
	committed := slices.Clone(c.acked[0])
	c.check(1, 2, 3)
	c.stop(3)
	saved := func() []byte {
		content, _ := os.ReadFile(c.path(3, "checkpoints", "0")) // it may have none
		return content
	}
	before := saved()
	c.must(errors.Join(c.nodes[1].Drop(0), c.nodes[2].Drop(0)))
	c.start(3)
	for len(c.acked[1]) < smallDisk/(8<<10) {
		c.await("a leader takes proposals", func() bool { return c.tryWrite(1, 16, 8<<10) })
		c.await("node 3 has them", func() bool { return len(c.nodes[3].recorders[1].all()) >= len(c.acked[1]) })
	}
	c.awaitShortLogs()
	c.stop(3)
	if !slices.Equal(saved(), before) {
		t.Error("a checkpoint has passed those entries")
	}
	c.start(3)
	c.await("it has replayed them", func() bool { return slices.Contains(c.nodes[3].recorders[0].all(), committed[len(committed)-1]) })
}
