package feed

import (
	"errors"
	"time"
)

// skipFor bounds one Skip, so that a stream's heartbeats go on.
const skipFor = 50 * time.Millisecond

// Skip returns an offset at which to read on, such that no record from offset up to it has one of some keys. It goes by
// the packs' filters, and moves on only if the last Read ended at offset, with a pack's last record. It ends the use of that run.
func (r *Reader) Skip(offset uint64, keys []uint64) (uint64, error) {
	f, from, resets := r.feed, r.next, r.resets
	if r.window == nil || offset != r.nextAt || from%f.files.packBlocks() != 0 {
		return offset, nil
	}
	var to uint64
	if err := r.awaitDisk(func() { to = f.firstThatMayHave(from, keys) }); err != nil || to == from {
		return offset, err
	}
	b, err := r.block(to)
	if errors.Is(err, ErrStuck) {
		return offset, err
	} else if err != nil || f.resets.Load() != resets {
		return offset, nil //nolint:nilerr // Read deals with that when it gets there
	}
	r.next, r.nextAt = to, b.first()
	return r.nextAt, nil
}

// firstThatMayHave returns a written block. It trusts only whole segments, since the rest of a pack may be from before a crash.
func (f *Feed) firstThatMayHave(number uint64, keys []uint64) uint64 {
	f.mu.Lock()
	written := f.written
	f.mu.Unlock()
	began := f.Process.Now()
	for start := number - number%f.SegmentBlocks; start+f.SegmentBlocks < written && f.Process.Now()-began < skipFor; start = number {
		for _, lacks := range f.files.lacking(start, keys)[number-start:] {
			if !lacks {
				return number
			}
			number++
		}
	}
	return number
}

// Skip is Reader.Skip, but stops at a fork.
func (r NumberedReader) Skip(offset uint64, keys []uint64) (uint64, error) {
	position, _ := r.feed.Forks().Position(offset)
	to, err := r.Reader.Skip(position, keys)
	if forks := r.feed.Forks(); forks.Offset(position) == offset {
		offset += forks.Consecutive(position, to)
	}
	return offset, err
}
