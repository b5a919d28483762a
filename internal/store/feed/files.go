package feed

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"fernmoor.example/reweave/internal/store/vfs"
)

// files is a directory of segments. Segment n holds the blocks from
// n*segmentBlocks on, and is named by n in 16 hexadecimal digits.
type files struct {
	fs            vfs.FS
	dir           string
	segmentBlocks uint64
}

func (d files) path(segment uint64) string {
	return filepath.Join(d.dir, fmt.Sprintf("%016x", segment))
}

// roomAfter returns how many blocks a segment holds from this one on.
func (d files) roomAfter(number uint64) int { return int(d.segmentBlocks - number%d.segmentBlocks) }

// write stores aligned blocks of one segment, and syncs the segment if they fill it.
func (d files) write(number uint64, blocks []block) error {
	if err := vfs.MakeDir(d.fs, d.dir); err != nil {
		return err
	}
	file, err := d.fs.Open(d.path(number/d.segmentBlocks), vfs.Direct|os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	buffers := make([][]byte, len(blocks))
	for i, b := range blocks {
		buffers[i] = b
	}
	err = file.WriteAllAt(buffers, int64(number%d.segmentBlocks)*blockBytes)
	if err == nil && len(blocks) == d.roomAfter(number) {
		vfs.MustSync(file)
	}
	return errors.Join(err, file.Close())
}

// sync makes the first `blocks` blocks durable, once they are written.
func (d files) sync(blocks uint64) error {
	if blocks == 0 {
		return nil
	}
	dir := d.dir
	return errors.Join(vfs.Sync(d.fs, d.path((blocks-1)/d.segmentBlocks)), vfs.Sync(d.fs, dir), vfs.Sync(d.fs, filepath.Dir(dir)))
}

// read fills buf, of blockBytes, with a block and checks it.
func (d files) read(number uint64, buf []byte) (block, error) {
	file, err := d.fs.Open(d.path(number/d.segmentBlocks), os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err = file.ReadAt(buf, int64(number%d.segmentBlocks)*blockBytes); errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: cut short", ErrCorrupt)
	} else if errors.Is(err, syscall.EIO) { // a bad sector, which a write may replace
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err == nil {
		err = block(buf).check()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return buf, nil
}

// survey returns the first block on disk of a feed of so many, and whether the
// files from there on are all present and long enough.
func (d files) survey(blocks uint64) (first uint64, complete bool, err error) {
	starts, err := d.starts()
	first = blocks - blocks%d.segmentBlocks
	if len(starts) > 0 {
		first = min(first, starts[0])
	}
	for at := first; at < blocks && err == nil; at += d.segmentBlocks {
		info, missing := d.fs.Stat(d.path(at / d.segmentBlocks))
		if missing != nil || uint64(info.Size) < min(blocks-at, d.segmentBlocks)*blockBytes {
			return first, false, nil //nolint:nilerr // a file that cannot be found is damage
		}
	}
	return first, true, err
}

// starts returns the first block of each segment that has a file, in order.
func (d files) starts() (starts []uint64, err error) {
	names, err := d.fs.List(d.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if segment, bad := strconv.ParseUint(name, 16, 56); bad == nil {
			starts = append(starts, segment*d.segmentBlocks)
		}
	}
	return starts, err
}

// remove deletes the segments whose first block is unwanted.
func (d files) remove(unwanted func(start uint64) bool) error {
	starts, err := d.starts()
	for _, start := range starts {
		if unwanted(start) {
			err = errors.Join(err, d.fs.RemoveAll(d.path(start/d.segmentBlocks)))
		}
	}
	return err
}
