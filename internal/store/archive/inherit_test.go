package archive

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestAnHeirFindsItsOwnRecordsAndShedsTheOthers(t *testing.T) {
	const heirDir = "/tombstones/1"
	even := func(key uint32) bool { return key%2 == 0 }
	for seed := range uint64(20) {
		random, parent := rand.New(rand.NewPCG(seed, 0)), newReplica(t, seed)
		var keys []uint32
		add := func(to *Archive, count int, step uint32) {
			batch := make([]Record, count)
			for i := range batch {
				key := random.Uint32() / step * step
				batch[i] = make(Record, RecordBytes)
				le.PutUint32(batch[i], key)
				if batch[i][4] = 1; even(key) {
					keys = append(keys, key)
				}
			}
			to.Add(batch)
		}
		save := func(a *Archive) []byte {
			var saved bytes.Buffer
			image := a.Capture()
			image.Wants = func(r Record) bool { return even(r.Key()) }
			parent.must(image.Save(&saved))
			parent.must(image.Saved())
			return saved.Bytes()
		}
		for range random.IntN(5) {
			if add(parent.Archive, 1+random.IntN(600), 1); random.IntN(3) > 0 {
				parent.must(parent.checkpoint())
			}
		}

		heir := New(parent.files, heirDir)
		counted := &fake.SyncCounter{FS: parent.files}
		if parent.must(heir.Inherit(counted, parent.Archive)); counted.Syncs.Load() > 0 {
			t.Fatalf("seed %d: the split waited for %d syncs", seed, counted.Syncs.Load())
		}
		saved := save(heir)
		parent.must(parent.Reset())
		parent.disk.Crash()
		files := parent.disk.Mount(loop.System)
		parent.must(vfs.Sync(files, "/"))
		heir = New(files, heirDir)
		parent.must(heir.Load(bytes.NewReader(saved)))
		slices.Sort(keys)
		found := 0
		if parent.must(heir.Find(heir.Batches(), keys, func(Record) { found++ })); found != len(keys) {
			t.Fatalf("seed %d: the heir finds %d of %d", seed, found, len(keys))
		}

		add(heir, 3000, 2) // so many that all are merged
		save(heir)
		if page, err := heir.Page(0, nil); err != nil || len(page) != len(keys)*RecordBytes {
			t.Fatalf("seed %d: the heir has %d records, of which %d are its own: %v", seed, len(page)/RecordBytes, len(keys), err)
		}
	}
}
