package table

import (
	"iter"
	"maps"

	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/shard/codec"
)

// Workers runs some jobs side by side, and returns when all have ended. The nil one runs them in turn.
type Workers func(jobs ...func())

// Do runs jobs, none of which may change what another uses.
func (w Workers) Do(jobs ...func()) {
	if w != nil {
		w(jobs...)
		return
	}
	for _, job := range jobs {
		job()
	}
}

// Division says where a split takes each row of a table. Rows keep their order, and
// each side's are numbered from 0 with no gaps, so a child is as small as if it had been filled afresh.
type Division struct {
	// A place is 0 for a row that goes nowhere, and else twice its new number plus its side, plus 2.
	places []uint32
	Workers
}

// Sort makes the division of a table that has a key. Free rows go nowhere, nor do those for which sideOf reports false.
func (t *Table) Sort(workers Workers, sideOf func(row []byte) (codec.Side, bool)) Division {
	d, next := Division{hugepage.Make[uint32](t.rows), workers}, [2]uint32{2, 3}
	for r := range Row(t.rows) {
		if t.free.has(r) {
			continue
		}
		if side, goes := sideOf(toRead(t, r)); goes {
			d.places[r] = next[side]
			next[side] += 2
		}
	}
	return d
}

// Of returns where a row goes. It reports false if that is nowhere, or there is no such row.
func (d Division) Of(r Row) (_ codec.Side, to Row, goes bool) {
	if int(r) >= len(d.places) || d.places[r] == 0 {
		return 0, 0, false
	}
	return codec.Side(d.places[r] & 1), Row(d.places[r]/2 - 1), true
}

// All yields the rows that go somewhere, with their sides.
func (d Division) All() iter.Seq2[Row, codec.Side] {
	return func(yield func(Row, codec.Side) bool) {
		for r, place := range d.places {
			if place != 0 && !yield(Row(r), codec.Side(place&1)) {
				return
			}
		}
	}
}

// Split moves a table's rows into two empty tables of the same width, and leaves it empty. It is
// the table that was sorted, or one whose rows stand beside that one's, as far as it has any.
func (d Division) Split(t, lower, upper *Table) { d.split(t, [2]*Table{lower, upper}, nil) }

// SplitSparse is Split for a Sparse table.
func (d Division) SplitSparse(s, lower, upper Sparse) {
	from, halves := s.short.view(), [2]pageFiller{{to: lower}, {to: upper}}
	for r := range Row(s.rows) {
		if side, _, goes := d.Of(r); goes {
			halves[side].add(from.shorten(from.find(from.pageOf(r), byte(r))))
		}
	}
	halves[0].finish()
	halves[1].finish()
	s.Truncate(0)
	s.changes = changes{}
}

// SplitOwned is Split for a table whose key is a row of the one that was sorted, plus some number.
func (d Division) SplitOwned(t *Table, plus uint32, lower, upper *Table) {
	own := t.Sort(d.Workers, func(row []byte) (codec.Side, bool) {
		side, _, goes := d.Of(Row(le.Uint32(row) - plus))
		return side, goes
	})
	own.split(t, [2]*Table{lower, upper}, func(row []byte) {
		_, to, _ := d.Of(Row(le.Uint32(row) - plus))
		le.PutUint32(row, uint32(to)+plus)
	})
}

// split fills the halves with the table's own chunks, each from the moment that it begins to read it, since
// it never writes ahead of what it reads. So it needs little more memory than the table had, and
// waits for few page faults, which can take longer than the copying. See the journal's dividing-a-shard.md.
func (d Division) split(t *Table, halves [2]*Table, rekey func(row []byte)) {
	places := d.places[:min(t.rows, len(d.places))]
	var rows [2]int
	for _, place := range places {
		rows[place&1] = max(rows[place&1], int(place/2))
	}
	var spare [][]byte
	var room [2][]byte // in each half's last chunk
	for r, place := range places {
		if r%chunkRows == 0 && t.rows-r >= chunkRows && t.packed == nil && t.image.Load() == nil { // an image would still read it
			spare = append(spare, t.chunks[r/chunkRows])
		}
		if place == 0 {
			continue
		}
		side := place & 1
		if len(room[side]) == 0 {
			room[side] = extendHalf(halves[side], min(rows[side]-halves[side].rows, chunkRows), &spare)
		}
		if copy(room[side], toRead(t, Row(r))); rekey != nil {
			rekey(room[side][:t.width])
		}
		room[side] = room[side][t.width:]
	}
	t.Truncate(0)
	t.changes = changes{}
	finish := func(side codec.Side) func() {
		return func() {
			clear(room[side]) // the next ShrinkToFit gives it back
			Tables{halves[side]}.reindex()
		}
	}
	d.Do(finish(codec.Lower), finish(codec.Upper))
}

// extendHalf adds so many rows, and returns their chunk. The caller must fill all of it.
func extendHalf(t *Table, rows int, spare *[][]byte) []byte {
	t.rows += rows
	t.seenRows, t.calmRows = t.rows, t.rows
	if len(*spare) > 0 {
		addChunk(t, (*spare)[0])
		*spare = (*spare)[1:]
	} else {
		addChunk(t, nil)
		t.resizeLast(rows + t.slack()/2)
	}
	return t.chunks[len(t.chunks)-1]
}

// SplitMap moves what a map has for each row into two empty maps.
func SplitMap[V any](m map[Row]V, d Division, lower, upper map[Row]V) {
	maps.DeleteFunc(m, func(r Row, v V) bool {
		if side, to, goes := d.Of(r); goes {
			[2]map[Row]V{lower, upper}[side][to] = v
		}
		return true
	})
}
