package wal

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/internal/store/seal"
)

func holds(t *testing.T, dir string, secret []byte) bool {
	names, err := filepath.Glob(filepath.Join(dir, "*"))
	check(t, err)
	for _, name := range names {
		content, err := os.ReadFile(name)
		check(t, err)
		if bytes.Contains(content, secret) {
			return true
		}
	}
	return false
}

func TestNoFileShowsARecordOnceTheOutdatedSegmentsAreReleased(t *testing.T) {
	dir, secret := t.TempDir(), []byte("sixteen byte key")
	keys := seal.NewKeyring(nil, rand.Uint64)
	l, _ := openWith(t, dir, keys)
	var last record
	for range 100 { // which leaves spares full of them
		last = add(l, secret)
	}
	check(t, l.Wait(t.Context()))
	check(t, l.Release(last.at))
	if l.OutdatedBefore() != 0 || !holds(t, dir, secret) {
		t.Fatal("a log with no key is outdated, or is not in the clear")
	}

	keys.Use([]seal.Key{{1}})
	if before := l.OutdatedBefore(); before != math.MaxUint64 {
		t.Fatalf("with no new record, it is outdated before %d", before)
	}
	first := add(l, secret)
	check(t, l.Wait(t.Context()))
	if before := l.OutdatedBefore(); before <= last.at || before > first.at {
		t.Fatalf("it is outdated before %d, with records at %d and %d", before, last.at, first.at)
	}
	check(t, l.Release(l.OutdatedBefore()))
	check(t, l.Close())
	if holds(t, dir, secret) {
		t.Error("a file still shows a record")
	}

	for _, others := range []*seal.Keyring{nil, seal.NewKeyring([]seal.Key{{2}}, rand.Uint64)} {
		if _, err := Open(dir, Options{SegmentSize: 512, Keys: others, Logger: slog.Default()}, nil); !errors.Is(err, seal.ErrNoKey) {
			t.Errorf("opening it without its key: %v", err)
		}
	}
	l, replayed := openWith(t, dir, keys)
	defer l.Close()
	if len(replayed) != 1 || !replayed[0].equal(first) || l.OutdatedBefore() != 0 {
		t.Errorf("replayed %v", replayed)
	}
}
