package feed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Excerpt says what an Export takes of a feed, and where it turns if the feed is damaged.
type Excerpt struct {
	// From is the offset of the first record.
	From uint64
	// Edit, unless it is nil, returns what stands in for a record, which may be no longer.
	Edit func(offset uint64, record []byte) []byte
	// Fetch must fail with ErrCorrupt only if it is sure that no replica has the first block.
	Fetch Fetch
	// Progress is called for each block that is read, since the first pass writes nothing.
	Progress func()
}

// Export is Send for a feed that begins anew, with no record before an offset. The rest keep
// their offsets. Their blocks are cut again and numbered from 0, so the copy is no replica of this feed.
// It reports whether the copy is whole, which it is unless some block is damaged on every replica, or the feed has lost its start.
func (im Image) Export(w io.Writer, e Excerpt) (whole bool, err error) {
	f := im.feed
	if err := f.awaitWritten(im.sealed); err != nil {
		return false, err
	}
	defer f.HoldTrim()()
	// The count of blocks is sent before them, so they are cut twice.
	var cut Image
	cut.open, _, err = im.recut(e, func(block) error { cut.sealed++; return nil })
	if err != nil {
		return false, err
	}
	if _, err := w.Write(binary.LittleEndian.AppendUint64(cut.head(), 0)); err != nil {
		return false, err
	}
	left := cut.sealed
	open, whole, err := im.recut(e, func(b block) error {
		left--
		_, err := w.Write(b)
		return err
	})
	if err == nil && (left != 0 || !slices.Equal(open, cut.open)) {
		err = errors.New("the feed was damaged or mended while it was being copied")
	}
	return whole, err
}

// errLost is for a block that no replica has.
var errLost = errors.New("the block is lost")

// soundBlock takes a damaged block from another replica. It does not wait for Mend, whose
// failure may only mean that this disk takes no writes, or that a peer did not answer.
func (e Excerpt) soundBlock(reader *Reader, number uint64) (block, error) {
	e.Progress()
	b, err := reader.block(number)
	if !errors.Is(err, ErrCorrupt) {
		return b, err
	}
	switch b, err = e.Fetch(number, 1); {
	case errors.Is(err, ErrCorrupt):
		return nil, errLost
	case err != nil:
		return nil, fmt.Errorf("block %d of a feed is damaged, and cannot be fetched: %w", number, err)
	case len(b) != blockBytes:
		return nil, fmt.Errorf("%w: %d bytes came in place of a block", ErrCorrupt, len(b))
	}
	return b, b.check()
}

// recut gives emit the sealed blocks that appending the records of an excerpt would make, and
// returns the open one. A block that is lost is given as zeros, as in Send.
func (im Image) recut(e Excerpt, emit func(block) error) (open block, whole bool, err error) {
	reader, whole := im.feed.copyingReader(), true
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
	start := im.blockOf(reader, e.From)
	for number := start; number <= im.sealed; number++ {
		b := im.open
		if number < im.sealed {
			b, err = e.soundBlock(reader, number)
		}
		if errors.Is(err, errLost) {
			whole, err = false, errors.Join(seal(), emit(make(block, blockBytes)))
			if err == nil {
				continue
			}
		}
		if err != nil {
			return nil, false, err
		}
		if number == start && b.first() > e.From {
			whole = false
		}
		wanted := b.records().from(min(max(e.From, b.first()), b.end()))
		if filling == nil || filling.count() == 0 { // amid damage, the first blocks may lie wholly before the excerpt
			filling = openBlock(buf, wanted.First)
		}
		for offset, record := range wanted.All() {
			if e.Edit != nil {
				record = e.Edit(offset, record)
			}
			if len(filling)+2+len(record) > blockBytes {
				if err := seal(); err != nil {
					return nil, false, err
				}
				filling = openBlock(buf, offset)
			}
			filling = filling.add(record)
			filling.setCount(filling.count() + 1)
		}
	}
	return filling, whole, nil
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
		for ; err != nil && !errors.Is(err, ErrStuck) && number+1 < high; b, err = reader.block(number) {
			number++
		}
		switch {
		case errors.Is(err, ErrStuck):
			return low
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
