package replica_test

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/vfs/fake"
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

func TestAnIdleLogKeepsNoImport(t *testing.T) {
	for _, isImport := range []bool{false, true} {
		const entries, entry = 16, 256 << 10 // two segments, and too little for a checkpoint
		world, device, m := virtual.NewWorld(1), fake.New(1), new(recorder)
		device.Capacity = 256 << 20
		process, bulky := world.NewProcess(), isImport
		var host *replica.Host
		process.Go(func() {
			cfg := replica.Config{ID: 1, Dir: "/data", FS: device.Mount(process), Process: process, Transport: link{}, Bulky: func() bool { return bulky }}
			if host = openAlone(t, cfg); host == nil {
				return
			}
			for g := host.Start(0, m.machine); len(m.all()) < entries; loop.Sleep(context.Background(), process, 100*time.Millisecond) {
				g.Do(func() { g.Propose(make([]byte, entry)) })
			}
			bulky = false
		})
		world.Run(time.Minute, func() bool { return len(m.all()) >= entries })
		before := host.Health().Checkpoints
		world.Run(time.Minute, func() bool { return false })
		if made := host.Health().Checkpoints - before; made > 1 || (made == 1) != isImport {
			t.Errorf("with an import (%v), %d checkpoints followed", isImport, made)
		}
	}
}
