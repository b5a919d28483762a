package table

import (
	"io"
	"slices"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/store/column"
)

// A part's changes are compressed. After their count (4) come batches
// of up to changesInBatch, each a column.Set after its size (4). An entire change
// of the row after the last adds that row, and a whole table may be stored so.
const changesInBatch = 1 << 13

// changeColumns hold a batch of changes.
type changeColumns struct {
	steps column.Numbers // from each change to the next
	// The bytes are kept by whether only the volatile ones changed, and cut into pieces of pieceBytes.
	bytes  [2][]column.Rows
	set    *column.Set
	data   []byte
	warmed byte
}

const pieceBytes = 248

// newChangeColumns has pieces enough for rows of a width.
func newChangeColumns(width int) *changeColumns {
	p := new(changeColumns)
	all := []column.Column{&p.steps}
	for kind := range p.bytes {
		p.bytes[kind] = make([]column.Rows, (width+pieceBytes-1)/pieceBytes)
		for i := range p.bytes[kind] {
			all = append(all, &p.bytes[kind][i])
		}
	}
	p.set = column.NewSet(all...)
	return p
}

// add takes the first so many bytes of each stride of data.
func (p *changeColumns) add(kind int, data []byte, size, stride int) {
	for at := 0; at < size && len(data) > 0; at += pieceBytes {
		p.bytes[kind][at/pieceBytes].AddEvery(data[at:], min(pieceBytes, size-at), stride)
	}
}

// run returns the memory of some changes, if they are of whole rows that lie side by side, as new ones do. It needs im.mu.
func (im *image) run(some []change) []byte {
	first, last := some[0].row(), some[len(some)-1].row()
	if int(last-first)+1 != len(some) || first/chunkRows != last/chunkRows || slices.ContainsFunc(some, func(c change) bool { return c&1 == 1 }) {
		return nil
	}
	if im.packed != nil && im.packed.forms[first/chunkRows].sieve != nil || im.kept.count > 0 && slices.Max(im.kept.chains[first/chainRows:last/chainRows+1]) > 0 {
		return nil
	}
	return im.chunks[first/chunkRows][int(first%chunkRows)*im.of.width:][:len(some)*im.of.width]
}

func (im *image) writePackedChanges(w io.Writer, changes []change) error {
	const gathered = 256 // the table waits for these
	if _, err := w.Write(le.AppendUint32(nil, uint32(len(changes)))); err != nil {
		return err
	}
	var ahead Prefetch
	var flat [2][]byte // by kind, one change after another
	p, last := newChangeColumns(im.stored.width), change(0)
	for batch := range slices.Chunk(changes, changesInBatch) {
		p.set.Reset()
		for some := range slices.Chunk(batch, gathered) {
			for _, c := range some {
				p.steps.Add(uint64(c - last))
				last = c
			}
			im.mu.Lock()
			if rows := im.run(some); rows != nil {
				p.add(0, rows, im.stored.width, im.of.width)
				im.mu.Unlock()
				continue
			}
			for i := 0; i < len(some) && im.short == nil; i++ {
				ahead.AddBytes(im.lying(some[i].row()))
			}
			ahead.Read()
			for _, c := range some {
				flat[c&1] = im.appendChanged(flat[c&1], im.at(c.row()), c)
			}
			im.mu.Unlock()
			for kind, data := range flat {
				size := im.stored.storedBytes(change(kind)) - 4
				p.add(kind, data, size, size)
				flat[kind] = data[:0]
			}
		}
		p.data = p.set.Append(append(p.data[:0], 0, 0, 0, 0))
		le.PutUint32(p.data, uint32(len(p.data)-4))
		if _, err := w.Write(p.data); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) readPackedChanges(r io.Reader, count int) error {
	p, c, whole := newChangeColumns(t.stored.width), change(0), t.rows == 0
	for batch := make([]change, 0, min(count, changesInBatch)); count > 0; {
		size, err := readCount(r, 2*changesInBatch*(t.stored.width+8))
		if err != nil {
			return err
		}
		p.data = slices.Grow(p.data[:0], size)[:size]
		if _, err := io.ReadFull(r, p.data); err != nil {
			return err
		}
		if p.set.Parse(p.data) != nil || p.steps.Len() != min(count, changesInBatch) {
			return codec.ErrMalformed
		}
		batch = batch[:0]
		for range p.steps.Len() {
			c += change(p.steps.Next())
			if c == change(t.rows<<1) && t.rows < MaxRows {
				t.reserve(min(count, chunkRows-t.rows%chunkRows))
				t.rows++
			}
			if int(c.row()) >= t.rows {
				return codec.ErrMalformed
			}
			batch, count = append(batch, c), count-1
		}
		for some := range slices.Chunk(batch, WarmBatch) {
			p.restore(t, some, !whole && t.short == nil) // to read a new page first would fault it in twice
		}
	}
	return nil
}

// restore puts the next few changes back. It may first read their rows, as Table.Warm does.
func (p *changeColumns) restore(t *Table, changes []change, warm bool) {
	for i := 0; i < len(changes) && warm; i++ {
		data := t.At(changes[i].row())
		p.warmed += data[0] + data[len(data)-1]
	}
	for _, c := range changes {
		bytes := t.stored.storedBytes(c) - 4
		p.data = p.data[:0]
		for at := 0; at < bytes; at += pieceBytes {
			p.data = p.bytes[c&1][at/pieceBytes].AppendNext(p.data, byte(min(bytes-at, pieceBytes)))
		}
		t.restore(c, p.data)
	}
}
