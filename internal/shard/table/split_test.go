package table

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/shard/codec"
)

// The tables have several chunks, so that emptied ones are used again.
func TestASplitKeepsTheOrderOfRowsAndSparesAnImage(t *testing.T) {
	const width, rows = 12, 4*chunkRows + 77
	for seed, upperInEight := range []uint32{4, 4, 1, 8} {
		random, whole := rand.New(rand.NewPCG(uint64(seed), 0)), New(width, First4Bytes)
		for i := range uint64(rows) {
			whole.Add(le.AppendUint64(le.AppendUint32(nil, random.Uint32()), i+1))
		}
		sideOf := func(row []byte) (codec.Side, bool) {
			return codec.Side(min(upperInEight/(le.Uint32(row)%8+1), 1)), row[1] != 0
		}
		want := [2]*Table{New(width, First4Bytes), New(width, First4Bytes)}
		for r := range Row(rows) {
			if side, goes := sideOf(whole.At(r)); random.IntN(50) == 0 {
				whole.Remove(r)
			} else if goes {
				want[side].Add(whole.At(r))
			}
		}
		stored := func(write func(*bytes.Buffer) error) []byte {
			var buf bytes.Buffer
			if err := write(&buf); err != nil {
				t.Fatal(err)
			}
			return buf.Bytes()
		}
		bytesOf := func(one *Table) []byte { return stored(func(w *bytes.Buffer) error { return Tables{one}.Write(w) }) }
		before, image := bytesOf(whole), Tables{whole}.Capture()
		if seed > 0 {
			image.Release()
		}

		got := [2]*Table{New(width, First4Bytes), New(width, First4Bytes)}
		whole.Sort(nil, sideOf).Split(whole, got[0], got[1])
		for side, half := range got {
			for _, one := range []*Table{half, want[side]} {
				one.Extend(one.Rows() + 3) // which must be zeros
				reindex(one)
			}
			if err := half.Check(); err != nil || !bytes.Equal(bytesOf(half), bytesOf(want[side])) {
				t.Errorf("seed %d: side %d has other rows: %v", seed, side, err)
			}
		}
		if whole.Rows() > 0 || seed == 0 && !bytes.Equal(stored(func(w *bytes.Buffer) error { return image.Write(w) }), before) {
			t.Errorf("seed %d: the table has %d rows left, or its image has changed", seed, whole.Rows())
		}
	}
}
