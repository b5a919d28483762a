package infer

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"fernmoor.example/reweave/frame"
)

const maxWords = (frame.MaxSize + 7) / 8

// A bitset is a frame, a set of its bits or a set of cells, as little-endian words.
type bitset [maxWords]uint64

func (s *bitset) flip(i int)       { s[i>>6] ^= 1 << (i & 63) }
func (s *bitset) set(i int)        { s[i>>6] |= 1 << (i & 63) }
func (s *bitset) bit(i int) uint64 { return s[i>>6] >> (i & 63) & 1 }

func (s *bitset) setSpan(of span) {
	for from := of.from; from < of.to; from = from&^63 + 64 {
		s[from>>6] |= (1<<min(of.to-from, 64) - 1) << (from & 63)
	}
}

func (s *bitset) load(data []byte) {
	var padded [8 * maxWords]byte
	copy(padded[:], data)
	for i := range (len(data) + 7) / 8 {
		s[i] = binary.LittleEndian.Uint64(padded[8*i:])
	}
}

// appendBytes appends the first size bytes of s to dst.
func (s *bitset) appendBytes(dst []byte, size int) []byte {
	end := len(dst) + size
	for _, w := range s[:(size+7)/8] {
		dst = binary.LittleEndian.AppendUint64(dst, w)
	}
	return dst[:end]
}

// ones yields the positions of the set bits in words.
func ones(words []uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, w := range words {
			for ; w != 0; w &= w - 1 {
				if !yield(64*i + bits.TrailingZeros64(w)) {
					return
				}
			}
		}
	}
}

// log2 is good to 0.01. It reads the exponent, and bends the mantissa.
func log2(x float32) float32 {
	b := math.Float32bits(x)
	m := float32(b&(1<<23-1)) / (1 << 23)
	return float32(int32(b>>23)-127) + m + 0.346*m*(1-m)
}

// exp2 is the reverse of log2. It treats powers beyond ±100 as ±100.
func exp2(x float32) float32 {
	x = min(max(x, -100), 100) + 127
	whole := uint32(x)
	m := x - float32(whole)
	return math.Float32frombits(whole<<23) * (1 + m - 0.343*m*(1-m))
}

// larger and smaller are max and min for numbers that are not negative, at a third of the cost.
func larger(a, b float32) float32 {
	return math.Float32frombits(max(math.Float32bits(a), math.Float32bits(b)))
}

func smaller(a, b float32) float32 {
	return math.Float32frombits(min(math.Float32bits(a), math.Float32bits(b)))
}

func abs(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

// count is 1 for true. It compiles to no branch, for tests that a processor cannot foresee.
func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
