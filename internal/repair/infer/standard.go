package infer

import (
	"slices"
	"sync"

	"fernmoor.example/reweave/frame"
)

const micLen = 4

// standardCodes maps a size and a reading's length to a *code, for the whole process.
var standardCodes sync.Map

// standardCode is that of conformant frames, which have no equations. Its addrAt has all bits of the header that the sender and counter fix.
func standardCode(size, readingLen int) *code {
	const typeBit, flagBits, foptsAt = 6, 5*8 + 4, 8
	key := [2]int{size, readingLen}
	if c, ok := standardCodes.Load(key); ok {
		return c.(*code)
	}
	c := &code{layout: frame.FormatOf(readingLen).Layout(frame.Conformant), bits: 8 * size, words: (size + 7) / 8}
	readingAt := size - micLen - readingLen
	portAt := readingAt - frame.PayloadTagLen - 1
	for at := range c.bits {
		switch {
		case at < typeBit, at >= 8 && at < flagBits, at >= flagBits+4 && at < 8*foptsAt, at/8 == portAt:
			c.addrAt = append(c.addrAt, uint16(at))
		case at/8 >= readingAt && at/8 < size-micLen:
			c.readingAt = append(c.readingAt, uint16(at))
		}
	}
	c.halves, c.units, c.chains = slices.Repeat([]float32{0.5}, c.bits), slices.Repeat([]float32{1}, c.bits), newChains(c.bits)
	stored, _ := standardCodes.LoadOrStore(key, c)
	return stored.(*code)
}
