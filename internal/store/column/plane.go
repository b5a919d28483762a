package column

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// MaxValues is the most that a column may hold.
const MaxValues = 1 << 18

// coder appends to data, or reads from its front. Numbers are unsigned varints. A plane is
//
//	| 0 | its bytes |   or   | size | Huffman table and four streams, as in Zstandard (RFC 8878, 4.2) |
type coder struct {
	data    []byte
	failed  bool
	scratch []byte
	huffman huff0.Scratch
}

func (c *coder) scratchPlane(size int) []byte {
	c.scratch = slices.Grow(c.scratch[:0], size)[:size]
	return c.scratch
}

func (c *coder) putNumbers(numbers ...uint64) {
	for _, n := range numbers {
		c.data = binary.AppendUvarint(c.data, n)
	}
}

func (c *coder) number() uint64 {
	n, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.data, c.failed = nil, true
		return 0
	}
	c.data = c.data[size:]
	return n
}

func (c *coder) count() int {
	n := c.number()
	if n > MaxValues {
		c.data, c.failed = nil, true
		return 0
	}
	return int(n)
}

func (c *coder) take(size uint64) []byte {
	if size > uint64(len(c.data)) {
		c.data, c.failed = nil, true
		return nil
	}
	taken := c.data[:size]
	c.data = c.data[size:]
	return taken
}

func (c *coder) putPlane(plane []byte) {
	if !looksRandom(plane) {
		c.huffman.Reuse = huff0.ReusePolicyNone
		if coded, _, err := huff0.Compress4X(plane, &c.huffman); err == nil { // or it would be no smaller
			c.putNumbers(uint64(len(coded)))
			c.data = append(c.data, coded...)
			return
		}
	}
	c.data = append(append(c.data, 0), plane...)
}

// looksRandom spares the making of a table that would save under a bit a byte.
func looksRandom(plane []byte) bool {
	const samples, mostDistinct = 128, 85 // random bytes give 101, and those of 7 bits 81
	var seen [256]bool
	distinct := 0
	for i := 0; i < samples && len(plane) >= samples; i++ {
		if b := plane[i*(len(plane)/samples)]; !seen[b] {
			seen[b] = true
			distinct++
		}
	}
	return distinct > mostDistinct
}

func (c *coder) plane(into []byte) {
	size := c.number()
	if size == 0 {
		copy(into, c.take(uint64(len(into))))
		return
	}
	table, streams, err := huff0.ReadTable(c.take(size), &c.huffman)
	if err == nil {
		var plane []byte
		plane, err = table.Decoder().Decompress4X(into[:0:len(into)], streams)
		copy(into, plane)
	}
	c.failed = c.failed || err != nil
}
