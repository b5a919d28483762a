package shard

import (
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"fernmoor.example/reweave/internal/hugepage"
)

const (
	// chunkRows makes a chunk a whole number of huge pages.
	chunkRows = 1 << 17
	// maxRows is the most that a stored table may have.
	maxRows = 1<<30 - 1
)

// row numbers a table's row. Rows are never moved, and the lowest free one is
// used first, so a row is the same on every replica and may be named in the log.
type row uint32

// table is an array of fixed-width rows, with an index by a key that many rows
// may share. It is a few large allocations with no pointers in them, so tens of
// millions of rows cost the collector nothing, and its memory is its own stored
// form. In a table with a key, a row of zeros is free.
type table struct {
	width   int
	key     func(row []byte) uint64
	rows    int
	free    freeRows
	chunks  [][]byte                   // the last may be short
	image   atomic.Pointer[tableImage] // which must be told before a row changes
	stored  shape
	changes changes // since the last image
	unsaved unsaved
	// truncated says that rows were dropped since the last image.
	truncated bool
	// index is open-addressed and at most 4/5 full. A cell is 0, or a row plus
	// one under rowMask with bits of the key's hash above, which spare a probe
	// most visits to rows of other keys.
	index   []uint32
	rowMask uint32
	warmed  uint32
	// These are the rows at the last settle, and at the last that found no rush.
	seenRows, calmRows int
}

// newTable returns an empty table that stores its rows whole.
func newTable(width int, key func(row []byte) uint64) *table {
	return &table{width: width, key: key, stored: newShape(width)}
}

// used returns how many rows are not free.
func (t *table) used() int { return t.rows - t.free.count }

func isFree(data []byte) bool { return !slices.ContainsFunc(data, func(b byte) bool { return b != 0 }) }

// freeRows is a set that gives up its lowest row first.
type freeRows struct {
	words []uint64
	first int // no earlier word has a bit set
	count int
}

func (f *freeRows) add(r row) {
	word := int(r / 64)
	if word >= len(f.words) {
		f.words = append(f.words, make([]uint64, word+1-len(f.words))...)
	}
	f.words[word] |= 1 << (r % 64)
	f.first, f.count = min(f.first, word), f.count+1
}

func (f *freeRows) take() row {
	for f.words[f.first] == 0 {
		f.first++
	}
	bit := bits.TrailingZeros64(f.words[f.first])
	f.words[f.first] &^= 1 << bit
	f.count--
	return row(64*f.first + bit)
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
		// In small steps, an import would copy every row a dozen times.
		rush := min(t.rows-t.calmRows, max(used, chunkRows/4))
		t.resizeLast(used + max(rows, t.slack(), rush))
	}
}

// slack is the room that a table keeps at rest. A small one doubles, and a large one leaves at most a fiftieth unused.
func (t *table) slack() int { return max(min(t.rows%chunkRows, 4096), t.rows/50) }

func (t *table) resizeLast(rows int) {
	last := &t.chunks[len(t.chunks)-1]
	old := *last
	*last = hugepage.Make[byte](min(chunkRows, rows) * t.width)
	copy(*last, old)
}

// settle gives back the room that a rush left unused, if the table has hardly grown since the last call.
func (t *table) settle() {
	const fewRows = 256
	grown := t.rows - t.seenRows
	t.seenRows = t.rows
	if grown > fewRows {
		return
	}
	t.calmRows = t.rows
	if used := t.rows % chunkRows; used > 0 && len(t.chunks[t.rows/chunkRows]) > (used+t.slack())*t.width {
		t.resizeLast(used + t.slack()/2)
	}
}

// grow adds a row of zeros at the end.
func (t *table) grow() row {
	t.reserve(1)
	t.rows++
	return row(t.rows - 1)
}

// extend adds rows of zeros until there are so many.
func (t *table) extend(rows int) {
	for t.rows < rows {
		more := min(rows-t.rows, chunkRows-t.rows%chunkRows)
		t.reserve(more)
		t.rows += more
	}
}

func (t *table) add(data []byte) row {
	var r row
	if t.free.count > 0 {
		r = t.free.take()
	} else {
		r = t.grow()
	}
	copy(t.edit(r), data)
	if t.rows*5 > len(t.index)*4 {
		t.reindex()
	} else {
		t.link(r)
	}
	return r
}

// remove frees a row. No find may be under way.
func (t *table) remove(r row) {
	t.unlink(r)
	clear(t.edit(r))
	t.free.add(r)
}

func (t *table) reindex() {
	t.index, t.free = hugepage.Make[uint32](64+t.rows/4*7), freeRows{}
	t.rowMask = 1<<bits.Len(uint(len(t.index))) - 1
	var cells [warmBatch]int
	var entries [warmBatch]uint32
	for r := row(0); int(r) < t.rows; {
		n := 0
		for ; n < warmBatch && int(r) < t.rows; r++ {
			if data := t.at(r); isFree(data) {
				t.free.add(r)
			} else {
				cell, tag := t.probe(t.key(data))
				cells[n], entries[n] = cell, tag|uint32(r+1)
				n++
			}
		}
		for _, cell := range cells[:n] { // as warm does
			t.warmed += t.index[cell]
		}
		for i, cell := range cells[:n] {
			t.place(cell, entries[i])
		}
	}
}

// probe returns where a key's cells start, and their top bits. It uses the
// hash's low half, since the high one chose the shard.
func (t *table) probe(key uint64) (cell int, tag uint32) {
	h := mix(key)
	return int(uint64(uint32(h)) * uint64(len(t.index)) >> 32), bits.Reverse32(uint32(h>>32)) &^ t.rowMask
}

func (t *table) link(r row) {
	cell, tag := t.probe(t.key(t.at(r)))
	t.place(cell, tag|uint32(r+1))
}

// place fills the first empty cell from one on.
func (t *table) place(cell int, entry uint32) {
	for t.index[cell] != 0 {
		cell++
		if cell == len(t.index) {
			cell = 0
		}
	}
	t.index[cell] = entry
}

// unlink empties a row's cell, and moves back the cells that a probe would then miss.
func (t *table) unlink(r row) {
	size := len(t.index)
	hole, _ := t.probe(t.key(t.at(r)))
	for t.index[hole]&t.rowMask != uint32(r+1) {
		hole = (hole + 1) % size
	}
	for cell := (hole + 1) % size; t.index[cell] != 0; cell = (cell + 1) % size {
		home, _ := t.probe(t.key(t.at(row(t.index[cell]&t.rowMask - 1))))
		if (cell-home+size)%size >= (cell-hole+size)%size {
			t.index[hole], hole = t.index[cell], cell
		}
	}
	t.index[hole] = 0
}

// find yields the rows with a key. Their order may differ between replicas.
func (t *table) find(key uint64) iter.Seq[row] {
	return func(yield func(row) bool) {
		if t.rows == 0 {
			return
		}
		for cell, tag := t.probe(key); t.index[cell] != 0; {
			r := row(t.index[cell]&t.rowMask - 1)
			if t.index[cell]&^t.rowMask == tag && t.key(t.at(r)) == key && !yield(r) {
				return
			}
			cell++
			if cell == len(t.index) {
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
			if t.index[cell]&^t.rowMask == tag {
				rows = append(rows, row(t.index[cell]&t.rowMask-1))
			}
		}
	}
	for _, r := range rows {
		sum += t.at(r)[0]
	}
	return sum
}
