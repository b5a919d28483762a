package repair

import (
	"math/bits"

	"fernmoor.example/reweave/frame"
)

// An anchor solves for any burst that starts at or just after one position.
//
// It changes a syndrome's coordinates so that bit i says whether to flip the
// position from+i. A syndrome that a short burst explains then is a short
// number: the burst itself. Bits from size upwards hold whatever the window
// cannot explain.
type anchor struct {
	from, next int // its position, and the next anchor's
	size       int // the length of its window
	// table[(16*i+v)*stride] is the image of value v in nibble i. A line's
	// anchors interleave their tables, so that trying one syndrome on neighbours
	// reads neighbouring memory.
	table  []vec
	stride int
	// steps has the bursts in the window that no equation notices. Adding any of
	// them to a solution gives another. See withStep.
	steps []step
	ends  stepEnds // of those
	// chunks[k] is the shortest window that touches chunk k, or never.
	chunks [frame.MaxChunks]uint8
	starts frame.Marks // the chunks that the positions before next lie in
	// tops has each position's column, in the 64 coordinates from topFrom, if
	// the code is roomy.
	tops    []uint64
	topFrom int
}

const (
	// maxSteps bounds the silent bursts of a window. A roomy code gains little
	// from many, and needs their coordinates for a second burst.
	maxSteps, maxRoomySteps = 18, 9

	never = 255
)

func newAnchor(c *code, ln *line, from, next int, table []vec, stride int) anchor {
	a := anchor{from: from, next: next, table: table, stride: stride}
	for k := range a.chunks {
		a.chunks[k] = never
	}
	var b basis
	silent := maxSteps
	if c.roomy() {
		silent = maxRoomySteps
	}
	for ; from+a.size < c.bits && len(a.steps) < min(silent, 128-c.equations); a.size++ {
		bit := ln.bit[from+a.size]
		if r, kept := b.add(row{c.columns[bit], unit(a.size)}, 0); !kept {
			a.steps = withStep(a.steps, ln.step(&a, r.of))
		}
		k := c.chunkOf[bit]
		a.chunks[k] = min(a.chunks[k], uint8(a.size+1))
		if from+a.size < next {
			a.starts |= 1 << k
		}
	}
	a.ends.index(a.steps)
	beyond := a.size
	for i := range c.equations {
		image, nibble := unit(beyond), table[i/4*16*stride:]
		if r := b.rows[i+1]; b.taken[i+1] { // the table already solves the row's lower bits
			image = r.of.Xor(a.solve(r.value.Xor(unit(i))))
		} else {
			beyond++
		}
		for v := range 1 << (i % 4) {
			nibble[(1<<(i%4)|v)*stride] = nibble[v*stride].Xor(image)
		}
	}
	if c.roomy() {
		a.topFrom, a.tops = max(0, beyond-64), make([]uint64, c.bits)
		for pos, bit := range ln.bit {
			a.tops[pos] = a.top(a.solve(c.columns[bit]))
		}
	}
	return a
}

func (a *anchor) top(v vec) uint64 { return v.Lo>>a.topFrom | v.Hi<<(64-a.topFrom) }

// solve returns a syndrome in the anchor's coordinates.
func (a *anchor) solve(s vec) (v vec) {
	table, stride := a.table, a.stride
	for i, w := 0, s.Lo; w != 0; i, w = i+16, w>>4 {
		v = v.Xor(table[(i+int(w&15))*stride])
	}
	for i, w := 16*16, s.Hi; w != 0; i, w = i+16, w>>4 {
		v = v.Xor(table[(i+int(w&15))*stride])
	}
	return v
}

// needs returns the shortest window that touches all the marked chunks.
func (a *anchor) needs(marks frame.Marks) (n int) {
	for ; marks != 0; marks &= marks - 1 {
		n = max(n, int(a.chunks[bits.TrailingZeros16(uint16(marks))%frame.MaxChunks]))
	}
	return n
}
