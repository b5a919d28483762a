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
	if number%segmentBlocks == 0 {
		if err := direct.MakeDir(string(d)); err != nil {
			return err
		}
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
	} else if err == nil {
		err = block(buf).check()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return buf, nil
}

// oldest returns the first block of the unbroken run of whole segments that
// ends with the first `blocks` blocks.
func (d files) oldest(blocks uint64) (uint64, error) {
	first := blocks
	for first > 0 {
		segment := (first - 1) / segmentBlocks
		info, err := os.Stat(d.path(segment))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		if err != nil || uint64(info.Size()) < (first-segment*segmentBlocks)*blockBytes {
			break
		}
		first = segment * segmentBlocks
	}
	if first%segmentBlocks != 0 {
		return 0, fmt.Errorf("%w: %s is missing or short", ErrCorrupt, d.path(first/segmentBlocks))
	}
	return first, nil
}

// removeBefore deletes the segments that lie before a block.
func (d files) removeBefore(number uint64) error {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if segment, bad := strconv.ParseUint(entry.Name(), 16, 64); bad == nil && segment < number/segmentBlocks {
			err = errors.Join(err, os.RemoveAll(d.path(segment)))
		}
	}
	return err
}
