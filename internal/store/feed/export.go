package feed

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// Export is Send for a feed that begins anew, with no record before an offset. The rest keep
// their offsets. Their blocks are cut again and numbered from 0, so the copy is no replica of this feed.
// edit, unless it is nil, returns what stands in for a record, which may be no longer.
func (im Image) Export(w io.Writer, from uint64, edit func(offset uint64, record []byte) []byte) error {
	f := im.feed
	if err := f.awaitWritten(im.sealed); err != nil {
		return err
	}
	defer f.holdTrim()()
	// The count of blocks is sent before them, so they are cut twice.
	var cut Image
	var err error
	cut.open, err = im.recut(from, edit, func(block) error { cut.sealed++; return nil })
	if err != nil {
		return err
	}
	if _, err := w.Write(binary.LittleEndian.AppendUint64(cut.head(), 0)); err != nil {
		return err
	}
	left := cut.sealed
	open, err := im.recut(from, edit, func(b block) error {
		left--
		_, err := w.Write(b)
		return err
	})
	if err == nil && (left != 0 || !slices.Equal(open, cut.open)) {
		err = errors.New("the feed was damaged or mended while it was being copied")
	}
	return err
}

// recut gives emit the sealed blocks that appending the records from an offset on would make, and
// returns the open one. Damage that no replica could mend is given as a block of zeros, as in Send.
func (im Image) recut(from uint64, edit func(uint64, []byte) []byte, emit func(block) error) (open block, err error) {
	f, reader := im.feed, im.feed.NewReader()
	var filling block // nil at the start, and after damage
	seal := func() error {
		full := filling
		filling = nil
		if full == nil || full.count() == 0 {
			return nil
		}
		return emit(full.seal())
	}
	buf := openBlock(nil, 0)
	for number := im.blockOf(reader, from); number <= im.sealed; number++ {
		b := im.open
		if number < im.sealed {
			b, err = reader.block(number)
		}
		if errors.Is(err, ErrCorrupt) && f.resistsMending(number) {
			err = errors.Join(seal(), emit(make(block, blockBytes)))
			if err == nil {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		wanted := b.records().from(min(max(from, b.first()), b.end()))
		if filling == nil {
			filling = openBlock(buf, wanted.First)
		}
		for offset, record := range wanted.All() {
			if edit != nil {
				record = edit(offset, record)
			}
			if len(filling)+2+len(record) > blockBytes {
				if err := seal(); err != nil {
					return nil, err
				}
				filling = openBlock(buf, offset)
			}
			filling = filling.add(record)
			filling.setCount(filling.count() + 1)
		}
	}
	return filling, nil
}

// blockOf returns the first block of the image that may have a record from an offset on.
func (im Image) blockOf(reader *Reader, offset uint64) uint64 {
	if offset >= im.open.first() {
		return im.sealed
	}
	im.feed.mu.Lock()
	low, high := min(im.feed.first, im.sealed), im.sealed
	im.feed.mu.Unlock()
	for low < high {
		// The next good block says which way to go. If the damage matters, recut meets it again.
		guess := (low + high) / 2
		number := guess
		b, err := reader.block(number)
		for ; err != nil && number+1 < high; b, err = reader.block(number) {
			number++
		}
		switch {
		case err == nil && b.end() <= offset:
			low = number + 1
		case err == nil && b.first() <= offset:
			return number
		default:
			high = guess
		}
	}
	return low
}
