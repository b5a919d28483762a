package table

import (
	"io"
	"math/bits"
	"slices"
)

// change says that a row has changed. It is the row times two, plus one if only
// its volatile bytes have.
type change uint32

func (c change) row() Row { return Row(c >> 1) }

// Stretch is some bytes of a row.
type Stretch struct{ From, To int }

// Shape is what is stored of a row. Bytes past its width are zero when they are read back.
type Shape struct {
	width int
	// volatile is the bytes that a reading changes, and entire is all.
	volatile, entire []Stretch
	// short rows are mostly zeros, and are stored as they lie in memory: see sparseimage.go.
	short bool
}

// NewShape takes the whole row for volatile, unless some stretches are given.
func NewShape(width int, volatile ...Stretch) Shape {
	entire := []Stretch{{0, width}}
	if volatile == nil {
		volatile = entire
	}
	return Shape{width: width, volatile: volatile, entire: entire}
}

// stretchesOf returns the bytes that are stored for a change.
func (sh *Shape) stretchesOf(c change) []Stretch {
	if c&1 == 1 {
		return sh.volatile
	}
	return sh.entire
}

// storedBytes returns the size of a change with its bytes.
func (sh *Shape) storedBytes(c change) int {
	bytes := 4
	for _, s := range sh.stretchesOf(c) {
		bytes += s.To - s.From
	}
	return bytes
}

// changes is a set, with a bit for each. It covers the rows that a table had at
// its last image, and later ones will be saved whole anyway.
type changes struct {
	bits []uint64
	// pending have yet to get their bits. Set one by one, each would be a cache miss of its own.
	pending []change
	last    change // plus one
}

// mostPending give each line of a large shard's bits a few changes at a visit.
const mostPending = 1 << 14

func newChanges(rows int) changes { return changes{bits: make([]uint64, (2*rows+63)/64)} }

func (set *changes) add(c change) {
	if c+1 != set.last && int(c/64) < len(set.bits) {
		set.addPending(c)
	}
}

func (set *changes) addPending(c change) {
	if len(set.pending) >= min(mostPending, len(set.bits)) {
		set.settle()
	}
	set.pending, set.last = append(set.pending, c), c+1
}

// settle returns the bits, with none pending.
func (set *changes) settle() []uint64 {
	for _, c := range set.pending {
		set.bits[c/64] |= 1 << (c % 64)
	}
	set.pending = set.pending[:0]
	return set.bits
}

// unsaved is how a table's last image differs from the table file: by some changes,
// and by the rows after those that the table file has. It belongs to the image until
// that is released, and then passes to the next, saved or not.
type unsaved struct {
	width     int // of the rows there; 0 if the table file is empty or another state's
	savedRows int
	changes   []uint64 // their bits
}

// add takes over a later set of changes.
func (u *unsaved) add(later []uint64) {
	for i, word := range u.changes {
		later[i] |= word
	}
	u.changes = later
}

// part is what is added to a table file for one table: the rows from one on, and
// changes to earlier ones. The zero part is the whole table.
type part struct {
	firstRow int
	changes  []change
	// compressed asks for those rows in a half or a third of the room, at up to twice the CPU.
	compressed bool
}

// unsavedPart returns what the table file lacks, and about its size.
func (im *image) unsavedPart() (p part, bytes int64) {
	const even = 0x5555555555555555
	p.firstRow = im.unsaved.savedRows
	for i, word := range im.unsaved.changes {
		for word &^= word & even << 1; word != 0; word &= word - 1 { // a row's fuller change stands for both
			c := change(64*i + bits.TrailingZeros64(word))
			if int(c.row()) >= p.firstRow {
				break
			}
			p.changes, bytes = append(p.changes, c), bytes+int64(im.stored.storedBytes(c))
		}
	}
	return p, bytes + int64(im.rows-p.firstRow)*int64(im.stored.width)
}

// appendChanged appends the bytes of a row that are stored for a change. It needs im.mu.
func (im *image) appendChanged(dst, data []byte, c change) []byte {
	for _, s := range im.stored.stretchesOf(c) {
		dst = append(dst, data[s.From:s.To]...)
	}
	return dst
}

// restore puts back what appendChanged gave.
func (t *Table) restore(c change, stored []byte) {
	data := toLoad(t, c.row())
	for _, s := range t.stored.stretchesOf(c) {
		stored = stored[copy(data[s.From:s.To], stored):]
	}
}

// toLoad returns a row to be filled from its stored form.
func toLoad(t *Table, r Row) []byte {
	if t.short != nil {
		return t.short.edit(r)
	}
	return t.At(r)
}

func (im *image) writePart(w io.Writer, p part) error {
	if im.stored.short {
		return im.writeShort(w, p)
	}
	if p.compressed {
		for p.changes = slices.Grow(p.changes, im.rows-p.firstRow); p.firstRow < im.rows; p.firstRow++ {
			p.changes = append(p.changes, change(p.firstRow<<1))
		}
	}
	if err := im.writeRows(w, p.firstRow); err != nil {
		return err
	}
	return im.writePackedChanges(w, p.changes)
}

func (t *Table) readPart(r io.Reader) error {
	if t.stored.short {
		return t.readShort(r)
	}
	if err := t.readRows(r); err != nil {
		return err
	}
	count, err := readCount(r, MaxRows)
	if err != nil {
		return err
	}
	return t.readPackedChanges(r, count)
}

// loaded says that the table is just as its table file has it.
func (t *Table) loaded() {
	t.unsaved, t.changes = unsaved{width: t.stored.width, savedRows: t.rows}, newChanges(t.rows)
}

// saved says that the table file has the image.
func (im *image) saved() { *im.unsaved = unsaved{width: im.stored.width, savedRows: im.rows} }
