package wal

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/store/seal"
)

type record struct {
	at      uint64
	payload []byte
}

func (a record) equal(b record) bool { return a.at == b.at && bytes.Equal(a.payload, b.payload) }

type fataler interface{ Fatal(...any) }

func check(t fataler, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

func open(t fataler, dir string) (*Log, []record) { return openWith(t, dir, nil) }

func openWith(t fataler, dir string, keys *seal.Keyring) (l *Log, replayed []record) {
	opts := Options{SegmentSize: 512, Keys: keys, Logger: slog.New(slog.DiscardHandler)}
	l, err := Open(dir, opts, func(at uint64, payload []byte) error {
		replayed = append(replayed, record{at, slices.Clone(payload)})
		return nil
	})
	check(t, err)
	return l, replayed
}

func add(l *Log, payload []byte) record {
	defer l.Flush()
	return record{l.Append(nil, func(b []byte) []byte { return append(b, payload...) }), payload}
}

// Some records are larger than a segment, and files are reused many times. The log begins in the clear.
func TestKeepsWhatIsNotReleased(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		check(t, err)
		keys := seal.NewKeyring(nil, rand.Uint64)
		l, _ := openWith(t, dir, keys)
		defer func() { check(t, l.Close()) }()
		var all []record
		kept := 0
		t.Repeat(map[string]func(*rapid.T){
			"stretch": func(t *rapid.T) { l.Stretch(rapid.Bool().Draw(t, "on")) },
			"hurry": func(t *rapid.T) {
				payload := bytes.Repeat([]byte{byte(len(all))}, rapid.IntRange(1, 700).Draw(t, "queued"))
				all = append(all, record{l.Append(nil, func(b []byte) []byte { return append(b, payload...) }), payload})
				l.Hurry()
			},
			"append": func(t *rapid.T) {
				for _, size := range rapid.SliceOfN(rapid.IntRange(1, 700), 1, 4).Draw(t, "sizes") {
					all = append(all, add(l, bytes.Repeat([]byte{byte(len(all))}, size)))
				}
			},
			"release": func(t *rapid.T) {
				if kept < len(all) {
					kept = rapid.IntRange(kept, len(all)-1).Draw(t, "kept")
					check(t, l.Release(all[kept].at))
				}
			},
			"take a key": func(t *rapid.T) { keys.Use([]seal.Key{{rapid.ByteRange(1, 2).Draw(t, "key")}}) },
			"prepare":    func(t *rapid.T) { check(t, l.Prepare(t.Context())) },
			"read": func(t *rapid.T) {
				check(t, l.Wait(t.Context()))
				for i, r := range all {
					got, err := l.Read(r.at)
					if err == nil && !bytes.Equal(got, r.payload) || err != nil && i >= kept {
						t.Fatalf("record %d: %x, %v", i, got, err)
					}
				}
			},
			"reopen": func(t *rapid.T) {
				check(t, l.Close())
				var replayed []record
				l, replayed = openWith(t, dir, keys)
				if len(replayed) < len(all)-kept || !slices.EqualFunc(replayed, all[len(all)-len(replayed):], record.equal) {
					t.Fatalf("replayed %d records, which are not the last %d or more", len(replayed), len(all)-kept)
				}
			},
		})
	})
}

func TestDamageCostsOnlyTheRestOfItsSegment(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(t, dir)
	var all []record
	for i := range 12 {
		all = append(all, add(l, bytes.Repeat([]byte{byte(i)}, 100)))
	}
	check(t, l.Wait(t.Context()))
	middle := l.segments[1]
	check(t, l.Close())
	sound, err := os.ReadFile(middle.file.Name())
	check(t, err)
	for offset := 0; offset < len(sound); offset += 3 {
		damaged := slices.Clone(sound)
		damaged[offset] ^= 0x10
		check(t, os.WriteFile(middle.file.Name(), damaged, 0o600))
		l, replayed := open(t, dir)
		check(t, l.Close())
		want := slices.DeleteFunc(slices.Clone(all), func(r record) bool {
			return r.at+recordPrefix+100 > middle.start+uint64(offset) && r.at < middle.start+512
		})
		if !slices.EqualFunc(replayed, want, record.equal) {
			t.Fatalf("damage at byte %d left %d records, not %d", offset, len(replayed), len(want))
		}
	}
}

func TestRefusedWriteIsRetriedAndNotDurable(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "log")
	check(t, os.Mkdir(dir, 0o700))
	l, _ := open(t, dir)
	check(t, os.Remove(dir)) // no segment can be made, as on a full disk
	r := add(l, []byte("held up"))
	for l.Stats().Stalled == nil {
		if l.Durable() > r.at {
			t.Fatal("a record that was never written is durable")
		}
	}
	if s := l.Stats(); s.WriteErrors == 0 || s.UnsyncedFor <= 0 {
		t.Errorf("stats while stalled: %+v", s)
	}
	check(t, os.Mkdir(dir, 0o700))
	check(t, l.Wait(t.Context()))
	check(t, l.Close())
	l, replayed := open(t, dir)
	check(t, l.Close())
	if !slices.EqualFunc(replayed, []record{r}, record.equal) {
		t.Errorf("replayed %v", replayed)
	}
}

func FuzzSegment(f *testing.F) {
	h := header{start: 1024, salt: 7}
	payload := []byte("a record")
	f.Add(append(le.AppendUint32(le.AppendUint32(h.encode(), uint32(len(payload))), h.checksum(headerSize, payload)), payload...))
	f.Fuzz(func(t *testing.T, file []byte) {
		got, err := readHeader(bytes.NewReader(file), nil)
		if errors.Is(err, errNoHeader) {
			got = h // so that the records are fuzzed too
		}
		_, err = got.scan(bytes.NewReader(file), int64(len(file)), func(at uint64, payload []byte) error {
			if !bytes.HasPrefix(file[at-got.start+recordPrefix:], payload) {
				t.Errorf("the record at %d is not in the file", at)
			}
			return nil
		})
		check(t, err)
	})
}

func TestEachRecordNamesItsWriter(t *testing.T) {
	dir, writers, salts := t.TempDir(), map[uint64]uint32{}, map[uint32]bool{}
	for range 3 {
		l, _ := open(t, dir)
		for range 10 {
			writers[add(l, make([]byte, 200)).at] = l.Writer()
		}
		check(t, l.Close())
	}
	l, _ := open(t, dir)
	for at, want := range writers {
		if got := l.WriterOf(at); got != want || got == l.Writer() {
			t.Errorf("the record at %d is by %x, and names %x", at, want, got)
		}
	}
	for _, s := range l.segments {
		salts[s.salt] = true
	}
	if len(salts) != len(l.segments) {
		t.Errorf("%d segments have %d salts", len(l.segments), len(salts))
	}
	check(t, l.Close())
}
