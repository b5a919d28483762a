package layout

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/lab/simulation/virtual"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestTheTopologyFileIsWholeAndOursOrIsNotUsed(t *testing.T) {
	dir := t.TempDir()
	of := func(node uint32, cluster string) *Layout {
		return newLayout(Config{FS: vfs.System, Dir: dir, Node: node, Cluster: []byte(cluster), Logger: slog.New(slog.DiscardHandler)})
	}
	ours := of(1, "ours")
	if err := ours.save(&api.Topology{Version: 7, Level: levels.Newest, Nodes: []*api.Node{{Id: 1, Address: "host:1"}}}); err != nil {
		t.Fatal(err)
	}
	if top, err := ours.load(); err != nil || top.Version != 7 {
		t.Fatalf("got %v, %v", top, err)
	}
	for _, other := range []*Layout{of(2, "ours"), of(1, "theirs")} {
		if _, err := other.load(); err == nil {
			t.Errorf("node %d of %q took the directory", other.cfg.Node, other.cfg.Cluster)
		}
	}
	whole, err := os.ReadFile(ours.path)
	if err != nil {
		t.Fatal(err)
	}
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 0x80
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			if err := os.WriteFile(ours.path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if top, err := ours.load(); err != nil || top.Version != 0 {
				t.Fatalf("damage at byte %d gave %v, %v", at, top, err)
			}
		}
	}
}

func TestTheLastReleaseCanOpenADirectoryOnlyUntilTheUpgradeIsFinal(t *testing.T) {
	cfg := Config{FS: vfs.System, Dir: t.TempDir(), Node: 1}
	for level, want := range map[uint32]byte{levels.Sixth: 6, levels.Seventh: 7} {
		l, err := Create(cfg, &api.Topology{Level: level})
		if err != nil {
			t.Fatal(err)
		}
		if stored, err := os.ReadFile(l.path); err != nil || stored[4] != want {
			t.Errorf("level %d was stored as %v, %v", level, stored, err)
		}
	}
}

func TestANodeThatIsTooOldForItsClusterSaysSo(t *testing.T) {
	later := &api.Topology{Version: 9, Level: levels.Newest + 1, Nodes: []*api.Node{{Id: 1}}}
	cfg := Config{
		FS: vfs.System, Dir: t.TempDir(), Node: 1, Process: loop.System, Logger: slog.New(slog.DiscardHandler),
		Ask: func(context.Context) *api.Topology { return later },
	}
	for _, directory := range []string{"empty", "upgraded"} {
		if _, err := Open(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "too old for its cluster") {
			t.Errorf("an %s directory gave %v", directory, err)
		}
		if _, err := Create(cfg, later); err != nil {
			t.Fatal(err)
		}
	}
}

// FuzzLoad gives the file a right checksum, whatever else it says.
func FuzzLoad(f *testing.F) {
	const ours = "\x01\x00\x00\x00"
	f.Add([]byte("\x01" + ours + "\x04ours\x08\x07"))
	f.Fuzz(func(t *testing.T, rest []byte) {
		l := newLayout(Config{FS: vfs.System, Dir: t.TempDir(), Node: 1, Cluster: []byte("ours"), Logger: slog.New(slog.DiscardHandler)})
		if err := os.WriteFile(l.path, append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(rest)), rest...), 0o600); err != nil {
			t.Fatal(err)
		}
		top, err := l.load()
		if err == nil && top.SizeVT() > 0 && !bytes.HasPrefix(rest[1:], []byte(ours+"\x04ours")) && !bytes.HasPrefix(rest[1:], []byte(ours+"\x00")) {
			t.Fatalf("another's topology was taken from %q", rest)
		}
	})
}

func TestATopologyIsStoredOnceTheDiskHasRoom(t *testing.T) {
	world, disk := virtual.NewWorld(1), fake.New(1)
	disk.Capacity = 1 << 20
	process := world.NewProcess()
	cfg := Config{Dir: "/", Node: 1, FS: disk.Mount(process), Process: process, Logger: slog.New(slog.DiscardHandler)}
	var stored []uint64
	process.Go(func() {
		l, err := Create(cfg, &api.Topology{Version: 1, Level: levels.Newest})
		if err != nil {
			t.Error(err)
			return
		}
		process.Go(func() { l.Run(t.Context()) })
		disk.Taken = disk.Capacity - disk.Used()
		l.Adopt(&api.Topology{Version: 2, Level: levels.Newest})
		for range 2 {
			loop.Sleep(t.Context(), process, 3*time.Second)
			top, _ := l.load() // an error leaves no version
			stored, disk.Taken = append(stored, top.GetVersion()), 0
		}
	})
	if world.Run(time.Minute, func() bool { return len(stored) == 2 }); !slices.Equal(stored, []uint64{1, 2}) {
		t.Errorf("the versions on a disk that was full, and then was not, were %v", stored)
	}
}

func TestANodeThatFindsNoStateSaysHowToRecover(t *testing.T) {
	for advice, answer := range map[string]*api.Topology{"cluster init": {}, "cluster add": {Version: 3, Level: levels.Newest}} {
		var log strings.Builder
		world := virtual.NewWorld(1)
		process := world.NewProcess()
		process.Go(func() {
			_, _ = Open(t.Context(), Config{
				Dir: "/data", Node: 1, FS: fake.New(1).Mount(process), Process: process, Logger: slog.New(slog.NewTextHandler(&log, nil)),
				Ask: func(context.Context) *api.Topology { return answer },
			})
		})
		if !world.Run(2*explainEvery, func() bool { return strings.Contains(log.String(), advice) }) {
			t.Errorf("the log does not name `%s`:\n%s", advice, &log)
		}
	}
}
