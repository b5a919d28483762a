package feed

import (
	"bytes"

	"fernmoor.example/reweave/internal/store/vfs"
)

// A restart finds blocks past its checkpoint, in the plain file or the packs. Usually the log
// gives the same ones again, but not after an accepted loss. A new block is written to only one
// of the two files, so the other must not be left to contradict it.

// overwritePlain comes before new blocks are packed, since the plain file is read first.
func (d files) overwritePlain(number uint64, blocks []block, pack bool) error {
	info, err := d.fs.Stat(d.path(number / d.segmentBlocks))
	if pack && vfs.Refused(err) {
		return err
	}
	if !pack || err != nil || uint64(info.Size) <= number%d.segmentBlocks*blockBytes {
		return nil //nolint:nilerr // a file that is missing is not read
	}
	return d.writePlain(number, blocks)
}

// retirePacks comes before blocks are written plain. It ends the segment's packs at the first that has others in their places.
func (d files) retirePacks(number uint64, blocks []block) error {
	var w window
	for at, end := number, number+uint64(len(blocks)); at < end; at++ {
		if w.block(at) == nil && d.unpack(at, &w) != nil {
			at += d.packBlocks() - 1 - at%d.packBlocks()
		} else if !bytes.Equal(w.block(at), blocks[at-number]) {
			return d.retire(&w, number)
		}
	}
	return nil
}

// retire first moves a pack's blocks before a number to the plain file, where a checkpoint can count on them.
func (d files) retire(pack *window, before uint64) error {
	for number := pack.first; number < before; number++ {
		if err := d.writeBlocks(number, []block{append(vfs.Buffer(blockBytes)[:0], pack.block(number)...)}); err != nil {
			return err
		}
	}
	if pack.first < before {
		if err := d.sync(before); err != nil {
			return err
		}
	}
	var at int64
	if err := d.withPacks(pack.first, func(file vfs.File) (err error) {
		_, at, err = seekPack(file, pack.first)
		return err
	}); err != nil {
		return err
	}
	return d.writeAt(d.packsPath(pack.first/d.segmentBlocks), [][]byte{vfs.Buffer(vfs.Align)}, at)
}
