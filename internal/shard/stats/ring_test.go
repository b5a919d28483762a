package stats

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/shard/table"
)

// The rings are small, so that their chains are long, and their names wrap while some heads lie unused.
func TestARingFindsJustItsLatestRows(t *testing.T) {
	for _, size := range []uint64{4, 64, 1024} {
		g, random := newRing(8, size, func(row []byte) ringKey { return keyOf(le.Uint64(row), 0) }), rand.New(rand.NewPCG(1, size))
		var all []uint64
		for n := range 200_000 {
			keys := 3 * size
			if n > 40_000 && n < 105_000 {
				keys = 1
			}
			all = append(all, random.Uint64N(keys))
			if g.push(le.AppendUint64(nil, all[n])); (n == 3 || n == 150_001) && !g.reindex() {
				t.Fatal("its own rows are refused")
			}
			if n%13 != 0 && n%(1<<16) > 100 {
				continue
			}
			sought := random.Uint64N(3 * size)
			var found, want []table.Row
			for r := range g.candidates(keyOf(sought, 0)) {
				if le.Uint64(g.At(r)) == sought {
					found = append(found, r)
				}
			}
			for number := n; number >= max(0, len(all)-int(size)); number-- {
				if all[number] == sought {
					want = append(want, g.rowOf(uint64(number)))
				}
			}
			if !slices.Equal(found, want) {
				t.Fatalf("a ring of %d, after %d rows: %d is found in %v, and lies in %v", size, n, sought, found, want)
			}
		}
	}
}
