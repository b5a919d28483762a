package feed

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"fernmoor.example/reweave/internal/store/direct"
)

// files is a directory of segments. Segment n holds the blocks from
// n*segmentBlocks on, and is named by n in 16 hexadecimal digits.
type files string

func (d files) path(segment uint64) string {
	return filepath.Join(string(d), fmt.Sprintf("%016x", segment))
}

// roomAfter returns how many blocks a segment holds from this one on.
func roomAfter(number uint64) int { return int(segmentBlocks - number%segmentBlocks) }

// write stores aligned blocks of one segment, and syncs the segment if they fill it.
func (d files) write(number uint64, blocks []block) error {
	if err := direct.MakeDir(string(d)); err != nil {
		return err
	}
	file, err := direct.OpenFile(d.path(number/segmentBlocks), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	buffers := make([][]byte, len(blocks))
	for i, b := range blocks {
		buffers[i] = b
	}
	n, err := unix.Pwritev(int(file.Fd()), buffers, int64(number%segmentBlocks)*blockBytes)
	switch {
	case err != nil:
		err = &fs.PathError{Op: "write", Path: file.Name(), Err: err}
	case n < len(blocks)*blockBytes:
		err = &fs.PathError{Op: "write", Path: file.Name(), Err: io.ErrShortWrite}
	case len(blocks) == roomAfter(number):
		direct.MustSync(file)
	}
	return errors.Join(err, file.Close())
}

// sync makes the first `blocks` blocks durable, once they are written.
func (d files) sync(blocks uint64) error {
	if blocks == 0 {
		return nil
	}
	dir := string(d)
	return errors.Join(direct.Sync(d.path((blocks-1)/segmentBlocks)), direct.Sync(dir), direct.Sync(filepath.Dir(dir)))
}

// read fills buf, of blockBytes, with a block and checks it.
func (d files) read(number uint64, buf []byte) (block, error) {
	file, err := os.Open(d.path(number / segmentBlocks))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err = file.ReadAt(buf, int64(number%segmentBlocks)*blockBytes); errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: cut short", ErrCorrupt)
	} else if errors.Is(err, unix.EIO) { // a bad sector, which a write may replace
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
	first = blocks - blocks%segmentBlocks
	if len(starts) > 0 {
		first = min(first, starts[0])
	}
	for at := first; at < blocks && err == nil; at += segmentBlocks {
		info, missing := os.Stat(d.path(at / segmentBlocks))
		if missing != nil || uint64(info.Size()) < min(blocks-at, segmentBlocks)*blockBytes {
			return first, false, nil //nolint:nilerr // a file that cannot be found is damage
		}
	}
	return first, true, err
}

// starts returns the first block of each segment that has a file, in order.
func (d files) starts() (starts []uint64, err error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if segment, bad := strconv.ParseUint(entry.Name(), 16, 56); bad == nil {
			starts = append(starts, segment*segmentBlocks)
		}
	}
	return starts, err
}

// remove deletes the segments whose first block is unwanted.
func (d files) remove(unwanted func(start uint64) bool) error {
	starts, err := d.starts()
	for _, start := range starts {
		if unwanted(start) {
			err = errors.Join(err, os.RemoveAll(d.path(start/segmentBlocks)))
		}
	}
	return err
}
