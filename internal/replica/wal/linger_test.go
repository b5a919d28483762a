package wal

import (
	"log/slog"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// Other groups keep the disk busy, so a record that misses a sync waits for two.
func TestASlowDiskWaitsForNewLeadersToPropose(t *testing.T) {
	const sync, settingUp = 400 * time.Millisecond, 80 * time.Millisecond
	world, disk := virtual.NewWorld(1), fake.New(1)
	disk.Delay = func(op fake.Op, _ int) time.Duration {
		if op == fake.Sync {
			return sync
		}
		return 0
	}
	p := world.NewProcess()
	p.Go(func() {
		files := disk.Mount(p)
		check(t, vfs.MakeDir(files, "/log"))
		l, err := Open("/log", Options{FS: files, Process: p, SegmentSize: 8192, Logger: slog.New(slog.DiscardHandler)}, nil)
		check(t, err)
		for _, syncs := range []time.Duration{2, 1, 2} {
			add(l, []byte("an entry"))
			if syncs == 1 {
				l.OpensTerm()
			}
			check(t, l.Wait(t.Context()))
			add(l, []byte("another group's"))
			loop.Sleep(t.Context(), p, settingUp)
			began := p.Now()
			add(l, []byte("a proposal"))
			check(t, l.Wait(t.Context()))
			if took := (p.Now() - began).Round(sync); took != syncs*sync {
				t.Errorf("a proposal took about %v, want %d syncs", took, syncs)
			}
		}
		check(t, l.Close())
	})
	if !world.Run(time.Hour, func() bool { return world.Tasks() == 0 }) {
		t.Fatal("it hangs")
	}
}
