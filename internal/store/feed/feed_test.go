package feed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"runtime"
	"testing"

	"pgregory.net/rapid"
)

// record returns the content of an offset: up to 9 KB, so that segments fill fast.
func record(offset uint64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, offset), int(offset*7919%1100))
}

func fill(f *Feed, n int) {
	for range n {
		f.Append(record(f.End()))
		f.Publish()
	}
}

type fataler interface{ Fatalf(string, ...any) }

func must(t fataler, err error) {
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func expect(t fataler, f *Feed, from, to uint64) {
	reader := f.NewReader()
	for from < to {
		run, err := reader.Read(from)
		must(t, err)
		if run.First != from || run.End <= from {
			t.Fatalf("asked for %d, got %d to %d", from, run.First, run.End)
		}
		for offset, got := range run.All() {
			if !bytes.Equal(got, record(offset)) {
				t.Fatalf("offset %d has the wrong content", offset)
			}
		}
		from = run.End
	}
}

func checkpoint(t fataler, f *Feed) []byte {
	var buf bytes.Buffer
	image := f.Capture()
	must(t, image.Save(&buf))
	must(t, image.Saved())
	return buf.Bytes()
}

func TestNeededRecordsSurviveTrimsRestartsAndTransfers(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		dir, err := os.MkdirTemp(t.TempDir(), "")
		must(rt, err)
		defer os.RemoveAll(dir)
		f, follower := New(dir+"/a", Options{}), New(dir+"/b", Options{})
		defer func() { f.Close(); follower.Close() }()
		saved, needed := checkpoint(rt, f), uint64(0)
		for range 6 {
			fill(f, rapid.IntRange(0, 500).Draw(rt, "records"))
			switch rapid.IntRange(0, 3).Draw(rt, "step") {
			case 0, 1:
				saved = checkpoint(rt, f)
				needed = rapid.Uint64Range(needed, f.End()).Draw(rt, "needed")
				must(rt, f.Trim(Retention{Needed: needed}))
			case 2:
				end := f.End()
				f.Close()
				f = New(dir+"/a", Options{})
				must(rt, f.Load(bytes.NewReader(saved)))
				fill(f, int(end-f.End()))
			case 3:
				var wire bytes.Buffer
				must(rt, f.Capture().Send(&wire, follower.Have()))
				install, err := follower.Receive(&wire)
				must(rt, err)
				install()
				expect(rt, follower, needed, f.End())
			}
		}
		expect(rt, f, needed, f.End())
	})
}

func TestTrimmedOffsetIsAnErrorNotASkip(t *testing.T) {
	f, follower := New(t.TempDir(), Options{}), New(t.TempDir(), Options{})
	defer f.Close()
	fill(f, 3000)
	checkpoint(t, f)
	must(t, f.Trim(Retention{Needed: 2500, MaxBytes: math.MaxUint64}))
	expect(t, f, 0, 3000)

	must(t, f.Trim(Retention{Needed: 2500}))
	var wire bytes.Buffer
	must(t, f.Capture().Send(&wire, 0))
	install, err := follower.Receive(&wire)
	must(t, err)
	install()
	for _, f := range []*Feed{f, follower} {
		oldest, err := f.Oldest()
		if err != nil || oldest == 0 || oldest > 2500 {
			t.Fatalf("oldest is %d, %v", oldest, err)
		}
		if _, err := f.NewReader().Read(oldest - 1); !errors.Is(err, ErrExpired) {
			t.Fatalf("before the oldest: %v", err)
		}
		expect(t, f, oldest, 3000)
	}
}

func TestFlippedBitIsFound(t *testing.T) {
	f := New(t.TempDir(), Options{})
	defer f.Close()
	fill(f, 100)
	saved := checkpoint(t, f)
	data, err := os.ReadFile(f.files.path(0))
	must(t, err)
	data[100] ^= 1
	must(t, os.WriteFile(f.files.path(0), data, 0o600))
	must(t, f.Load(bytes.NewReader(saved))) // which forgets the blocks in memory
	if _, err := f.NewReader().Read(0); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func FuzzLoad(f *testing.F) {
	seed := New(f.TempDir(), Options{})
	fill(seed, 2)
	f.Add(checkpoint(f, seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		loaded := New(t.TempDir(), Options{})
		if loaded.Load(bytes.NewReader(data)) == nil && loaded.End() != loaded.open.end() {
			t.Fatal("the end does not match the open block")
		}
	})
}

// Readers use blocks in place, while the appender fills and reuses them.
func TestRunsStayWholeBesideTheAppender(t *testing.T) {
	const records = 3000
	f := New(t.TempDir(), Options{})
	defer f.Close()
	fill(f, 2)
	held, err := f.NewReader().Read(1)
	must(t, err)
	go func() {
		for offset := uint64(2); offset < records; offset++ {
			f.Append(record(offset))
			if offset%3 == 2 {
				f.Publish()
			}
		}
	}()
	reader := f.NewReader()
	for at := uint64(0); at < records; runtime.Gosched() {
		run, err := reader.Read(at)
		must(t, err)
		run.End = min(run.End, at+1+at%5) // as a subscription's limit does
		for offset, got := range run.All() {
			if offset != at || !bytes.Equal(got, record(offset)) {
				t.Fatalf("offset %d is wrong, at %d", offset, at)
			}
			at++
		}
	}
	for _, got := range held.All() {
		if !bytes.Equal(got, record(1)) {
			t.Fatal("a run changed before its reader's next call")
		}
	}
}
