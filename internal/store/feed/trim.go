package feed

import (
	"errors"
	"io/fs"
)

// Retention says which old records may go.
type Retention struct {
	Needed   uint64 // records from this offset on stay, whatever the rest says
	Aged     uint64 // those before this offset go
	MaxBytes uint64 // the oldest segments go while the feed is larger
	// PastCheckpoint lets newer segments go too, for a disk that has no room to make the
	// next checkpoint. A restart from the last one then finds the feed Damaged, for a while.
	PastCheckpoint bool
}

// Expire hides the records before an offset from new consumers and from Search. Files hold
// many records each, so Trim may be unable to delete them for a long time.
func (f *Feed) Expire(before uint64) { f.expired.Store(before) }

// Bytes returns the feed's size on disk.
func (f *Feed) Bytes() uint64 {
	_, total := f.files.sizes.get(0)
	return total
}

// Unwritten returns the bytes that the feed holds in memory, and has yet to write.
func (f *Feed) Unwritten() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return (f.sealed - f.written) * blockBytes
}

// Trim deletes old segments. It spares those from the end of the last
// checkpoint on, since a restart goes on from there. It writes nothing, so it
// works on a disk with no room.
func (f *Feed) Trim(keep Retention) error {
	reader := f.NewReader()
	for {
		f.mu.Lock()
		first, spared := f.first, f.spared(keep)
		f.mu.Unlock()
		after := first + f.SegmentBlocks
		if after > spared {
			return nil
		}
		if goes, err := reader.outlived(first, f.Bytes(), keep); err != nil || !goes {
			return err
		}
		size, _ := f.files.sizes.get(first)
		f.mu.Lock()
		unmoved := f.first == first && f.spared(keep) >= spared && f.sending == 0 && !f.inherited
		if unmoved {
			f.first = after
		}
		if unmoved && size == 0 && f.toMend[first] != unmended { // it was missing, and another replica may have it
			f.start = startUnasked
		}
		f.mu.Unlock()
		if !unmoved {
			return nil
		}
		if err := f.files.removeSegment(first); err != nil {
			return err
		}
	}
}

// spared returns the block from whose segment on Trim leaves all. It needs f.mu.
func (f *Feed) spared(keep Retention) uint64 {
	if keep.PastCheckpoint {
		return f.written
	}
	// A restart would find damage that nobody can mend either way, and an idle shard makes no next checkpoint.
	return max(f.checkpointed, min(f.lostBefore, f.written))
}

// outlived reports whether keep lets go of the full segment that begins at block first, of a feed of so many bytes.
// Retained that is missing, or lies before damage that nobody can mend, counts as old.
func (r *Reader) outlived(first, bytes uint64, keep Retention) (bool, error) {
	f := r.feed
	f.mu.Lock()
	written, lost := f.written, first < f.lostBefore
	f.mu.Unlock()
	err := f.files.measure(first)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if err == nil && !lost && bytes <= keep.MaxBytes {
		if keep.Aged == 0 {
			return false, nil
		}
		keep.Needed = min(keep.Needed, keep.Aged)
	}
	after := first + f.SegmentBlocks
	if end, err := f.files.packedEnd(after - 1); err == nil {
		return end <= keep.Needed, nil
	}
	last, err := r.block(after - 1)
	if err == nil {
		return last.end() <= keep.Needed, nil
	}
	// A later block bounds its end too.
	for ; errors.Is(err, ErrCorrupt) && after < written; after += f.SegmentBlocks {
		var next block
		next, err = r.block(after)
		if err == nil {
			return next.first() <= keep.Needed, nil
		}
	}
	return false, err
}

// Start returns the first block that a replica with this retention would keep of the image.
func (im Image) Start(keep Retention) uint64 {
	f := im.feed
	f.mu.Lock()
	first, end := f.first, min(im.sealed, f.written)
	f.mu.Unlock()
	bytes := f.Bytes()
	for reader := f.NewReader(); first+f.SegmentBlocks < end; first += f.SegmentBlocks {
		if goes, _ := reader.outlived(first, bytes, keep); !goes { // Send meets any error again
			break
		}
		size, _ := f.files.sizes.get(first)
		bytes -= min(bytes, size)
	}
	return first
}
