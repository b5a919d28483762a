package replica_test

import (
	"bytes"
	"os"
	"testing"

	"fernmoor.example/reweave/internal/lab/long"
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

// The earlier one passes every checksum, but the log no longer reaches back to it.
func TestAnEarlierCheckpointThatIsPutBackUnderRunningNodesIsReplaced(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	c := newCluster(t, 1, smallDisk, 1, 2, 3)
	c.outgrowLog()
	earlier := map[string][]byte{}
	for _, id := range c.members {
		path := c.path(id, "checkpoints", "0")
		content, err := os.ReadFile(path)
		c.must(err)
		earlier[path] = content
	}
	c.outgrowLog()
	c.check(1, 2, 3)
	for path, content := range earlier {
		c.must(os.WriteFile(path, content, 0o600))
	}
	for path, content := range earlier {
		c.await("a new checkpoint", func() bool { now, _ := os.ReadFile(path); return !bytes.Equal(now, content) })
	}
	c.stop(1, 2, 3)
	c.start(1, 2, 3)
	c.check(1, 2, 3)
}

func TestARunningNodeMakesItsFolderOfCheckpointsAgain(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	c := newCluster(t, 1, smallDisk, 1, 2, 3)
	c.outgrowLog()
	c.must(os.Rename(c.path(1, "checkpoints"), c.path(1, "mislaid")))
	c.await("a new checkpoint", func() bool { _, err := os.Stat(c.path(1, "checkpoints", "0")); return err == nil })
}
