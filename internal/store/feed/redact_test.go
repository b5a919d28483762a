package feed

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestARedactionKeepsEveryOtherRecordThroughALossOfPower(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		simulate(t, seed, func(p loop.Process, _ *rand.Rand) {
			t, d := seeded(seed), fake.New(seed)
			f := packedOn(d, p)
			f.Packs = func() bool { return seed%2 == 0 }
			fill(f, 300)
			saved := checkpoint(t, f)
			unwanted := func(offset uint64) bool { return offset < 200 && offset%70 == 3 }
			require := func(done bool) {
				left := fake.New(0)
				left.Restore(d.Copy())
				after := packedOn(left, p)
				restart(t, after, saved, 0)
				reader := after.NewReader()
				for offset := uint64(0); offset < 300; {
					run, err := reader.Read(offset)
					must(t, err)
					for at, got := range run.All() {
						blanked := unwanted(at) && bytes.Equal(got, make([]byte, len(record(at))))
						if !blanked && (done && unwanted(at) || !bytes.Equal(got, record(at))) {
							t.Fatalf("record %d is wrong", at)
						}
					}
					offset = run.End
				}
			}
			d.Fault = func(op fake.Op, _ string) error {
				if op != fake.Look && op != fake.Read {
					require(false)
				}
				return nil
			}
			f.Packs = func() bool { return seed%4 < 2 }
			must(t, f.Redact(context.Background(), math.MaxUint64, func(offset uint64, stored []byte) bool {
				if unwanted(offset) {
					clear(stored)
				}
				return unwanted(offset)
			}))
			require(true)
			f.Close()
		})
	}
}
