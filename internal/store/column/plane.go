package column

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// MaxValues is the most that a column may hold.
const MaxValues = 1 << 18

// coder appends to data, or reads from its front. Numbers are unsigned varints. A plane is one of
//
//	| 0 | its bytes |
//	| 1 | the usual byte | count of others | how many usual ones come before each | the others |
//	| size | Huffman table and four streams, as in Zstandard (RFC 8878, 4.2) |
//
// The second form ends in two planes of the other forms. Huffman's code would spend a bit on each usual byte.
type coder struct {
	data         []byte
	failed       bool
	scratch      []byte
	gaps, others []byte
	huffman      huff0.Scratch
}

const rawPlane, sparsePlane = 0, 1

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
	usual, sparse, random := sample(plane)
	if !sparse {
		c.putDense(plane, random)
		return
	}
	c.gaps, c.others = c.gaps[:0], c.others[:0]
	for len(plane) > 0 {
		gap := leading(plane[:min(len(plane)-1, math.MaxUint8)], usual)
		c.gaps, c.others, plane = append(c.gaps, byte(gap)), append(c.others, plane[gap]), plane[gap+1:]
	}
	c.putNumbers(sparsePlane, uint64(usual), uint64(len(c.gaps)))
	c.putDense(c.gaps, len(c.gaps) < samples)
	c.putDense(c.others, len(c.gaps) < samples)
}

// leading returns how often a byte is repeated at the start of data.
func leading(data []byte, b byte) (n int) {
	for word := uint64(b) * 0x0101010101010101; n+8 <= len(data); n += 8 {
		if differs := binary.LittleEndian.Uint64(data[n:]) ^ word; differs != 0 {
			return n + bits.TrailingZeros64(differs)/8
		}
	}
	for n < len(data) && data[n] == b {
		n++
	}
	return n
}

func (c *coder) putDense(plane []byte, raw bool) {
	if !raw {
		c.huffman.Reuse = huff0.ReusePolicyNone
		if coded, _, err := huff0.Compress4X(plane, &c.huffman); err == nil { // or it would be no smaller
			c.putNumbers(uint64(len(coded)))
			c.data = append(c.data, coded...)
			return
		}
	}
	c.data = append(append(c.data, rawPlane), plane...)
}

const samples = 128

// sample guesses whether most of a plane is one byte, or else so random that a table would save under a bit a byte.
func sample(plane []byte) (usual byte, sparse, random bool) {
	const mostDistinct = 85 // random bytes give 101, and those of 7 bits 81
	var seen [256]uint8
	distinct, most := 0, uint8(0)
	for i := 0; i < samples && len(plane) >= samples; i++ {
		b := plane[i*(len(plane)/samples)]
		seen[b]++
		if seen[b] == 1 {
			distinct++
		}
		if seen[b] > most {
			usual, most = b, seen[b]
		}
	}
	return usual, most >= samples*13/16, distinct > mostDistinct
}

func (c *coder) plane(into []byte) {
	form := c.number()
	if form != sparsePlane {
		c.dense(into, form)
		return
	}
	usual, count := byte(c.number()), min(c.count(), len(into))
	c.gaps, c.others = slices.Grow(c.gaps[:0], count)[:count], slices.Grow(c.others[:0], count)[:count]
	c.dense(c.gaps, c.number())
	c.dense(c.others, c.number())
	fill(into, usual)
	for i, gap := range c.gaps {
		if int(gap) >= len(into) {
			c.failed = true
			return
		}
		into[gap], into = c.others[i], into[int(gap)+1:]
	}
}

func (c *coder) dense(into []byte, size uint64) {
	if size == rawPlane {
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
