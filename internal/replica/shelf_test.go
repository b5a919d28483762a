package replica_test

import (
	"os"
	"testing"
)

func TestALogWhoseCheckpointsAreMislaidOutlastsTheOtherGroupsWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, smallDisk, 1, 2, 3)
	c.outgrowLog()
	c.write(3, 100)
	rename := func(from, to string) {
		c.stop(1, 2, 3)
		for _, id := range c.members {
			c.must(os.Rename(c.path(id, from), c.path(id, to)))
		}
		c.start(1, 2, 3)
	}
	rename("checkpoints/0", "mislaid")
	for want := len(c.acked[1]) + smallDisk/(8<<10); len(c.acked[1]) < want; {
		c.await("a leader takes proposals", func() bool { return c.tryWrite(1, 16, 8<<10) })
	}
	rename("mislaid", "checkpoints/0")
	c.check(1, 2, 3)
}
