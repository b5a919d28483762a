package replica_test

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/replica"
)

// The only replica would have to be forced, and would lose all that followed its checkpoint, had it cut its log.
func TestALoadThatTheSystemRefusesStopsTheNodeAndKeepsTheLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallDisk, 1)
	c.outgrowLog()
	c.write(10, 100)
	c.stop(1)
	for _, cause := range []error{syscall.EACCES, syscall.EMFILE, syscall.EIO} {
		h, err := replica.Open(replica.Config{ID: 1, Dir: c.path(1), Transport: link{c, 1}})
		c.must(err)
		g := h.Start(0, (&recorder{loadError: &fs.PathError{Op: "open", Path: "tables", Err: cause}}).machine)
		c.await("the end of the load", func() bool { return len(h.Failed()) > 0 || waitsFor("is empty")(g.Status()) })
		c.must(h.Close())
		if len(h.Failed()) == 0 || !errors.Is(<-h.Failed(), cause) {
			t.Fatalf("%v was taken for damage", cause)
		}
	}
	c.start(1)
	c.check(1)
}

func TestSideFilesOutlastAStartWithoutTheLogAndTheCheckpoints(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallDisk, 1)
	c.outgrowLog()
	c.stop(1)
	putBack := c.backUp(1)
	c.must(os.RemoveAll(c.path(1)))
	c.start(1)
	c.awaitStatus("is empty", waitsFor("is empty"), 1)
	l := c.nodes[1].recorders[0]
	if c.stop(1); l.resets > 0 {
		t.Error("they were deleted, with nothing to put in their place")
	}
	putBack()
	c.start(1)
	c.check(1)
}
