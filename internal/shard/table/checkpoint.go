package table

import (
	"fmt"
	"io"

	"fernmoor.example/reweave/internal/store/tablefile"
)

// File is where checkpoints keep the tables, which are nearly all of a state
// and change little from one to the next. Package tablefile describes the methods.
type File interface {
	Bytes() int64
	Limit(whole int64) int64
	Cramped() bool
	Begin(write func(io.Writer) error) (tablefile.Extent, error)
	Append(write func(io.Writer) error) (tablefile.Extent, error)
	Read(mark tablefile.Extent, read func(io.Reader) error) error
}

// Tables are all of a shard's, in the order in which they are stored.
type Tables []*Table

// Images are Tables at one moment. They may be written from any goroutine.
type Images []*image

// Capture shares the tables' memory with the images until Release. A table may have one at a time.
func (ts Tables) Capture() (images Images) {
	for _, t := range ts {
		images = append(images, t.capture())
	}
	return images
}

// Release ends the images' use.
func (ims Images) Release() {
	for _, im := range ims {
		im.release()
	}
}

// Write writes every row.
func (ims Images) Write(w io.Writer) error {
	for _, im := range ims {
		if err := im.writeRows(w, 0); err != nil {
			return err
		}
	}
	return nil
}

// Write writes what Images.Write would, without an image.
func (ts Tables) Write(w io.Writer) error {
	var views Images
	for _, t := range ts {
		views = append(views, &image{of: t, stored: t.stored, rows: t.rows, chunks: t.chunks, short: t.short.view(), packed: t.packed.capture(t.chunks)})
	}
	return views.Write(w)
}

// AddedBytes returns about how much the rows that no checkpoint has yet will add to a table file.
func (ts Tables) AddedBytes() (total int64) {
	for _, t := range ts {
		if !t.stored.short { // a copy that is short of room saves more on the others than these take
			total += max(0, int64(t.rows)-t.filedRows.Load()) * int64(t.stored.width)
		}
	}
	return total
}

// Compress has Save compress new rows too. Most of their bytes are zeros.
func (ims Images) Compress() {
	for _, im := range ims {
		im.compressed = true
	}
}

// compresses is false for the rows from one on if they are so few that columns would save little.
func (im *image) compresses(first int) bool {
	const fewRows = 512
	return im.compressed && im.rows-first > fewRows
}

// Save brings a table file up to date, by a part that has one of its own for each table. Each
// write goes through wrap's writer.
func (ims Images) Save(to File, wrap func(io.Writer) io.Writer) (tablefile.Extent, error) {
	parts := make([]part, len(ims))
	var whole int64
	grown := to.Bytes()
	extends := grown > 0
	for i, im := range ims {
		var bytes int64
		parts[i], bytes = im.unsavedPart()
		parts[i].compressed = im.compresses(parts[i].firstRow)
		if !im.stored.short { // or zeros that take no room would let the file outgrow a small disk
			grown, whole = grown+bytes, whole+int64(im.rows)*int64(im.stored.width)
		}
		extends = extends && im.unsaved.width == im.stored.width
	}
	store := to.Append
	if !extends || grown > to.Limit(whole) {
		store = to.Begin
		for i, im := range ims {
			parts[i] = part{compressed: im.compresses(0) || extends || to.Cramped()} // it must fit where the last did
		}
	}
	mark, err := store(func(file io.Writer) error {
		for i, im := range ims {
			if err := im.writePart(wrap(file), parts[i]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return mark, err
	}
	for _, im := range ims {
		im.saved() // even if this checkpoint fails, the next can build on them
		im.of.filedRows.Store(int64(im.rows))
	}
	return mark, nil
}

// Read fills empty tables from what Write wrote.
func (ts Tables) Read(r io.Reader) error {
	if err := ts.each(func(t *Table) error { return t.readRows(r) }); err != nil {
		return err
	}
	ts.reindex()
	ts.pack()
	return nil
}

// Load fills them from what Save wrote, up to its mark.
func (ts Tables) Load(from File, mark tablefile.Extent) error {
	if err := from.Read(mark, func(file io.Reader) error {
		return ts.each(func(t *Table) error { return t.readPart(file) })
	}); err != nil {
		return err
	}
	for _, t := range ts {
		t.loaded()
		t.filedRows.Store(int64(t.rows))
	}
	ts.reindex()
	ts.pack()
	return nil
}

func (ts Tables) each(do func(*Table) error) error {
	for _, t := range ts {
		if err := do(t); err != nil {
			return err
		}
	}
	return nil
}

func (ts Tables) reindex() {
	for _, t := range ts {
		if t.key != nil {
			reindex(t)
		}
	}
}

// pack is for tables that have just been read. Left to ShrinkToFit, a node that starts would hold all its rows whole.
func (ts Tables) pack() {
	for _, t := range ts {
		for more := true; more; {
			more = packNext(t, len(t.chunks))
		}
	}
}

// Check returns an error unless the index leads to just the rows that are in use.
func (t *Table) Check() error {
	if t.key == nil {
		return nil
	}
	free, cells := 0, 0
	for r := range Row(t.rows) {
		data := toRead(t, r)
		if IsFree(data) != t.free.has(r) {
			return fmt.Errorf("row %d is %x, and is listed as free: %t", r, data[:min(len(data), 24)], t.free.has(r))
		}
		if t.free.has(r) {
			free++
		} else if !t.indexes(r) {
			return fmt.Errorf("the index lacks row %d", r)
		}
	}
	for _, cell := range t.index {
		cells += int(min(cell, 1))
	}
	if free != t.free.count || cells != t.Used() {
		return fmt.Errorf("of %d rows %d are free, %d are counted so, and %d are in the index", t.rows, free, t.free.count, cells)
	}
	return nil
}

func (t *Table) indexes(r Row) bool {
	for found := range t.Find(t.key(toRead(t, r))) {
		if found == r {
			return true
		}
	}
	return false
}
