package replica_test

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"fernmoor.example/reweave/internal/replica"
)

func TestNoFileIsFilledAheadWhileTheLogIsBulky(t *testing.T) {
	c := newCluster(t, 1, 128<<20, 1, 2, 3) // whose segments have 1 MB
	var asked atomic.Int32
	var over atomic.Bool
	c.stop(1)
	c.adjust = func(cfg *replica.Config) {
		cfg.Bulky = func() bool { asked.Add(1); return !over.Load() }
	}
	c.start(1)
	files := func() int {
		names, err := filepath.Glob(c.path(1, "log", "*"))
		c.must(err)
		return len(names)
	}
	before := files()
	c.write(8, 32<<10)
	c.await("two looks at the spares", func() bool { return asked.Load() >= 2 })
	during := files()
	if over.Store(true); during > before+1 {
		t.Errorf("the log had %d files, and has %d", before, during)
	}
	c.await("a spare", func() bool { c.write(1, 1<<10); return files() > during })
}
