package feed

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/base/admit"
)

// Packing is a seventh of a saturated node's CPU. So a feed whose node is in a hurry writes whole
// segments plain, and afterwards packs one of them for each new one that it completes, if the node has time to spare.
// Nothing depends on that: a segment that a restart or a sick disk leaves plain reads as well.

// packWithin bounds how much later than its records a segment may be written, since Search dates it by its files.
const packWithin = 10 * time.Minute

// postponed is a segment that is being left plain.
type postponed struct {
	start   uint64
	written time.Duration
}

// postpones reports whether the blocks from a number on are to be left plain for now. Only the writer calls it.
func (f *Feed) postpones(number uint64) bool {
	start, now := number-number%f.SegmentBlocks, f.Process.Now()
	f.unpacked = slices.DeleteFunc(f.unpacked, func(p postponed) bool { return now-p.written > packWithin })
	last := len(f.unpacked) - 1
	begun := last >= 0 && f.unpacked[last].start == start
	if begun {
		f.unpacked = f.unpacked[:last]
	}
	// A slow disk needs the smaller writes more. Packs then follow the plain blocks, which must stay.
	if f.Gate.Slow() || !begun && (number != start || !f.Hurried() || !f.files.lacksPacks(start)) {
		return false
	}
	f.unpacked = append(f.unpacked, postponed{start, now})
	return true
}

// lacksPacks is false for a segment with packs from before a crash, which must be overwritten.
func (d files) lacksPacks(start uint64) bool {
	_, err := d.fs.Stat(d.packsPath(start / d.segmentBlocks))
	return errors.Is(err, fs.ErrNotExist)
}

// catchUp packs the oldest postponed segment, once the one that ends at a number is written. Only the writer calls it.
func (f *Feed) catchUp(end uint64) {
	if end%f.SegmentBlocks != 0 || len(f.unpacked) == 0 || f.Hurried() || f.Gate.Slow() || !f.Spare.Has(admit.Packing) {
		return
	}
	start := f.unpacked[0].start
	f.unpacked = f.unpacked[1:]
	f.mu.Lock()
	trimmed := start < f.first
	f.sending++
	f.mu.Unlock()
	if !trimmed && f.files.lacksPacks(start) {
		began := f.Process.Now()
		_ = f.files.repack(start) // or it stays plain
		f.Spare.Book(admit.Packing, f.Process.Now()-began)
	}
	f.mu.Lock()
	f.sending--
	f.mu.Unlock()
}

// repack replaces a full segment's plain file by packs.
func (d files) repack(start uint64) error {
	buf := borrow(int(d.segmentBlocks) * blockBytes)
	defer buffers.Put(buf)
	blocks := make([]block, d.segmentBlocks)
	for i := range blocks {
		blocks[i] = (*buf)[i*blockBytes:][:blockBytes]
		if err := d.readPlain(start+uint64(i), &window{blocks: blocks[i]}); err != nil {
			return err
		}
	}
	defer d.measure(start) //nolint:errcheck // a size only guides Trim, which looks again
	if err := d.writePacks(start, blocks); err != nil {
		return err
	}
	if err := d.syncSegment(start); err != nil {
		return err
	}
	return d.dropPlain(start)
}
