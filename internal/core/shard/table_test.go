package shard

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// The model is a map from each row in use to its key.
func TestATableFindsJustItsRowsAndUsesTheLowestFreeOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		live, keys := newTable(8, listingKey), map[row]uint64{}
		aKey := rapid.Uint64Range(1, 30)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				for _, key := range rapid.SliceOfN(aKey, 1, 30).Draw(t, "keys") {
					var want row
					for keys[want] != 0 {
						want++
					}
					if got := live.add(appendWords(nil, key)); got != want {
						t.Fatalf("got row %d, want %d", got, want)
					}
					keys[want] = key
				}
			},
			"remove": func(t *rapid.T) {
				for range min(len(keys), rapid.IntRange(1, 20).Draw(t, "rows")) {
					r := rapid.SampledFrom(slices.Sorted(maps.Keys(keys))).Draw(t, "row")
					live.remove(r)
					delete(keys, r)
				}
			},
			"restart": func(t *rapid.T) {
				var stored bytes.Buffer
				image, loaded := live.capture(), newTable(8, listingKey)
				if image.writeRows(&stored, 0) != nil || loaded.readRows(&stored) != nil {
					t.Fatal("the table was not stored")
				}
				live = loaded
				live.reindex()
			},
			"": func(t *rapid.T) {
				found := map[row]uint64{}
				for key := range uint64(31) {
					for r := range live.find(key) {
						found[r] = key
					}
				}
				if !maps.Equal(found, keys) || live.used() != len(keys) {
					t.Fatalf("found %v, want %v", found, keys)
				}
			},
		})
	})
}

func TestAnImportCopiesRowsSeldomAndThenGivesBackItsRoom(t *testing.T) {
	const rows = 4*chunkRows + chunkRows/4 + 1
	live, copied := newTable(8, nil), 0
	for r := range row(rows) {
		before := slices.Clone(live.chunks)
		le.PutUint64(live.at(live.grow()), uint64(r))
		if last := len(live.chunks) - 1; last < len(before) && len(before[last]) != len(live.chunks[last]) {
			copied += len(before[last]) / 8
		}
		if r%10_000 == 0 {
			live.settle()
		}
	}
	if copied > 2*rows {
		t.Errorf("%d rows were copied, to add %d", copied, rows)
	}
	live.settle()
	live.settle()
	if room := len(slices.Concat(live.chunks...)) / 8; room > rows+rows/50 {
		t.Errorf("%d rows have room for %d", rows, room)
	}
	for r := range row(rows) {
		if got := le.Uint64(live.at(r)); got != uint64(r) {
			t.Fatalf("row %d holds %d", r, got)
		}
	}
}
