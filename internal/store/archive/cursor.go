package archive

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"fernmoor.example/reweave/internal/store/vfs"
)

// scanBlocks are read at once, and past the page cache, by a cursor that goes through a whole file.
const scanBlocks = 64

// cursor moves forward through a run. It marks the run as damaged if that is missing or fails its checks.
type cursor struct {
	at  Record // nil before a seek, at the end, and after an error; valid until it moves
	err error

	archive *Archive
	run     *run
	// ahead has the records after at, up to the block numbered unread.
	ahead, parsed []Record
	unread        int
	file          vfs.File
	buf           []byte
	// buf has so many blocks, from the first on.
	first, blocks int
}

func (a *Archive) newCursor(r *run, blocks int) *cursor {
	return &cursor{archive: a, run: r, ahead: r.unsaved, buf: vfs.Buffer(blocks * blockBytes)}
}

func (c *cursor) close() {
	if c.file != nil {
		_ = c.file.Close() // it was only read
	}
}

func (c *cursor) next() {
	if len(c.ahead) == 0 && c.unread < len(c.run.index) {
		c.enter(c.unread)
	}
	if c.at = nil; len(c.ahead) > 0 {
		c.at, c.ahead = c.ahead[0], c.ahead[1:]
	}
}

// seek moves to the first record with at least a key. It reads one block, unless the key's records begin the next.
func (c *cursor) seek(key uint32) {
	if c.at != nil && c.at.Key() >= key {
		return
	}
	if block, _ := slices.BinarySearch(c.run.index, key); max(block-1, 0) >= c.unread && len(c.run.index) > 0 {
		c.enter(max(block-1, 0))
	}
	before, _ := slices.BinarySearchFunc(c.ahead, key, func(r Record, key uint32) int { return cmp.Compare(r.Key(), key) })
	c.ahead = c.ahead[before:]
	c.next()
}

func (c *cursor) enter(block int) {
	c.ahead, c.unread = nil, block+1
	if c.err == nil && (block >= c.first && block < c.first+c.blocks || c.fill(block)) {
		c.parsed = slices.AppendSeq(c.parsed[:0], c.archive.format.Records(c.buf[(block-c.first)*blockBytes:][:sumAt]))
		c.ahead = c.parsed
	}
}

func (c *cursor) fill(first int) bool {
	c.first, c.blocks = first, min(len(c.buf)/blockBytes, len(c.run.index)-first)
	if c.err = c.read(); c.err != nil && (!vfs.Refused(c.err) || errors.Is(c.err, syscall.EIO)) { // a new file mends a bad sector
		c.err = fmt.Errorf("%w: %s: %w", ErrCorrupt, c.archive.path(c.run.File), c.err)
		c.run.damaged.Store(true)
	}
	return c.err == nil
}

func (c *cursor) read() (err error) {
	if c.file == nil {
		flag := os.O_RDONLY
		if len(c.buf) > blockBytes {
			flag |= vfs.Direct
		}
		c.file, err = c.archive.fs.Open(c.archive.path(c.run.File), flag)
		if err != nil {
			return err
		}
	}
	data := c.buf[:c.blocks*blockBytes]
	if n, err := c.file.ReadAt(data, int64(c.first)*blockBytes); n < len(data) {
		return err
	}
	for i := range c.blocks {
		block, number := data[i*blockBytes:], c.first+i
		if le.Uint32(block[sumAt:]) != sumOf(block, c.run.File, number) || le.Uint32(block) != c.run.index[number] {
			return fmt.Errorf("block %d fails its checksum", number)
		}
	}
	return nil
}

// merged gives each record of some runs that comes after one, once. It leaves out the
// values that a Map has replaced, and its deletions too if the runs begin with the first batch.
func (a *Archive) merged(runs []*run, after Record) source {
	return func(put func(Record) error) error {
		cursors := make([]*cursor, len(runs))
		for i, r := range runs {
			cursors[i] = a.newCursor(r, scanBlocks)
			defer cursors[i].close()
			cursors[i].seek(after.Key())
		}
		whole := len(runs) > 0 && spanOf(runs).From == 0
		for last := slices.Clone(after); ; {
			var least *cursor
			for _, c := range cursors {
				if c.err != nil {
					return c.err
				}
				if c.at != nil && (least == nil || c.at.Compare(least.at) < 0) {
					least = c
				}
			}
			if least == nil {
				return nil
			}
			if least.at.Compare(last) > 0 && !a.format.hides(last, least.at) {
				if last = append(last[:0], least.at...); whole && a.format.deletes(last) {
					continue
				}
				if err := put(least.at); err != nil {
					return err
				}
			}
			least.next()
		}
	}
}
