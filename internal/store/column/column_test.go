package column

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

type table struct {
	numbers, signed Numbers
	dictionary      Dictionary
	raw             Raw
	rows            Rows
}

func (t *table) set() *Set { return NewSet(&t.numbers, &t.signed, &t.dictionary, &t.raw, &t.rows) }

// draw gives values of any width and skew.
func draw(random *rand.Rand, bits int) (uint64, []byte) {
	v := random.Uint64() >> (64 - bits) >> random.IntN(bits+1)
	return v, bytes.Repeat([]byte{byte(v)}, int(v%256))
}

func TestValuesComeBack(t *testing.T) {
	var in, out table
	writer, reader := in.set(), out.set()
	for seed := range uint64(200) {
		bits, count := int(seed%65), int(seed*seed%3001)
		writer.Reset()
		random := rand.New(rand.NewPCG(seed, 0))
		for range count {
			v, row := draw(random, bits)
			in.numbers.Add(^v)
			in.signed.AddSigned(-int64(v))
			in.dictionary.Add(v)
			in.raw.Add(row)
			in.rows.Add(row)
		}
		if err := reader.Parse(writer.Append(nil)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		random, seen := rand.New(rand.NewPCG(seed, 0)), map[uint64]bool{}
		for i := range count {
			v, row := draw(random, bits)
			got, _, known := out.dictionary.Next()
			if got != v || known != seen[v] || out.numbers.Next() != ^v || out.signed.NextSigned() != -int64(v) ||
				!bytes.Equal(out.raw.Next(len(row)), row) || !bytes.Equal(out.rows.AppendNext(nil, byte(len(row))), row) {
				t.Fatalf("seed %d: value %d, %x, did not come back", seed, i, v)
			}
			seen[v] = true
		}
	}
}

func TestOnlyWhatVariesTakesRoom(t *testing.T) {
	var n Numbers
	for i := range uint64(8000) {
		n.Add(0x70b3d57ed0000000 | i%4<<8)
	}
	stored := NewSet(&n).Append(nil)
	if len(stored) > 2050 {
		t.Errorf("8,000 values of two bits take %d bytes", len(stored))
	}
	for size := range stored {
		if NewSet(&n).Parse(stored[:size]) == nil {
			t.Fatalf("the first %d bytes passed for the whole", size)
		}
	}
}

func TestRareValuesComeBackAndCostOnlyTheirOwnRoom(t *testing.T) {
	for _, oneIn := range []int{8, 100, 256, 257, 5000} {
		var in, out Numbers
		random, rare := rand.New(rand.NewPCG(1, uint64(oneIn))), 0
		for range 8001 {
			v := uint64(7)
			if random.IntN(oneIn) == 0 {
				v, rare = random.Uint64N(256), rare+1
			}
			in.Add(v)
		}
		stored := NewSet(&in).Append(nil)
		if err := NewSet(&out).Parse(stored); err != nil || !slices.Equal(in.values, out.values) {
			t.Fatalf("one in %d: the values did not come back: %v", oneIn, err)
		}
		if len(stored) > 2*rare+80 {
			t.Errorf("%d rare values take %d bytes", rare, len(stored))
		}
	}
}

func TestRowsAddedTogetherAreStoredAsIfOneByOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := 1; width <= 255; width++ {
		stride, count := width+random.IntN(10), 1+random.IntN(5)
		data := make([]byte, stride*count-random.IntN(1+stride-width))
		for i := range data {
			data[i] = byte(random.Uint32())
		}
		var together, singly Rows
		together.AddEvery(data, width, stride)
		for i := range count {
			singly.Add(data[i*stride:][:width])
		}
		if !bytes.Equal(NewSet(&together).Append(nil), NewSet(&singly).Append(nil)) {
			t.Fatalf("%d rows of %d bytes, %d apart, are stored otherwise", count, width, stride)
		}
	}
}
