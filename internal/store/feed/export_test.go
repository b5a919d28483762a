package feed

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestAnExportHasNoRecordBeforeItsOffsetAndMakesASoundFeed(t *testing.T) {
	for seed := range uint64(12) {
		simulate(t, seed, func(p loop.Process, random *rand.Rand) {
			t, f := seeded(seed), packedOn(fake.New(seed), p)
			defer f.Close()
			fill(f, random.IntN(250))
			for _, from := range []uint64{0, random.Uint64N(f.End() + 1), f.End(), f.End() + 1} {
				var wire bytes.Buffer
				_, err := f.Capture().Export(&wire, Excerpt{From: from, Progress: func() {}})
				must(t, err)
				from = min(from, f.End())
				for offset := uint64(1); offset < from; offset++ {
					if r := record(offset); len(r) > 16 && bytes.Contains(wire.Bytes(), r) {
						t.Fatalf("an export from %d holds record %d", from, offset)
					}
				}
				disk := fake.New(seed)
				restored := packedOn(disk, p)
				install, err := restored.Receive(&wire)
				must(t, err)
				install()
				fill(restored, 100)
				saved := checkpoint(t, restored)
				restored.Close()

				restored = packedOn(disk, p) // so that it reads its packs
				must(t, restored.Load(bytes.NewReader(saved)))
				if oldest, err := restored.Oldest(); oldest != from || err != nil {
					t.Fatalf("an export from %d begins at %d, %v", from, oldest, err)
				}
				if _, err := restored.NewReader().Read(from - 1); from > 0 && !errors.Is(err, ErrExpired) {
					t.Fatalf("before %d: %v", from, err)
				}
				expect(t, restored, from, f.End()+100)
				restored.Close()
			}
		})
	}
}

func TestAnExportKeepsDamageOnlyIfItIsNeededAndNoReplicaHasTheBlock(t *testing.T) {
	sound := replicaIn(t, t.TempDir(), func(files) {})
	lost, err := sound.NewReader().block(sound.written / 2)
	must(t, err)
	f := replicaIn(t, t.TempDir(), func(d files) { spoilBlock(t, d, sound.written/2) })
	restore := func(from uint64, fetch Fetch, wantWhole bool) *Feed {
		var wire bytes.Buffer
		if whole, err := f.Capture().Export(&wire, Excerpt{From: from, Fetch: fetch, Progress: func() {}}); err != nil || whole != wantWhole {
			t.Fatalf("an export from %d is whole: %v, %v", from, whole, err)
		}
		restored := New(t.TempDir(), Options{})
		install, err := restored.Receive(&wire)
		must(t, err)
		install()
		return restored
	}
	silent := func(uint64, int) ([]byte, error) { return nil, errors.New("no answer") }
	expect(t, restore(lost.end(), silent, true), lost.end(), someSegments)

	// That mending has failed says nothing of the other replicas.
	if f.Mend(silent) == nil {
		t.Fatal("it was mended from nothing")
	}
	if _, err := f.Capture().Export(io.Discard, Excerpt{From: 3, Fetch: silent, Progress: func() {}}); err == nil {
		t.Fatal("a block was given up though no other replica had answered")
	}
	expect(t, restore(3, sound.Blocks, true), 3, someSegments)

	restored := restore(3, f.Blocks, false)
	if _, err := restored.NewReader().Read(lost.first()); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a lost record gave %v", err)
	}
	expect(t, restored, 3, lost.first())
	expect(t, restored, lost.end(), someSegments)
}

func TestAnExportShowsProgressBeforeItWritesAnything(t *testing.T) {
	f := replicaIn(t, t.TempDir(), func(files) {})
	var wire bytes.Buffer
	var early uint64
	_, err := f.Capture().Export(&wire, Excerpt{Progress: func() {
		if wire.Len() == 0 {
			early++
		}
	}})
	if err != nil || early < f.written {
		t.Errorf("%d signs of progress while %d blocks were counted, %v", early, f.written, err)
	}
}

func TestAnExportOfAFeedThatHasLostItsStartIsNotWhole(t *testing.T) {
	const oldest = 3
	var wire bytes.Buffer
	_, err := replicaIn(t, t.TempDir(), func(files) {}).Capture().Export(&wire, Excerpt{From: oldest, Progress: func() {}})
	must(t, err)
	f := New(t.TempDir(), Options{})
	defer f.Close()
	install, err := f.Receive(&wire)
	must(t, err)
	install()
	for from := range uint64(oldest + 2) {
		if whole, err := f.Capture().Export(io.Discard, Excerpt{From: from, Progress: func() {}}); err != nil || whole != (from >= oldest) {
			t.Errorf("an export from %d is whole: %v, %v", from, whole, err)
		}
	}
}

// The search for the offset ends at the first damaged block, which lies wholly before it.
func TestAnExportThatBeginsAmidDamageKeepsTheOffsets(t *testing.T) {
	sound := replicaIn(t, t.TempDir(), func(files) {})
	middle := sound.written / 2
	f := replicaIn(t, t.TempDir(), func(d files) { spoilBlock(t, d, middle-1); spoilBlock(t, d, middle) })
	b, err := sound.NewReader().block(middle)
	must(t, err)
	var wire bytes.Buffer
	_, err = f.Capture().Export(&wire, Excerpt{From: b.end() - 1, Fetch: sound.Blocks, Progress: func() {}})
	must(t, err)
	restored := New(t.TempDir(), Options{})
	defer restored.Close()
	install, err := restored.Receive(&wire)
	must(t, err)
	install()
	expect(t, restored, b.end()-1, someSegments)
}

func TestNoCopyWaitsForADiskThatHangs(t *testing.T) {
	simulate(t, 1, func(p loop.Process, _ *rand.Rand) {
		disk := fake.New(1)
		t, f := seeded(1), packedOn(disk, p)
		defer f.Close()
		fill(f, 250)
		checkpoint(t, f)
		disk.Delay = func(op fake.Op, _ int) time.Duration { return map[fake.Op]time.Duration{fake.Read: time.Minute}[op] }
		_, exported := f.Capture().Export(io.Discard, Excerpt{Progress: func() {}})
		if sent := f.Capture().Send(io.Discard, 0); !errors.Is(exported, ErrStuck) || !errors.Is(sent, ErrStuck) || !f.Hung() {
			t.Fatalf("an export gave %v, a snapshot %v, and the feed counts as hung: %t", exported, sent, f.Hung())
		}
		disk.Delay = nil
		if loop.Sleep(context.Background(), p, time.Minute); f.Hung() {
			t.Fatalf("it counts as hung after its reads have ended")
		}
	})
}
