package shard

import (
	"io"
	"math/bits"
)

// change says that a row has changed. It is the row times two, plus one if only
// its volatile bytes have.
type change uint32

func (c change) row() row { return row(c >> 1) }

// stretch is some bytes of a row.
type stretch struct{ from, to int }

// stretchesOf returns the bytes that are stored for a change.
func (t *table) stretchesOf(c change) []stretch {
	if c&1 == 1 {
		return t.volatile
	}
	return t.entire[:]
}

// storedBytes returns the size of a change with its bytes.
func (t *table) storedBytes(c change) int {
	bytes := 4
	for _, s := range t.stretchesOf(c) {
		bytes += s.to - s.from
	}
	return bytes
}

// changes is a set, with a bit for each. It covers the rows that a table had at
// its last image, and later ones will be saved whole anyway.
type changes []uint64

func newChanges(rows int) changes { return make(changes, (2*rows+63)/64) }

func (set changes) add(c change) {
	if int(c/64) < len(set) {
		set[c/64] |= 1 << (c % 64)
	}
}

func (set changes) warm(r row) byte {
	if int(r/32) < len(set) {
		return byte(set[r/32])
	}
	return 0
}

// unsaved is how a table's last image differs from the ledger: by some changes,
// and by the rows after those that the ledger has. It belongs to the image until
// that is released, and then passes to the next, saved or not.
type unsaved struct {
	inLedger  bool // if not, the ledger is empty or another state's
	savedRows int
	changes   changes
}

// add takes over a later set of changes.
func (u *unsaved) add(later changes) {
	for i, word := range u.changes {
		later[i] |= word
	}
	u.changes = later
}

// part is what is added to a ledger for one table: the rows from one on, and
// changes to earlier ones. The zero part is the whole table.
type part struct {
	firstRow int
	changes  []change
}

// unsavedPart returns what the ledger lacks, and about its size.
func (im *tableImage) unsavedPart() (p part, bytes int64) {
	const even = 0x5555555555555555
	p.firstRow = im.unsaved.savedRows
	for i, word := range im.unsaved.changes {
		for word &^= word & even << 1; word != 0; word &= word - 1 { // a row's fuller change stands for both
			c := change(64*i + bits.TrailingZeros64(word))
			if int(c.row()) >= p.firstRow {
				break
			}
			p.changes, bytes = append(p.changes, c), bytes+int64(im.of.storedBytes(c))
		}
	}
	return p, bytes + int64((im.rows-p.firstRow)*im.of.width)
}

func (im *tableImage) writePart(w io.Writer, p part) error {
	if err := im.writeRows(w, p.firstRow); err != nil {
		return err
	}
	return im.writeCounted(w, len(p.changes), func(dst []byte, done int) ([]byte, int) {
		c := p.changes[done]
		dst = le.AppendUint32(dst, uint32(c))
		data := im.from(int(c.row()))
		for _, s := range im.of.stretchesOf(c) {
			dst = append(dst, data[s.from:s.to]...)
		}
		return dst, done + 1
	})
}

func (t *table) readPart(r io.Reader) error {
	if err := t.readRows(r); err != nil {
		return err
	}
	count, err := readCount(r, t.rows)
	if err != nil {
		return err
	}
	buf, least := make([]byte, t.storedBytes(0)), t.storedBytes(1)
	for range count {
		if _, err := io.ReadFull(r, buf[:least]); err != nil {
			return err
		}
		c := change(le.Uint32(buf))
		if int(c.row()) >= t.rows {
			return ErrMalformed
		}
		if c&1 == 0 {
			if _, err := io.ReadFull(r, buf[least:]); err != nil {
				return err
			}
		}
		data, stored := t.at(c.row()), buf[4:]
		for _, s := range t.stretchesOf(c) {
			stored = stored[copy(data[s.from:s.to], stored):]
		}
	}
	return nil
}

// loaded says that the table is just as its ledger has it.
func (t *table) loaded() {
	t.unsaved, t.changes = unsaved{inLedger: true, savedRows: t.rows}, newChanges(t.rows)
}

// saved says that the ledger has the image.
func (im *tableImage) saved() { *im.unsaved = unsaved{inLedger: true, savedRows: im.rows} }
