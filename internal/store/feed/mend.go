package feed

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Every replica of a feed has the same blocks. So a damaged one is mended in
// place, block by block, from whichever replica has that block whole. Nothing
// that can still be read is ever overwritten or deleted for it.

// maxFetch is the most blocks in one answer.
const maxFetch = 32

// ErrUnreadable reports a disk that takes a mended block, and then fails to read it.
var ErrUnreadable = errors.New("the disk cannot read what it has just stored")

// mendingStage is how far Mend has come with a segment that may be damaged.
type mendingStage uint8

const (
	unchecked mendingStage = iota + 1
	unmended
)

// Fetch returns what another replica's Blocks gave. It fails with ErrExpired if
// all the others have trimmed the first block, and with ErrCorrupt if it is damaged there too.
type Fetch func(first uint64, most int) ([]byte, error)

// Blocks returns whole blocks from first on, at least one, for a replica that is being mended.
func (f *Feed) Blocks(first uint64, most int) ([]byte, error) {
	if first >= f.Have() {
		return nil, fmt.Errorf("this replica has not come to block %d", first)
	}
	end := min(first+uint64(min(max(most, 1), maxFetch)), f.Have())
	var data []byte
	reader := f.NewReader()
	for number := first; number < end; number++ {
		b, err := reader.sealed(number)
		if err != nil && number == first {
			return nil, err
		}
		if b == nil { // the caller asks for this one next, and gets its error then
			break
		}
		data = append(data, b...)
	}
	return data, nil
}

// sealed is block for one that may not be written yet.
func (r *Reader) sealed(number uint64) (block, error) {
	f := r.feed
	f.mu.Lock()
	if f.written <= number && number < f.sealed {
		defer f.mu.Unlock()
		return slices.Clone(f.tail[len(f.tail)-int(f.sealed-number)].block), nil
	}
	f.mu.Unlock()
	return r.block(number)
}

// Damaged reports whether a block has been found corrupt or missing, and is not mended yet.
func (f *Feed) Damaged() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.forgetTrimmedDamage()
	return len(f.toMend) > 0
}

// forgetTrimmedDamage needs f.mu.
func (f *Feed) forgetTrimmedDamage() {
	maps.DeleteFunc(f.toMend, func(first uint64, _ mendingStage) bool { return first < f.first })
}

// noteDamage notes a damaged block. The first puts every segment in doubt, since
// damage seldom comes alone. It needs f.mu.
func (f *Feed) noteDamage(number uint64) {
	if len(f.toMend) == 0 {
		for at := f.first; at < f.written; at += f.SegmentBlocks {
			f.toMend[at] = unchecked
		}
	}
	first := number - number%f.SegmentBlocks
	f.toMend[first] = max(f.toMend[first], unchecked)
}

// resistsMending reports whether the last Mend left damage in a block's segment.
func (f *Feed) resistsMending(number uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.toMend[number-number%f.SegmentBlocks] == unmended
}

// segmentsToMend returns the first block of each segment in doubt.
func (f *Feed) segmentsToMend() []uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.forgetTrimmedDamage()
	return slices.Sorted(maps.Keys(f.toMend))
}

// Mend checks the segments that are in doubt, and replaces their bad blocks. It
// mends all that it can, and returns the first cause of the rest.
func (f *Feed) Mend(fetch Fetch) (failure error) {
	resets := f.resets.Load()
	for _, first := range f.segmentsToMend() {
		err := f.mendSegment(first, resets, fetch)
		f.mu.Lock()
		switch {
		case f.resets.Load() != resets:
		case err == nil:
			delete(f.toMend, first)
		default:
			f.toMend[first] = unmended
			if errors.Is(err, ErrExpired) {
				f.lostBefore = max(f.lostBefore, first+f.SegmentBlocks)
			}
		}
		f.mu.Unlock()
		if failure == nil {
			failure = err
		}
	}
	f.recordDamage()
	return failure
}

// damageNote is an empty file beside the segments of a feed that is Damaged. A restart could not find
// a bad block otherwise, and a replica that takes itself for whole lets another be dropped.
const damageNote = "damaged"

// recordDamage brings the note up to date. If it cannot, the next Mend or Save tries again: damage must not hold up a checkpoint.
func (f *Feed) recordDamage() {
	if f.Damaged() == f.noted.Load() {
		return
	}
	loop.Await(f.Process, f.replacing)
	defer f.replacing.Release()
	damaged, path := f.Damaged(), filepath.Join(f.files.dir, damageNote)
	var err error
	if !damaged {
		err = f.FS.RemoveAll(path)
	} else if err = vfs.MakeDir(f.FS, f.files.dir); err == nil {
		err = vfs.WriteFile(f.FS, path, nil)
	}
	if err == nil {
		f.noted.Store(damaged)
	}
}

// mendSegment goes on past a block that is damaged everywhere.
func (f *Feed) mendSegment(first, resets uint64, fetch Fetch) (failure error) {
	f.mu.Lock()
	end := min(first+f.SegmentBlocks, f.written)
	f.mu.Unlock()
	var w window
	var unknown error // of a read that shows no damage
	whole := func(number uint64) bool {
		if w.block(number) != nil {
			return true
		}
		err := f.files.read(number, &w)
		if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			unknown = err
		}
		return err == nil
	}
	for number := first; number < end; {
		bad := 0
		for bad < maxFetch && number+uint64(bad) < end && !whole(number+uint64(bad)) {
			bad++
		}
		if unknown != nil {
			return unknown
		}
		mended := 0
		if bad > 0 {
			data, err := fetch(number, bad)
			if err == nil {
				mended, err = f.replace(number, data[:min(len(data), bad*blockBytes)], resets)
			}
			if err != nil && !errors.Is(err, ErrCorrupt) {
				return err
			}
			if failure == nil {
				failure = err
			}
		}
		number += uint64(max(mended, 1))
	}
	return failure
}

// replace checks and stores blocks, durably, unless the feed has been reset since they were asked for.
func (f *Feed) replace(number uint64, data []byte, resets uint64) (count int, err error) {
	if len(data) == 0 || len(data)%blockBytes != 0 {
		return 0, fmt.Errorf("%w: %d bytes came in place of blocks", ErrCorrupt, len(data))
	}
	var blocks []block
	for b := range slices.Chunk(append(vfs.Buffer(len(data))[:0], data...), blockBytes) {
		if err := block(b).check(); err != nil {
			return 0, err
		}
		blocks = append(blocks, b)
	}
	loop.Await(f.Process, f.replacing)
	defer f.replacing.Release()
	if f.resets.Load() != resets {
		return 0, ErrClosed
	}
	if err := f.files.write(number, blocks, false); err != nil {
		return 0, err
	}
	if err := f.files.sync(number + 1); err != nil {
		return 0, err
	}
	if err := f.files.readPlain(number, new(window)); errors.Is(err, ErrCorrupt) {
		return 0, fmt.Errorf("%w: %s", ErrUnreadable, err.Error()) // not wrapped, since the other replicas' blocks are sound
	}
	return len(blocks), nil
}
