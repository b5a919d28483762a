package feed

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/numbering"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestAReaderThatSkipsMissesNothingAndUnpacksLittle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		simulate(t, seed, func(p loop.Process, random *rand.Rand) {
			t, unpacked, packs := seeded(seed), 0, true
			f := New("/feeds/0", Options{
				FS: fake.New(seed).Mount(p), Process: p, SegmentBlocks: smallSegment,
				Packing: keyedEighths{unpacked: &unpacked}, Packs: func() bool { return packs },
			})
			forks, plainFrom := numbering.Forks{{At: random.Uint64N(2000), Base: numbering.Base(1, 0)}}, random.Uint64N(2000)
			f.Renumber(forks)
			want := map[uint64][]uint64{}
			for position := range uint64(2000 + random.IntN(100)) {
				word := random.Uint64N(500)
				want[word], packs = append(want[word], forks.Offset(position)), position-plainFrom > 200
				appendWord(f, word)
				if random.IntN(200) == 0 {
					checkpoint(t, f)
				}
			}
			const besides = 40 // a third of the packs, for the last segments, and the bisections for the start and the fork
			for word := range uint64(100) {
				unpacked = 0
				if got := readSkipping(t, f.Numbered(), word); !slices.Equal(got, want[word]) || unpacked > len(got)+besides {
					t.Fatalf("read %v in %d packs, want %v", got, unpacked, want[word])
				}
			}
		})
	}
}

func readSkipping(t fataler, f Numbered, word uint64) (offsets []uint64) {
	reader := f.NewReader()
	for offset := f.Forks().Offset(0); offset < f.End(); {
		from, err := reader.Skip(offset, []uint64{wordKey(word)})
		must(t, err)
		run, err := reader.Read(from)
		must(t, err)
		for at, record := range run.All() {
			if binary.LittleEndian.Uint64(record) == word {
				offsets = append(offsets, at)
			}
		}
		position, _ := f.Forks().Resume(run.End)
		offset = f.Forks().Offset(position)
	}
	return offsets
}
