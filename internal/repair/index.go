package repair

import "math/bits"

// A linearHash maps a vec to 32 bits, such that the hash of a sum is the sum of
// the hashes.
type linearHash [32][16]uint32

// set gives bit i its hash. Bits must be set from the lowest up.
func (h *linearHash) set(i int, hash uint32) {
	for v := range 1 << (i % 4) {
		h[i/4][1<<(i%4)|v] = h[i/4][v] ^ hash
	}
}

func (h *linearHash) of(v vec) (hash uint32) {
	for i, w := 0, v.Lo; w != 0; i, w = i+1, w>>4 {
		hash ^= h[i&15][w&15]
	}
	for i, w := 0, v.Hi; w != 0; i, w = i+1, w>>4 {
		hash ^= h[16+i&15][w&15]
	}
	return hash
}

// blindTo makes h a hash of the low n bits that is zero on every row of b.
func (h *linearHash) blindTo(b *basis, n int) {
	for i := range n {
		hash := scramble(i)
		if b.taken[i+1] {
			hash = h.of(b.rows[i+1].value.Xor(unit(i)))
		}
		h.set(i, hash)
	}
}

// scramble returns bits that look random and depend only on i.
func scramble(i int) uint32 {
	x := uint64(i+1) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
	return uint32((x ^ x>>32) * 0x94d049bb133111eb >> 32)
}

// An index finds small error patterns by the hash of their syndrome, which is
// half of a search that meets in the middle. It is an open-addressed table,
// behind a Bloom filter that is small enough to stay in the cache.
type index struct {
	filter []uint64
	slots  []slot
}

// A slot names a pattern with two numbers. The zero slot is empty: no pattern
// named (0, 0) has the hash 0.
type slot struct {
	hash uint32
	name [2]uint16
}

func newIndex(patterns int) index {
	size := 1 << bits.Len(uint(patterns*5/4))
	return index{make([]uint64, max(1, size/4)), make([]slot, size)}
}

func (x *index) add(h uint32, a, b int) {
	word, mask := x.probe(h)
	*word |= mask
	at := int(h) & (len(x.slots) - 1)
	for x.slots[at] != (slot{}) {
		at = (at + 1) & (len(x.slots) - 1)
	}
	x.slots[at] = slot{h, [2]uint16{uint16(a), uint16(b)}}
}

func (x *index) probe(h uint32) (word *uint64, mask uint64) {
	return &x.filter[h&uint32(len(x.filter)-1)], 1<<(h>>26) | 1<<(h>>20&63) | 1<<(h>>14&63)
}

func (x *index) mayHold(h uint32) bool {
	word, mask := x.probe(h)
	return *word&mask == mask
}

// find yields the names of the patterns with hash h.
func (x *index) find(h uint32) func(func(a, b int) bool) {
	return func(yield func(a, b int) bool) {
		last := uint32(len(x.slots) - 1)
		for at := h & last; x.slots[at] != (slot{}); at = (at + 1) & last {
			if s := x.slots[at]; s.hash == h && !yield(int(s.name[0]), int(s.name[1])) {
				return
			}
		}
	}
}
