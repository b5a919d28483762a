package feed

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Redact rewrites the segments that begin before an offset, if blank says that it has dealt with any of their records. It
// works in place, so every record keeps its size and its block, and the replicas can still mend one another.
// They may thereby bring the old bytes back, so call it again from time to time.
// It leaves out a segment that no checkpoint has passed yet, which a restart would write again.
func (f *Feed) Redact(ctx context.Context, before uint64, blank func(offset uint64, record []byte) bool) error {
	resets := f.resets.Load()
	buf := borrow(int(f.SegmentBlocks) * blockBytes)
	defer buffers.Put(buf)
	blocks := make([]block, f.SegmentBlocks)
	for i := range blocks {
		blocks[i] = (*buf)[i*blockBytes:][:blockBytes]
	}
	for start := uint64(0); ctx.Err() == nil; start += f.SegmentBlocks {
		for f.Hurried() && loop.Sleep(ctx, f.Process, time.Second) {
			continue
		}
		f.mu.Lock()
		start = max(start, f.first)
		settled := start+f.SegmentBlocks <= f.checkpointed
		f.mu.Unlock()
		if !settled {
			return nil
		}
		changed, err := f.blankSegment(start, blocks, blank)
		if err == nil && blocks[0].first() >= before {
			return nil
		}
		if err == nil && changed {
			err = f.rewrite(start, blocks, resets)
		}
		if err != nil && !errors.Is(err, ErrExpired) && !errors.Is(err, ErrCorrupt) { // damage is for Mend, and the next call
			return err
		}
	}
	return nil
}

// TrimHeld reports whether an image that was captured earlier may still need records that the feed's owner does not.
func (f *Feed) TrimHeld() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.sending > 0
}

func (f *Feed) blankSegment(start uint64, blocks []block, blank func(uint64, []byte) bool) (changed bool, err error) {
	reader := f.NewReader()
	for i, b := range blocks {
		stored, err := reader.block(start + uint64(i))
		if err != nil {
			return false, err
		}
		copy(b, stored)
		for offset, record := range b.records().All() {
			changed = blank(offset, record) || changed
		}
		b.seal()
	}
	return changed, nil
}

// rewrite replaces a full segment's files by one. A crash leaves the old bytes or the new ones, whole.
func (f *Feed) rewrite(start uint64, blocks []block, resets uint64) error {
	loop.Await(f.Process, f.replacing)
	defer f.replacing.Release()
	f.mu.Lock()
	trimmed := start < f.first
	f.sending++
	f.mu.Unlock()
	defer func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.sending--
	}()
	if f.resets.Load() != resets {
		return ErrClosed
	}
	if trimmed {
		return nil
	}
	buf := borrow(len(blocks) * blockBytes)
	defer buffers.Put(buf)
	path, other := f.files.packsPath(start/f.SegmentBlocks), f.files.path(start/f.SegmentBlocks)
	content, packed := (*buf)[:0:len(*buf)], f.Packs()
	for at := uint64(0); at < f.SegmentBlocks && packed; at += f.files.packBlocks() {
		content, packed = f.files.appendPack(content, start+at, blocks[at:at+f.files.packBlocks()])
	}
	if !packed {
		path, other, content = other, path, (*buf)[:0]
		for _, b := range blocks {
			content = append(content, b...)
		}
	}
	f.Gate.Enter()
	defer f.Gate.Leave()
	defer f.files.measure(start) //nolint:errcheck // a size only guides Trim, which looks again
	if err := vfs.WriteFile(f.FS, path, content); err != nil {
		return err
	}
	return errors.Join(f.FS.RemoveAll(other), vfs.Sync(f.FS, f.files.dir))
}
