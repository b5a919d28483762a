package table

import (
	"errors"
	"io"
	"slices"
	"sync"
)

// image is a table at one moment, while the table goes on changing: it
// reads the table's own memory, and keeps a copy of each row from just before
// its first change.
//
// Stored whole, it is the row count (4), then the rows. In a table file, a part has
// the count of rows that it adds (4) and those rows, then the count of changes
// (4), and each change (4) with its bytes.
type image struct {
	of      *Table
	stored  Shape
	rows    int
	chunks  [][]byte
	short   *shortView  // in their place
	packed  *packedView // how rows lie in them. Its scratch needs mu
	unsaved *unsaved
	// compressed is as in part.
	compressed bool

	mu   sync.Mutex
	kept keptRows
}

// keptRows are those copies. The ones of a few neighbouring rows make a chain, and are known by their numbers, from 1:
//
//	| the number of the next in the chain, or 0 (4) | the row's low byte | the row |
type keptRows struct {
	chains []uint32 // empty until the first change
	blocks [][]byte
	count  uint32
}

const chainRows, copiesInBlock, copyHeader = 16, 256, 5

func (k *keptRows) copyOf(number uint32, width int) []byte {
	return k.blocks[(number-1)/copiesInBlock][int((number-1)%copiesInBlock)*(copyHeader+width):][:copyHeader+width]
}

// find returns nil for a row that has not changed.
func (k *keptRows) find(r Row, width int) []byte {
	if k.count == 0 {
		return nil
	}
	for number := k.chains[r/chainRows]; number != 0; {
		kept := k.copyOf(number, width)
		if number = le.Uint32(kept); kept[4] == byte(r) {
			return kept[copyHeader:]
		}
	}
	return nil
}

func (k *keptRows) add(r Row, data []byte) {
	if k.count%copiesInBlock == 0 {
		k.blocks = append(k.blocks, make([]byte, copiesInBlock*(copyHeader+len(data))))
	}
	k.count++
	kept, chain := k.copyOf(k.count, len(data)), &k.chains[r/chainRows]
	le.PutUint32(kept, *chain)
	kept[4], *chain = byte(r), k.count
	copy(kept[copyHeader:], data)
}

func (t *Table) capture() *image {
	im := &image{of: t, stored: t.stored, rows: t.rows, chunks: slices.Clone(t.chunks), short: t.short.capture(), packed: t.packed.capture(t.chunks), unsaved: &t.unsaved}
	if t.truncated { // a table file can only add rows
		t.unsaved, t.changes, t.truncated = unsaved{}, changes{}, false
	}
	t.unsaved.add(t.changes.settle())
	t.changes = newChanges(t.rows)
	t.image.Store(im)
	return im
}

func (im *image) release() {
	if im.short != nil && im.of.image.Load() == im {
		im.of.short.shared.Store(false)
	}
	im.of.image.CompareAndSwap(im, nil)
}

// at returns a row as it was captured, until the next call. im.mu must be held while it is used.
func (im *image) at(r Row) []byte {
	if im.short != nil {
		return im.short.at(r)
	} else if kept := im.kept.find(r, im.of.width); kept != nil {
		return kept
	}
	return im.shared(r)
}

// lying returns the memory that at would read. It needs im.mu too.
func (im *image) lying(r Row) []byte {
	if im.packed != nil && im.kept.find(r, im.of.width) == nil {
		return im.packed.slotOf(im.chunks, r)
	}
	return im.at(r)
}

func (im *image) shared(r Row) []byte {
	if im.packed != nil {
		return im.packed.unpack(im.packed.row, im.chunks, r)
	}
	return im.chunks[r/chunkRows][int(r%chunkRows)*im.of.width:][:im.of.width]
}

func (im *image) preserve(r Row) {
	if int(r) >= im.rows || im.kept.find(r, im.of.width) != nil { // only this goroutine changes those
		return
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	if im.kept.chains == nil {
		im.kept.chains = make([]uint32, im.rows/chainRows+1)
	}
	im.kept.add(r, im.shared(r))
}

// writeCounted writes a count, and then what next appends until it has passed that many.
func (im *image) writeCounted(w io.Writer, count int, next func(dst []byte, done int) ([]byte, int)) error {
	const writeBytes = 16 << 10 // the table waits while these are gathered
	buf := le.AppendUint32(make([]byte, 0, 4+min(count*im.of.width, writeBytes+4+im.of.width)), uint32(count))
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
	if im.stored.short {
		return im.writeShort(w, part{firstRow: first})
	}
	return im.writeCounted(w, im.rows-first, func(dst []byte, done int) ([]byte, int) {
		return append(dst, im.at(Row(first + done))[:im.stored.width]...), done + 1
	})
}

// readRows adds rows, but not to the index.
func (t *Table) readRows(r io.Reader) error {
	if t.stored.short {
		return t.readShort(r)
	}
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
