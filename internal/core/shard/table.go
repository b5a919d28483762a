package shard

import (
	"iter"
	"sync/atomic"

	"fernmoor.example/reweave/internal/hugepage"
)

const (
	// chunkRows makes a chunk a whole number of huge pages.
	chunkRows = 1 << 17
	// maxRows is what the index's 24 bits can number.
	maxRows = 1<<24 - 1
)

// row numbers a table's row. Rows are never moved or deleted, so a row is the
// same on every replica and may be named in the log.
type row uint32

// table is an append-only array of fixed-width rows, with an index by a key
// that many rows may share. It is a few large allocations with no pointers in
// them, so tens of millions of rows cost the collector nothing, and its memory
// is its own stored form.
type table struct {
	width  int
	key    func(row []byte) uint64
	rows   int
	chunks [][]byte                   // the last may be short
	image  atomic.Pointer[tableImage] // which must be told before a row changes
	// volatile is the bytes of a row that a reading changes, and entire is all.
	volatile []stretch
	entire   [1]stretch
	changes  changes // since the last image
	unsaved  unsaved
	// index is open-addressed and at most 4/5 full. A cell is 0, or a row plus
	// one in its low 24 bits with 8 bits of the key's hash above, which spare a
	// probe most visits to rows of other keys.
	index []uint32
}

func (t *table) at(r row) []byte {
	return t.chunks[r/chunkRows][int(r%chunkRows)*t.width:][:t.width]
}

// edit returns a row that may be changed, but for its key.
func (t *table) edit(r row) []byte { return t.note(change(r << 1)) }

// editVolatile returns a row whose volatile bytes may be changed.
func (t *table) editVolatile(r row) []byte { return t.note(change(r<<1 | 1)) }

func (t *table) note(c change) []byte {
	r := c.row()
	t.changes.add(c)
	if im := t.image.Load(); im != nil {
		im.preserve(r)
	}
	return t.at(r)
}

// reserve makes room for more rows, up to the end of the last one's chunk.
func (t *table) reserve(rows int) {
	last, used := t.rows/chunkRows, t.rows%chunkRows
	if last == len(t.chunks) {
		t.chunks = append(t.chunks, nil)
	}
	if old := t.chunks[last]; len(old) < (used+rows)*t.width {
		t.chunks[last] = hugepage.Make[byte](min(chunkRows, max(2*used, used+rows, t.rows/16)) * t.width)
		copy(t.chunks[last], old)
	}
}

func (t *table) add(data []byte) row {
	t.reserve(1)
	r := row(t.rows)
	copy(t.at(r), data)
	if t.rows++; t.rows*5 > len(t.index)*4 {
		t.reindex()
	} else {
		t.link(r)
	}
	return r
}

func (t *table) reindex() {
	t.index = hugepage.Make[uint32](64 + t.rows*7/4)
	for r := range row(t.rows) {
		t.link(r)
	}
}

// probe returns where a key's cells start, and their top bits. It uses the
// hash's low half, since the high one chose the shard.
func (t *table) probe(key uint64) (cell int, tag uint32) {
	h := mix(key)
	return int(uint64(uint32(h)) * uint64(len(t.index)) >> 32), uint32(h>>32) << 24
}

func (t *table) link(r row) {
	cell, tag := t.probe(t.key(t.at(r)))
	for t.index[cell] != 0 {
		if cell++; cell == len(t.index) {
			cell = 0
		}
	}
	t.index[cell] = tag | uint32(r+1)
}

// find yields the rows with a key, oldest first.
func (t *table) find(key uint64) iter.Seq[row] {
	return func(yield func(row) bool) {
		if t.rows == 0 {
			return
		}
		for cell, tag := t.probe(key); t.index[cell] != 0; {
			r := row(t.index[cell]&maxRows - 1)
			if t.index[cell]&^maxRows == tag && t.key(t.at(r)) == key && !yield(r) {
				return
			}
			if cell++; cell == len(t.index) {
				cell = 0
			}
		}
	}
}

// warm reads the cells for each key, and then the start of the rows that they name. The
// reads do not depend on one another, so their cache misses overlap, where
// look-ups one by one would wait for each.
func (t *table) warm(keys []uint64) (sum byte) {
	if t.rows == 0 {
		return 0
	}
	for _, key := range keys {
		cell, _ := t.probe(key)
		sum += byte(t.index[cell])
	}
	var scratch [256]row
	rows := scratch[:0]
	for _, key := range keys {
		for cell, tag := t.probe(key); cell < len(t.index) && t.index[cell] != 0; cell++ {
			if t.index[cell]&^maxRows == tag {
				rows = append(rows, row(t.index[cell]&maxRows-1))
			}
		}
	}
	for _, r := range rows {
		sum += t.at(r)[0]
	}
	return sum
}
