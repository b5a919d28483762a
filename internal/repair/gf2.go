package repair

import (
	"encoding/binary"
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// vec is 128 bits over GF(2): a syndrome, or a choice among unknowns.
type vec = frame.Syndrome

func unit(i int) vec { return frame.SyndromeField(1, i) }

// length returns the position of v's highest set bit, plus one.
func length(v vec) int {
	if v.Hi != 0 {
		return 64 + bits.Len64(v.Hi)
	}
	return bits.Len64(v.Lo)
}

// lowest returns the position of v's lowest set bit, or 128.
func lowest(v vec) int {
	if v.Lo != 0 {
		return bits.TrailingZeros64(v.Lo)
	}
	return 64 + bits.TrailingZeros64(v.Hi)
}

// ones yields the positions of v's set bits.
func ones(v vec) func(func(int) bool) {
	return func(yield func(int) bool) {
		onesOf([]uint64{v.Lo, v.Hi})(yield)
	}
}

// row is a sum of unknowns: its value, and which unknowns went into it.
type row struct{ value, of vec }

func (r row) xor(o row) row { return row{r.value.Xor(o.value), r.of.Xor(o.of)} }

// basis is a set of rows in echelon form, each filed under its length.
type basis struct {
	rows  [129]row
	taken [129]bool // never set for length 0
}

func (b *basis) reset() { b.taken = [129]bool{} }

// reduce shortens r as far as the basis can.
func (b *basis) reduce(r row) row {
	for n := length(r.value); b.taken[n]; n = length(r.value) {
		r = r.xor(b.rows[n])
	}
	return r
}

// add reduces r, and keeps it if it is still longer than floor.
func (b *basis) add(r row, floor int) (reduced row, kept bool) {
	r = b.reduce(r)
	n := length(r.value)
	if n > floor {
		b.rows[n], b.taken[n] = r, true
	}
	return r, n > floor
}

// pattern is a frame, or a set of its bits, as little-endian words.
type pattern [(frame.MaxSize + 7) / 8]uint64

func (p *pattern) flip(bit int) { p[bit/64] ^= 1 << (bit % 64) }

func (p *pattern) load(data []byte) {
	var padded [8 * len(p)]byte
	copy(padded[:], data)
	for i := range (len(data) + 7) / 8 {
		p[i] = binary.LittleEndian.Uint64(padded[8*i:])
	}
}

// appendBytes appends the first size bytes of p to dst.
func (p *pattern) appendBytes(dst []byte, size int) []byte {
	end := len(dst) + size
	for _, w := range p[:(size+7)/8] {
		dst = binary.LittleEndian.AppendUint64(dst, w)
	}
	return dst[:end]
}

// onesOf yields the positions of the set bits in words.
func onesOf(words []uint64) func(func(int) bool) {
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
