package table

import (
	"iter"
	"math/bits"

	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/shard/codec"
)

// spareCells keep a small table's index mostly empty, for 32 KB at most. Such are the rings and accounts that each
// reading visits, and taking a row out of a crowded index visits the rows of all the cells after it.
func spareCells(rows int) int { return min(3*rows, 8192) }

// cellsAtRest leaves a Packed table, whose memory counts for more than its look-ups, room to grow by an eighth. Others may grow by two fifths.
func cellsAtRest(t *Table) int {
	if t.packed != nil {
		return 64 + t.rows/5*7 + spareCells(t.rows)
	}
	return 64 + t.rows/4*7 + spareCells(t.rows)
}

// cellsToGrow gives an import a roomy index, or each row would be indexed again three times. ShrinkAnIndex takes that back.
func cellsToGrow(t *Table) int {
	const manyRows = 1 << 14
	if t.rows >= manyRows && t.rows-t.calmRows > t.rows/4 {
		return max(3*t.rows, cellsAtRest(t))
	}
	return cellsAtRest(t)
}

// ShrinkAnIndex follows each table's ShrinkToFit. It sees to just one, since that reads every row.
func (ts Tables) ShrinkAnIndex() {
	for _, t := range ts {
		if t.rows == t.calmRows && len(t.index) > cellsAtRest(t) {
			reindex(t)
			return
		}
	}
}

func reindex(t *Table) { t.reindexInto(cellsAtRest(t)) }

func (t *Table) reindexInto(size int) {
	t.index, t.free = hugepage.Make[uint32](size), freeRows{}
	t.rowMask = 1<<bits.Len(uint(len(t.index))) - 1
	var cells [WarmBatch]int
	var entries [WarmBatch]uint32
	for r := Row(0); int(r) < t.rows; {
		n := 0
		for ; n < WarmBatch && int(r) < t.rows; r++ {
			if data := toRead(t, r); IsFree(data) {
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
func (t *Table) probe(key uint64) (cell int, tag uint32) {
	h := codec.Mix(key)
	return int(uint64(uint32(h)) * uint64(len(t.index)) >> 32), bits.Reverse32(uint32(h>>32)) &^ t.rowMask
}

func (t *Table) link(r Row) {
	cell, tag := t.probe(t.key(toRead(t, r)))
	t.place(cell, tag|uint32(r+1))
}

// place fills the first empty cell from one on.
func (t *Table) place(cell int, entry uint32) {
	for t.index[cell] != 0 {
		cell++
		if cell == len(t.index) {
			cell = 0
		}
	}
	t.index[cell] = entry
}

// unlink empties a row's cell, and moves back the cells that a probe would then miss.
func (t *Table) unlink(r Row) {
	size := len(t.index)
	after := func(cell int) int {
		if cell+1 == size {
			return 0
		}
		return cell + 1
	}
	way := func(from, to int) int {
		if to < from {
			return to - from + size
		}
		return to - from
	}
	hole, _ := t.probe(t.key(toRead(t, r)))
	for t.index[hole]&t.rowMask != uint32(r+1) {
		hole = after(hole)
	}
	for cell := after(hole); t.index[cell] != 0; cell = after(cell) {
		home, _ := t.probe(t.key(toRead(t, Row(t.index[cell]&t.rowMask-1))))
		if way(home, cell) >= way(hole, cell) {
			t.index[hole], hole = t.index[cell], cell
		}
	}
	t.index[hole] = 0
}

// Find yields the rows with a key. Their order may differ between replicas.
func (t *Table) Find(key uint64) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		if t.rows == 0 {
			return
		}
		for cell, tag := t.probe(key); t.index[cell] != 0; {
			r := Row(t.index[cell]&t.rowMask - 1)
			if t.index[cell]&^t.rowMask == tag && t.key(toRead(t, r)) == key && !yield(r) {
				return
			}
			cell++
			if cell == len(t.index) {
				cell = 0
			}
		}
	}
}

// Has reports whether any row has a key.
func Has(t *Table, key uint64) bool {
	for range t.Find(key) {
		return true
	}
	return false
}

// HashOf returns the low half of the hash of a row's key.
func (t *Table) HashOf(r Row) uint64 { return uint64(uint32(codec.Mix(t.key(toRead(t, r))))) }

// Between yields the rows for which that is at least from, and less than to.
func (t *Table) Between(from, to uint64) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		size := uint64(len(t.index))
		first, last := from*size>>32, (to-1)*size>>32
		for cell := first; cell < first+size && (cell <= last || t.index[cell%size] != 0); cell++ {
			if t.index[cell%size] == 0 {
				continue
			}
			r := Row(t.index[cell%size]&t.rowMask - 1)
			if hash := t.HashOf(r); from <= hash && hash < to && !yield(r) {
				return
			}
		}
	}
}
