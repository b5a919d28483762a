package verify

import (
	"iter"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestTheNearestCountersStandForAll(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := Counter{rapid.Int64Range(0, 255).Draw(t, "low"), 256}
		nexts := slices.Sorted(slices.Values(rapid.SliceOfN(rapid.Uint32Range(0, 1000), 0, 200).Draw(t, "nexts")))
		type guess struct {
			fcnt     int64
			onlyNear bool
		}
		distances := func(nexts iter.Seq[uint32]) map[guess]int {
			least := map[guess]int{}
			for next := range nexts {
				for _, g := range []guess{{c.guess(next), false}, {c.guess(next), c.IsNear(next)}} {
					if known, ok := least[g]; !ok || c.Distance(next) < known {
						least[g] = c.Distance(next)
					}
				}
			}
			return least
		}
		if got, want := distances(c.nearest(nexts)), distances(slices.Values(nexts)); !maps.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		if count := len(slices.Collect(c.nearest(nexts))); count > 2*5 {
			t.Fatalf("%d counters stand for at most five wraps", count)
		}
	})
}
