package table

import (
	"encoding/binary"
	"io"
	"slices"

	"fernmoor.example/reweave/internal/shard/codec"
)

// A Sparse table is stored in its short forms, both whole and as a part of a table file:
//
//	| rows in all (4) | batches, each after its size (4) | 0 (4) |
//
// A batch has, for each row, | rows skipped (uvarint) | its short form, after its length (1) |. New rows of zeros are skipped.

const shortBatchBytes = 32 << 10

func (im *image) writeShort(w io.Writer, p part) (err error) {
	batch, next := make([]byte, 4, 512), Row(0)
	write := func(data []byte) {
		if err == nil {
			_, err = w.Write(data)
		}
	}
	flush := func() {
		le.PutUint32(batch, uint32(len(batch)-4))
		write(batch)
		batch = batch[:4]
	}
	add := func(r Row) {
		if short := im.short.shorten(im.short.find(im.short.pageOf(r), byte(r))); len(short) > 0 || int(r) < p.firstRow {
			batch, next = codec.AppendSmall(binary.AppendUvarint(batch, uint64(r-next)), short), r+1
		}
		if len(batch) >= shortBatchBytes {
			flush()
		}
	}
	write(le.AppendUint32(nil, uint32(im.rows)))
	for _, c := range p.changes {
		add(c.row())
	}
	for r := p.firstRow; r < im.rows && err == nil; r++ {
		add(Row(r))
	}
	if len(batch) > 4 {
		flush()
	}
	flush()
	return err
}

func (t *Table) readShort(r io.Reader) error {
	const mostSparseRows = 1 << 25 // so that a few bad bytes cannot ask for gigabytes
	rows, err := readCount(r, mostSparseRows)
	if err != nil {
		return err
	} else if rows < t.rows {
		return codec.ErrMalformed
	}
	filler, whole := pageFiller{Sparse{t}}, t.rows == 0
	defer func() {
		if whole {
			filler.finish()
		}
		t.rows = rows
	}()
	var batch []byte
	for next := uint64(0); ; {
		size, err := readCount(r, 2*shortBatchBytes)
		if err != nil || size == 0 {
			return err
		}
		batch = slices.Grow(batch[:0], size)[:size]
		if _, err := io.ReadFull(r, batch); err != nil {
			return err
		}
		for c := (codec.Cursor{Data: batch}); len(c.Data) > 0; next++ {
			skipped, short := c.Uvarint(), c.Small()
			if c.Short || skipped >= uint64(rows)-next {
				return codec.ErrMalformed
			}
			if next += skipped; whole {
				for range skipped {
					filler.add(nil)
				}
				filler.add(short)
				continue
			}
			row := t.short.edit(Row(next))
			clear(row)
			t.short.code.Expand(row, short)
		}
	}
}
