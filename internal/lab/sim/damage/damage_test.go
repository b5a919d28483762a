package damage

import (
	"bytes"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestEveryModelFlipsSomethingInAnyFrame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := models[rapid.SampledFrom(Names()).Draw(t, "model")]
		air := Air{SF: rapid.IntRange(7, 12).Draw(t, "sf"), Seed: rapid.Uint64().Draw(t, "seed")}
		size := rapid.IntRange(12, 257).Draw(t, "size")
		mask := model.Mask(rand.New(rand.NewPCG(air.Seed, 1)), air, size)
		if len(mask) != size || !Flips(mask) {
			t.Fatalf("mask %x", mask)
		}
	})
}

// Mask draws again until a bit flips, so what copies share must never rule that out.
func TestNoSharedDrawIsHarmless(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, name := range []string{"collision", "agreeing"} {
		for seed := range uint64(100_000) {
			air, mask := Air{SF: 7 + r.IntN(6), Seed: seed}, make([]byte, 12+r.IntN(16))
			for draws := 0; !Flips(mask); draws++ {
				models[name](r, air, mask)
				if draws > 1000 {
					t.Fatalf("%s never damages %d bytes with %+v", name, len(mask), air)
				}
			}
		}
	}
}

// The transmitter's side, written the long way: nibbles are coded at 4/5 and
// interleaved so that bit j (from the top) of symbol i is bit i of codeword i-j-1.
func interleave(nibbles []byte) (symbols [blockSymbols]uint) {
	rows := len(nibbles)
	for i := range symbols {
		for j := range rows {
			nibble := nibbles[(i-j-1+2*rows)%rows]
			codeword := uint(nibble) | uint(bits.OnesCount8(nibble)&1)<<4
			symbols[i] |= codeword >> i & 1 << (rows - 1 - j)
		}
	}
	return symbols
}

func TestFlipUndoesTheInterleaver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sf := rapid.IntRange(7, 12).Draw(t, "sf")
		rows := map[int]int{7: 7, 8: 8, 9: 9, 10: 10, 11: 9, 12: 10}[sf]
		block := rapid.IntRange(0, 8).Draw(t, "block")
		nibbles := rapid.SliceOfN(rapid.ByteRange(0, 15), rows, rows).Draw(t, "nibbles")
		want, got := make([]byte, 55), make([]byte, 55)
		for i, nibble := range nibbles {
			at := (sf - 2 - 5) + block*rows + i
			want[at/2] |= nibble << (at % 2 * 4)
		}
		for i, symbol := range interleave(nibbles) {
			explicitHeader(sf).flip(got, block*blockSymbols+i, symbol)
		}
		if !bytes.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	})
}

// Semtech's time-on-air formula counts the same symbols.
func TestSymbolCountMatchesTheAirtimeFormula(t *testing.T) {
	for sf := 7; sf <= 12; sf++ {
		for size := 12; size <= 255; size++ {
			g := explicitHeader(sf)
			if want := 5 * int(math.Ceil(float64(8*size-4*sf+28)/float64(4*g.rows))); g.symbols(size) != want {
				t.Fatalf("SF%d, %d bytes: %d symbols, want %d", sf, size, g.symbols(size), want)
			}
		}
	}
}

func TestGeometricHasItsMean(t *testing.T) {
	r, sum, ones := rand.New(rand.NewPCG(1, 1)), 0, 0
	for range 100_000 {
		n := geometric(r, 4)
		sum += n
		if n == 1 {
			ones++
		}
	}
	if math.Abs(float64(sum)/1e5-4) > 0.05 || math.Abs(float64(ones)/1e5-0.25) > 0.005 {
		t.Fatalf("sum %d, ones %d", sum, ones)
	}
}

func TestBytesHitsTheEndsAsOftenAsTheMiddle(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	hits := make([]float64, 55)
	for range 50_000 {
		for i, b := range models["bytes"].Mask(r, Air{}, len(hits)) {
			hits[i] += float64(min(b, 1))
		}
	}
	if slices.Max(hits) > 1.1*slices.Min(hits) {
		t.Fatalf("hits by byte: %v", hits)
	}
}

func TestExplosionHasTwentyPlacesWithOneRightCopyAndNoMajority(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(26, 64).Draw(t, "size")
		masks := Explosion(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), size)
		places := 0
		for at := range size {
			values := []byte{masks[0][at], masks[1][at], masks[2][at], masks[3][at]}
			slices.Sort(values)
			if values[3] == 0 {
				continue
			}
			places++
			if values[0] != 0 || len(slices.Compact(values)) != 4 {
				t.Fatalf("byte %d: %v", at, values)
			}
		}
		if places != 20 {
			t.Fatalf("%d places", places)
		}
	})
}
