package table

import (
	"errors"
	"io"
	"slices"
	"sync"
)

// pageRows is how many rows an image preserves at once.
const pageRows = 32

// image is a table at one moment, while the table goes on changing: it
// reads the table's own memory, and keeps a copy of each page from just before
// the page's first change.
//
// Stored whole, it is the row count (4), then the rows. In a table file, a part has
// the count of rows that it adds (4) and those rows, then the count of changes
// (4), and each change (4) with its bytes.
type image struct {
	of      *Table
	stored  Shape
	rows    int
	chunks  [][]byte
	unsaved *unsaved

	mu   sync.Mutex
	kept [][]byte // by page; empty until the first change
}

func (t *Table) capture() *image {
	im := &image{of: t, stored: t.stored, rows: t.rows, chunks: slices.Clone(t.chunks), unsaved: &t.unsaved}
	if t.truncated { // a table file can only add rows
		t.unsaved, t.changes, t.truncated = unsaved{}, nil, false
	}
	t.unsaved.add(t.changes)
	t.changes = newChanges(t.rows)
	t.image.Store(im)
	return im
}

func (im *image) release() { im.of.image.CompareAndSwap(im, nil) }

// page returns a page as it was captured. im.mu must be held while it is used.
func (im *image) page(first int) []byte {
	if number := first / pageRows; number < len(im.kept) && im.kept[number] != nil {
		return im.kept[number]
	}
	return im.chunks[first/chunkRows][first%chunkRows*im.of.width:][:min(pageRows, im.rows-first)*im.of.width]
}

// from returns a row as it was captured, and the rest of its page.
func (im *image) from(r int) []byte { return im.page(r - r%pageRows)[r%pageRows*im.of.width:] }

func (im *image) preserve(r Row) {
	im.mu.Lock()
	defer im.mu.Unlock()
	if im.kept == nil {
		im.kept = make([][]byte, (im.rows+pageRows-1)/pageRows)
	}
	if number := int(r / pageRows); int(r) < im.rows && im.kept[number] == nil {
		im.kept[number] = slices.Clone(im.page(number * pageRows))
	}
}

// writeCounted writes a count, and then what next appends until it has passed that many.
func (im *image) writeCounted(w io.Writer, count int, next func(dst []byte, done int) ([]byte, int)) error {
	const writeBytes = 16 << 10 // the table waits while these are gathered
	buf := le.AppendUint32(make([]byte, 0, 4+min(count*im.of.width, writeBytes+pageRows*im.of.width)), uint32(count))
	for done := 0; len(buf) > 0 || done < count; buf = buf[:0] {
		im.mu.Lock()
		for done < count && len(buf) < writeBytes {
			buf, done = next(buf, done)
		}
		im.mu.Unlock()
		if _, err := w.Write(buf); err != nil {
			return err
		}
	}
	return nil
}

// writeRows writes the rows from one on.
func (im *image) writeRows(w io.Writer, first int) error {
	return im.writeCounted(w, im.rows-first, func(dst []byte, done int) ([]byte, int) {
		rows := im.from(first + done)
		for data := range slices.Chunk(rows, im.of.width) {
			dst = append(dst, data[:im.stored.width]...)
		}
		return dst, done + len(rows)/im.of.width
	})
}

// readRows adds rows, but not to the index.
func (t *Table) readRows(r io.Reader) error {
	left, err := readCount(r, MaxRows-t.rows)
	for left > 0 && err == nil {
		used := t.rows % chunkRows
		rows := min(left, chunkRows-used)
		t.reserve(rows)
		space := t.chunks[t.rows/chunkRows][used*t.width:][:rows*t.width]
		_, err = io.ReadFull(r, space[:rows*t.stored.width])
		widen(space, t.stored.width, t.width)
		t.rows, left = t.rows+rows, left-rows
	}
	return err
}

// widen spreads the narrow rows at the start of space over all of it.
func widen(space []byte, narrow, wide int) {
	for r := len(space)/wide - 1; r >= 0 && narrow < wide; r-- {
		copy(space[r*wide:], space[r*narrow:][:narrow])
		clear(space[r*wide+narrow : (r+1)*wide])
	}
}

func readCount(r io.Reader, most int) (int, error) {
	var count [4]byte
	if _, err := io.ReadFull(r, count[:]); err != nil {
		return 0, err
	}
	if int64(le.Uint32(count[:])) > int64(most) {
		return 0, errors.New("a table has too many rows")
	}
	return int(le.Uint32(count[:])), nil
}
