// Package table has the arrays of rows that make up nearly all of a shard's memory: their
// index, which rows have changed since the last checkpoint, and their stored form.
package table

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/shard/invariant"
)

var le = binary.LittleEndian

const (
	// chunkRows makes a chunk a whole number of huge pages.
	chunkRows = 1 << 17
	// MaxRows is the most that a stored table may have.
	MaxRows = 1<<30 - 1
)

// Row numbers a table's row. Rows are never moved, and the lowest free one is
// used first, so a row is the same on every replica and may be named in the log.
type Row uint32

// Table is an array of fixed-width rows, with an index by a key that many rows
// may share. It is a few large allocations with no pointers in them, so tens of
// millions of rows cost the collector nothing, and as a rule its memory is its own stored
// form. In a table with a key, a row of zeros is free.
type Table struct {
	width   int
	key     func(row []byte) uint64
	rows    int
	free    freeRows
	chunks  [][]byte    // the last may be short
	short   *shortRows  // in place of the chunks, in a Sparse table
	packed  *packedRows // how rows lie in the chunks, in a Packed table
	onEdit  func(Row)
	image   atomic.Pointer[image] // which must be told before a row changes
	stored  Shape
	changes changes // since the last image
	unsaved unsaved
	// filedRows is how many the table file has. Unlike unsaved, it may be read while there is an image.
	filedRows atomic.Int64
	// truncated says that rows were dropped since the last image.
	truncated bool
	// index is open-addressed and at most 4/5 full. A cell is 0, or a row plus
	// one under rowMask with bits of the key's hash above, which spare a probe
	// most visits to rows of other keys.
	index   []uint32
	rowMask uint32
	warmed  uint32
	// These are the rows at the last ShrinkToFit, and at the last that found no rush.
	seenRows, calmRows int
}

// New returns an empty table that stores its rows whole.
func New(width int, key func(row []byte) uint64) *Table {
	return &Table{width: width, key: key, stored: NewShape(width)}
}

// Used returns how many rows are not free.
func (t *Table) Used() int { return t.rows - t.free.count }

// Rows returns how many rows there are, the free ones included.
func (t *Table) Rows() int { return t.rows }

// Width returns the size of a row.
func (t *Table) Width() int { return t.width }

// StoreAs says which bytes of a row images hold from now on.
func (t *Table) StoreAs(shape Shape) { t.stored = shape }

// AnyFreeBelow reports whether Add would use a row below r.
func (t *Table) AnyFreeBelow(r Row) bool { return t.free.anyBelow(r) }

// First4Bytes is the key of a table whose rows begin with one of that size.
func First4Bytes(row []byte) uint64 { return uint64(le.Uint32(row)) }

// First8Bytes is the same for a longer key.
func First8Bytes(row []byte) uint64 { return le.Uint64(row) }

// IsFree reports whether a row is all zeros.
func IsFree(data []byte) bool {
	return len(data) == 0 || data[0] == 0 && bytes.Equal(data[1:], data[:len(data)-1])
}

// At returns a row that must not be changed. It is valid until a row is added.
func (t *Table) At(r Row) []byte {
	return t.chunks[r/chunkRows][int(r%chunkRows)*t.width:][:t.width]
}

// Edit returns a row that may be changed, but for its key.
func (t *Table) Edit(r Row) []byte {
	if t.onEdit != nil {
		t.onEdit(r)
	}
	return t.note(change(r << 1))
}

// OnEdit names a function that is told of each row which is added, removed, or changed beyond its volatile bytes.
func (t *Table) OnEdit(tell func(Row)) { t.onEdit = tell }

// EditVolatile returns a row whose volatile bytes may be changed.
func (t *Table) EditVolatile(r Row) []byte { return t.note(change(r<<1 | 1)) }

func (t *Table) note(c change) []byte {
	r := c.row()
	t.changes.add(c)
	if im := t.image.Load(); im != nil {
		im.preserve(r)
	}
	if t.packed != nil {
		return t.packed.edit(t.chunks, r)
	}
	return t.At(r)
}

// reserve makes room for more rows, up to the end of the last one's chunk.
func (t *Table) reserve(rows int) {
	if t.short != nil {
		return
	}
	last, used := t.rows/chunkRows, t.rows%chunkRows
	if last == len(t.chunks) {
		addChunk(t, nil)
	}
	if old := t.chunks[last]; len(old) < (used+rows)*lastStride(t) {
		// In small steps, an import would copy every row a dozen times.
		rush := min(3*(t.rows-t.calmRows), chunkRows)
		t.resizeLast(used + max(rows, t.slack(), rush))
	}
}

// slack is the room that a table keeps at rest. A small one doubles, and a large one leaves at most a fiftieth unused.
func (t *Table) slack() int { return max(min(t.rows%chunkRows, 4096), t.rows/50) }

func (t *Table) resizeLast(rows int) {
	last := &t.chunks[len(t.chunks)-1]
	old := *last
	*last = hugepage.Make[byte](min(chunkRows, rows) * lastStride(t))
	copy(*last, old)
}

// ShrinkToFit gives back the room that a rush left unused, if the table has hardly grown since the last call.
// It also packs one chunk of a Packed table, if any is due.
func (t *Table) ShrinkToFit() {
	const fewRows = 256
	grown := t.rows - t.seenRows
	t.seenRows = t.rows
	if grown > fewRows || t.short != nil {
		packNext(t, t.rows/chunkRows)
		return
	}
	t.calmRows = t.rows
	packNext(t, len(t.chunks))
	if used := t.rows % chunkRows; used > 0 && len(t.chunks[t.rows/chunkRows]) > (used+t.slack())*lastStride(t) {
		t.resizeLast(used + t.slack()/2)
	}
}

// Grow adds a row of zeros at the end.
func (t *Table) Grow() Row {
	t.reserve(1)
	t.rows++
	return Row(t.rows - 1)
}

// Extend adds rows of zeros until there are so many.
func (t *Table) Extend(rows int) {
	for t.rows < rows {
		more := min(rows-t.rows, chunkRows-t.rows%chunkRows)
		t.reserve(more)
		t.rows += more
	}
}

// Add fills the lowest free row of a table that has a key. data must not be all zeros.
func (t *Table) Add(data []byte) Row {
	var r Row
	if t.free.count > 0 {
		r = t.free.take()
	} else {
		r = t.Grow()
	}
	copy(t.Edit(r), data)
	if t.rows*5 > (len(t.index)-spareCells(t.rows))*4 {
		t.reindexInto(cellsToGrow(t))
	} else {
		t.link(r)
	}
	return r
}

// Remove frees a row. No find may be under way.
func (t *Table) Remove(r Row) {
	invariant.Assert(!t.free.has(r), "a free row is freed")
	t.unlink(r)
	clear(t.Edit(r))
	t.free.add(r)
}

// Rekey gives another key to the rows that have one, in their first 4 bytes.
func (t *Table) Rekey(from, to uint32) {
	for _, r := range slices.Sorted(t.Find(uint64(from))) { // in the same order on every replica
		data := slices.Clone(toRead(t, r))
		le.PutUint32(data, to)
		t.Remove(r)
		t.Add(data)
	}
}

// End returns the row after the last that is in use.
func (t *Table) End() int {
	end := t.rows
	for end > 0 && t.free.has(Row(end-1)) {
		end--
	}
	return end
}

// Truncate drops the rows from one on, which must be zeros. The next ShrinkToFit trims the last chunk.
func (t *Table) Truncate(rows int) {
	if rows >= t.rows {
		return
	}
	t.rows, t.truncated = rows, true
	if t.short != nil {
		t.short.truncate(rows)
		return
	}
	keep := (rows + chunkRows - 1) / chunkRows
	if t.packed != nil {
		t.packed.truncate(t.chunks, keep)
	}
	t.chunks = slices.Clone(t.chunks[:keep])
	if t.key != nil {
		reindex(t)
	}
}

// MoveKey makes a map by row follow a session that has moved.
func MoveKey[V any](m map[Row]V, from, to Row) {
	delete(m, to)
	if v, ok := m[from]; ok {
		m[to] = v
		delete(m, from)
	}
}
