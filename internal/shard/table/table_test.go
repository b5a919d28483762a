package table

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/shard/codec"
)

// The model is a map from each row in use to its key.
func TestATableFindsJustItsRowsAndUsesTheLowestFreeOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		live, keys := New(8, First8Bytes), map[Row]uint64{}
		aKey := rapid.Uint64Range(1, 30)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				for _, key := range rapid.SliceOfN(aKey, 1, 30).Draw(t, "keys") {
					var want Row
					for keys[want] != 0 {
						want++
					}
					if got := live.Add(codec.AppendWords(nil, key)); got != want {
						t.Fatalf("got row %d, want %d", got, want)
					}
					keys[want] = key
				}
			},
			"remove": func(t *rapid.T) {
				for range min(len(keys), rapid.IntRange(1, 20).Draw(t, "rows")) {
					r := rapid.SampledFrom(slices.Sorted(maps.Keys(keys))).Draw(t, "row")
					live.Remove(r)
					delete(keys, r)
				}
			},
			"restart": func(t *rapid.T) {
				var stored bytes.Buffer
				image, loaded := live.capture(), New(8, First8Bytes)
				if image.writeRows(&stored, 0) != nil || loaded.readRows(&stored) != nil {
					t.Fatal("the table was not stored")
				}
				live = loaded
				reindex(live)
			},
			"": func(t *rapid.T) {
				found := map[Row]uint64{}
				for key := range uint64(31) {
					for r := range live.Find(key) {
						found[r] = key
					}
				}
				if !maps.Equal(found, keys) || live.Used() != len(keys) || live.Check() != nil {
					t.Fatalf("found %v, want %v", found, keys)
				}
			},
		})
	})
}

func TestAnImportCopiesRowsSeldomAndThenGivesBackItsRoom(t *testing.T) {
	const rows = 4*chunkRows + chunkRows/4 + 1
	live, copied := New(8, nil), 0
	for r := range Row(rows) {
		before := slices.Clone(live.chunks)
		le.PutUint64(live.At(live.Grow()), uint64(r))
		if last := len(live.chunks) - 1; last < len(before) && len(before[last]) != len(live.chunks[last]) {
			copied += len(before[last]) / 8
		}
		if r%10_000 == 0 {
			live.ShrinkToFit()
		}
	}
	if copied > 2*rows {
		t.Errorf("%d rows were copied, to add %d", copied, rows)
	}
	live.ShrinkToFit()
	live.ShrinkToFit()
	if room := len(slices.Concat(live.chunks...)) / 8; room > rows+rows/50 {
		t.Errorf("%d rows have room for %d", rows, room)
	}
	for r := range Row(rows) {
		if got := le.Uint64(live.At(r)); got != uint64(r) {
			t.Fatalf("row %d holds %d", r, got)
		}
	}
}

func TestAnImageIsUnmovedByLaterChanges(t *testing.T) {
	const rows = chunkRows + 1000
	live := New(16, First8Bytes)
	for i := range uint64(rows) {
		live.Add(codec.AppendWords(nil, i/2, i+1))
	}
	image := live.capture()
	changed := make(chan struct{})
	go func() {
		defer close(changed)
		for i := range Row(rows / 7) {
			le.PutUint64(live.Edit(i * 7)[8:], 1<<40)
			live.Add(codec.AppendWords(nil, 5, 0))
		}
	}()
	var buf bytes.Buffer
	err := image.writeRows(&buf, 0)
	<-changed
	loaded := New(16, First8Bytes)
	if err != nil || loaded.readRows(&buf) != nil || loaded.rows != rows {
		t.Fatalf("%v, %d rows", err, loaded.rows)
	}
	reindex(loaded)
	for key := range Row(rows / 2) {
		found := slices.Collect(loaded.Find(uint64(key)))
		if !slices.Equal(found, []Row{2 * key, 2*key + 1}) || le.Uint64(loaded.At(2 * key)[8:]) != uint64(2*key+1) {
			t.Fatalf("key %d has rows %v, or the wrong content", key, found)
		}
	}
}

func TestChangesToWideRowsComeBackInManyBatches(t *testing.T) {
	const rows, width = 3 * changesInBatch, 355
	saved, loaded, random := New(width, nil), New(width, nil), rand.New(rand.NewPCG(1, 2))
	for range rows {
		saved.Grow()
		loaded.Grow()
	}
	saved.loaded()
	for range 2 * rows {
		r := Row(random.IntN(rows))
		[]func(Row) []byte{saved.Edit, saved.EditVolatile}[random.IntN(2)](r)[random.IntN(width)]++
	}
	var stored bytes.Buffer
	image := saved.capture()
	part, plain := image.unsavedPart()
	if err := image.writePart(&stored, part); err != nil || int64(stored.Len()) > plain/4 {
		t.Fatalf("%d bytes of changes took %d: %v", plain, stored.Len(), err)
	}
	if err := loaded.readPart(&stored); err != nil || !bytes.Equal(loaded.chunks[0], saved.chunks[0]) {
		t.Errorf("the rows differ: %v", err)
	}
}

func FuzzPart(f *testing.F) {
	f.Add(append(le.AppendUint32(append(le.AppendUint32(nil, 1), make([]byte, 87)...), 1), make([]byte, 4+87)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		sessions := New(87, First4Bytes)
		if sessions.readPart(bytes.NewReader(data)) == nil && sessions.rows*sessions.stored.width > len(data) {
			t.Fatal("it has more rows than were stored")
		}
	})
}
