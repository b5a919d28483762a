package stats

import (
	"math"
	"testing"

	"fernmoor.example/reweave/internal/core/shard/table"
)

func TestJustTheLatestWatchesAreFound(t *testing.T) {
	for _, first := range []uint64{0, math.MaxUint32 + 1 - 2*mostWatched} { // the second passes the wrap of the names
		ws := watches{rows: table.New(watchBytes, nil), added: first}
		for n := range uint64(3*mostWatched + 5) {
			fresh := make(watch, watchBytes)
			le.PutUint64(fresh, 1+n%1000)
			le.PutUint32(fresh[8:], uint32(n/1000)) // so many have the same sum, and so the same hash
			if ws.push(fresh); n%5000 != 0 {
				continue
			}
			if n%10000 == 0 && first == 0 && !ws.reindex() {
				t.Fatal("its own rows are refused")
			}
			for sought := range n + 50 {
				if found, want := ws.of(1+sought%1000, uint32(sought/1000)) != nil, sought <= n && n-sought < mostWatched; found != want {
					t.Fatalf("from %d, after %d: %d is found: %v", first, n, sought, found)
				}
			}
		}
	}
}
