package stats

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/shard/table"

	"fernmoor.example/reweave/internal/shard/record"
)

func FuzzLedgerCode(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for changes := range 60 {
		row := make([]byte, ledgerBytes)
		for range changes {
			row[random.IntN(ledgerBytes)] = []byte{0xff, 0x80, byte(random.Uint32())}[random.IntN(3)]
		}
		f.Add(row)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expanded, copied := make([]byte, ledgerBytes), make([]byte, ledgerBytes)
		ledgerCode{}.Expand(expanded, data)
		copy(copied, data)
		for _, row := range [][]byte{expanded, copied} {
			short, back := bytes.TrimRight(ledgerCode{}.Shorten(nil, row), "\x00"), make([]byte, ledgerBytes)
			if (ledgerCode{}).Expand(back, short); !bytes.Equal(back, row) || table.IsFree(row) != (len(short) == 0) {
				t.Fatalf("%x became %x, and came back as %x", row, short, back)
			}
		}
	})
}

func TestARunOfRescuesIsUnmarkedAsEachWouldBe(t *testing.T) {
	for from := range uint32(2 * record.WindowBits) {
		for count := range uint32(record.WindowBits + 1) {
			got := ledger(bytes.Repeat([]byte{0xff}, ledgerBytes))
			want := ledger(bytes.Clone(got))
			for i := range count {
				want.unmark(from + i)
			}
			if got.unmarkRun(from, count); !bytes.Equal(got, want) {
				t.Fatalf("%d from %d leave %x, want %x", count, from, got, want)
			}
		}
	}
}
