package table

import "math/bits"

// freeRows is a set that gives up its lowest row first.
type freeRows struct {
	words []uint64
	first int // no earlier word has a bit set
	count int
}

func (f *freeRows) add(r Row) {
	word := int(r / 64)
	if word >= len(f.words) {
		f.words = append(f.words, make([]uint64, word+1-len(f.words))...)
	}
	f.words[word] |= 1 << (r % 64)
	f.first, f.count = min(f.first, word), f.count+1
}

func (f *freeRows) take() Row {
	for f.words[f.first] == 0 {
		f.first++
	}
	bit := bits.TrailingZeros64(f.words[f.first])
	f.words[f.first] &^= 1 << bit
	f.count--
	return Row(64*f.first + bit)
}

func (f *freeRows) has(r Row) bool { return int(r/64) < len(f.words) && f.words[r/64]>>(r%64)&1 == 1 }

func (f *freeRows) anyBelow(r Row) bool {
	if f.count == 0 {
		return false
	}
	lowest := f.take()
	f.add(lowest)
	return lowest < r
}
