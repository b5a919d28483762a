package feed

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestScanMissesNoRecordOfItsKeysAndUnpacksLittle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		simulate(t, seed, func(p loop.Process, random *rand.Rand) {
			t, unpacked, packs := seeded(seed), 0, false
			f := New("/feeds/0", Options{
				FS: fake.New(seed).Mount(p), Process: p, SegmentBlocks: smallSegment,
				Packing: keyedEighths{unpacked: &unpacked}, Packs: func() bool { return packs },
			})
			words := make([]uint64, 2000)
			for offset := range words {
				words[offset], packs = random.Uint64N(200), offset > 200
				if appendWord(f, words[offset]); random.IntN(200) == 0 {
					checkpoint(t, f)
				}
			}
			for word := range uint64(200) {
				from, to := random.Uint64N(1000), 1000+random.Uint64N(1100)
				var got, want []uint64
				for offset := from; offset < min(to, f.End()); offset++ {
					if words[offset] == word {
						want = append(want, offset)
					}
				}
				unpacked = 0
				whole, err := f.Scan(from, to, []uint64{wordKey(word)}, func(run Run) bool {
					for offset, record := range run.All() {
						if binary.LittleEndian.Uint64(record) == word {
							got = append(got, offset)
						}
					}
					return true
				})
				const bisection = 12
				if !slices.Equal(got, want) || !whole || err != nil || unpacked > len(got)+bisection {
					t.Fatalf("found %v in %d packs (whole: %t, %v), want %v", got, unpacked, whole, err, want)
				}
			}
		})
	}
}
