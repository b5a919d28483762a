package feed

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/loop"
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
				must(t, f.Capture().Export(&wire, from, nil))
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

func TestAnExportKeepsDamageOnlyIfItIsNeededAndNobodyCanMendIt(t *testing.T) {
	whole := replicaIn(t, t.TempDir(), func(files) {})
	lost, err := whole.NewReader().block(whole.written / 2)
	must(t, err)
	f := replicaIn(t, t.TempDir(), func(d files) { spoilBlock(t, d, whole.written/2) })
	restore := func(from uint64) (*Feed, error) {
		var wire bytes.Buffer
		if err := f.Capture().Export(&wire, from, nil); err != nil {
			return nil, err
		}
		restored := New(t.TempDir(), Options{})
		install, err := restored.Receive(&wire)
		must(t, err)
		install()
		return restored, nil
	}
	restored, err := restore(lost.end())
	must(t, err)
	expect(t, restored, lost.end(), someSegments)
	if _, err := restore(3); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("before any attempt to mend it: %v", err)
	}

	if f.Mend(New(t.TempDir(), Options{}).Blocks) == nil {
		t.Fatal("it was mended from nothing")
	}
	restored, err = restore(3)
	must(t, err)
	if _, err := restored.NewReader().Read(lost.first()); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a lost record gave %v", err)
	}
	expect(t, restored, 3, lost.first())
	expect(t, restored, lost.end(), someSegments)
}
