package replica_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

type untidy struct {
	recorder
	pruned atomic.Bool
}

func (m *untidy) Unpruned() bool { return !m.pruned.Load() }

func TestKeysAreNotCalledEncryptedWhileAnOldSideFileStays(t *testing.T) {
	world, m := virtual.NewWorld(1), new(untidy)
	process, keys := world.NewProcess(), seal.NewKeyring([]seal.Key{{1}}, world.Uint64)
	var log strings.Builder
	process.Go(func() {
		cfg := replica.Config{ID: 1, Dir: "/data", FS: fake.New(1).Mount(process), Process: process, Transport: link{}, Keys: keys, Logger: slog.New(slog.NewTextHandler(&log, nil))}
		if host := openAlone(t, cfg); host != nil {
			host.Start(0, func(*replica.Group) replica.Machine { return m })
		}
	})
	said := func() bool { return strings.Contains(log.String(), "keys of meters are encrypted") }
	world.Run(5*time.Second, said)
	keys.Use([]seal.Key{{2}, {1}})
	if world.Run(time.Minute, said) {
		t.Fatal("it said so at once")
	}
	if m.pruned.Store(true); !world.Run(time.Second, said) {
		t.Errorf("it does not say so once the file has gone:\n%s", &log)
	}
}

// retidying is untidy until it is captured after its file has been freed.
type retidying struct {
	untidy
	freed atomic.Bool
}

func (m *retidying) Capture() replica.Image {
	m.pruned.Store(m.freed.Load())
	return m.untidy.Capture()
}

func TestAnIdleGroupTriesAgainToDeleteAnOldSideFile(t *testing.T) {
	world, m := virtual.NewWorld(1), new(retidying)
	process := world.NewProcess()
	process.Go(func() {
		cfg := replica.Config{ID: 1, Dir: "/data", FS: fake.New(1).Mount(process), Process: process, Transport: link{}, Logger: slog.New(slog.DiscardHandler)}
		if host := openAlone(t, cfg); host != nil {
			host.Start(0, func(*replica.Group) replica.Machine { return m })
		}
	})
	world.Run(2*time.Minute, m.pruned.Load)
	if m.freed.Store(true); !world.Run(30*time.Second, m.pruned.Load) {
		t.Error("the file stays")
	}
}
