package kept

import (
	"math/bits"
	"slices"
)

// Offsets is a set of them, with a bit for each from some base on.
type Offsets struct {
	base  uint64 // a multiple of 64
	words []uint64
}

// Has is false for an offset below the base.
func (o *Offsets) Has(offset uint64) bool { return o.wordAt(offset)>>(offset%64)&1 == 1 }

// wordAt returns the bits of the 64 offsets among which one lies.
func (o *Offsets) wordAt(offset uint64) uint64 {
	if i := (offset - o.base) / 64; i < uint64(len(o.words)) {
		return o.words[i]
	}
	return 0
}

func (o *Offsets) clone() Offsets { return Offsets{o.base, slices.Clone(o.words)} }

// Add needs an offset that is not below the base.
func (o *Offsets) Add(offset uint64) {
	i := (offset - o.base) / 64
	for i >= uint64(len(o.words)) {
		o.words = append(o.words, 0)
	}
	o.words[i] |= 1 << (offset % 64)
}

func (o *Offsets) remove(offset uint64) {
	if o.Has(offset) {
		o.words[(offset-o.base)/64] &^= 1 << (offset % 64)
	}
}

// without returns those that another set lacks.
func (o *Offsets) without(other *Offsets) Offsets {
	rest := o.clone()
	for i := range rest.words {
		rest.words[i] &^= other.wordAt(o.base + 64*uint64(i))
	}
	return rest
}

func (o *Offsets) forgetBefore(offset uint64) {
	o.words, o.base = o.words[min((offset-o.base)/64, uint64(len(o.words))):], offset&^63
}

// count returns how many offsets it has from one, which is not below the base, up to another.
func (o *Offsets) count(from, to uint64) (n uint64) {
	for start := from &^ 63; start < to; start += 64 {
		word := o.wordAt(start)
		if to-start < 64 {
			word &= 1<<(to-start) - 1
		}
		n += uint64(bits.OnesCount64(word >> (max(from, start) - start)))
	}
	return n
}
