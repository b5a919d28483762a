package space

import (
	"math/rand/v2"
	"testing"
)

func TestHistoryIsCutOnlyAsFarAsItsLimit(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 2)), new(Disk).Next(1<<40, 1<<40)
	some := func() (sizes []uint64) {
		for range random.IntN(9) {
			sizes = append(sizes, random.Uint64N(2)*random.Uint64N(1e6))
		}
		return sizes
	}
	kept := func(sizes []uint64, room uint64) (bytes uint64) {
		for _, size := range sizes {
			bytes += min(size, room)
		}
		return bytes
	}
	for range 2000 {
		const rounding = 32
		limit, readings, verdicts := 1000+random.Uint64N(1e7), FeedSizes{some(), some()}, FeedSizes{some(), some()}
		r, v := d.ShareRetention(limit, readings, verdicts)
		got := kept(readings.Live, r.Live) + kept(readings.Sealed, r.Sealed) + kept(verdicts.Live, v.Live) + kept(verdicts.Sealed, v.Sealed)
		if got > limit || got+rounding < min(limit, readings.total()+verdicts.total()) {
			t.Fatalf("of %v and %v, %d bytes are kept under a limit of %d", readings, verdicts, got, limit)
		}
	}
}
