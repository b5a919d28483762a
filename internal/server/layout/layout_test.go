package layout

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"os"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/vfs"
)

func TestTheTopologyFileIsWholeAndOursOrIsNotUsed(t *testing.T) {
	dir := t.TempDir()
	of := func(node uint32, cluster string) *Layout {
		return newLayout(Config{FS: vfs.System, Dir: dir, Node: node, Cluster: []byte(cluster), Logger: slog.New(slog.DiscardHandler)})
	}
	ours := of(1, "ours")
	if err := ours.save(&api.Topology{Version: 7, Nodes: []*api.Node{{Id: 1, Address: "host:1"}}}); err != nil {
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

// FuzzLoad gives the file a right checksum, whatever else it says.
func FuzzLoad(f *testing.F) {
	const ours = "\x01\x01\x00\x00\x00"
	f.Add([]byte(ours + "\x04ours\x08\x07"))
	f.Fuzz(func(t *testing.T, rest []byte) {
		l := newLayout(Config{FS: vfs.System, Dir: t.TempDir(), Node: 1, Cluster: []byte("ours"), Logger: slog.New(slog.DiscardHandler)})
		if err := os.WriteFile(l.path, append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(rest)), rest...), 0o600); err != nil {
			t.Fatal(err)
		}
		top, err := l.load()
		if err == nil && top.SizeVT() > 0 && !bytes.HasPrefix(rest, []byte(ours+"\x04ours")) && !bytes.HasPrefix(rest, []byte(ours+"\x00")) {
			t.Fatalf("another's topology was taken from %q", rest)
		}
	})
}
