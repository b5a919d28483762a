package feed

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

type countedPacking struct {
	eighths
	unpacked *int
}

func (c countedPacking) Unpack(data []byte, count int, yield func([]byte)) error {
	*c.unpacked++
	return c.eighths.Unpack(data, count, yield)
}

func TestConsumersThatAreBehindShareWhatIsUnpacked(t *testing.T) {
	simulate(t, 1, func(p loop.Process, random *rand.Rand) {
		t, unpacked := seeded(1), 0
		f, _ := filled(t, fake.New(1), p)
		defer f.Close()
		f.files.packing = countedPacking{unpacked: &unpacked}
		read := func(consumers int) int {
			before, readers, offsets := unpacked, make([]NumberedReader, consumers), make([]uint64, consumers)
			for i := range readers {
				readers[i] = f.Numbered().NewReader()
			}
			for range 1000 * consumers {
				i := random.IntN(consumers)
				run, err := readers[i].Read(offsets[i])
				must(t, err)
				for offset, got := range run.All() {
					if !bytes.Equal(got, record(offset)) {
						t.Fatalf("consumer %d got a wrong record at %d", i, offset)
					}
				}
				if offsets[i] = run.End; consumers > 1 && random.IntN(4) == 0 {
					readers[i].Shrink()
				}
			}
			return unpacked - before
		}
		alone := read(1)
		f.Unpacked = NewUnpacked(1 << 30)
		if together := read(50); alone == 0 || together > 2*alone {
			t.Fatalf("one consumer unpacked %d packs, and 50 unpacked %d", alone, together)
		}
	})
}
