package archive

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"syscall"

	"fernmoor.example/reweave/internal/store/vfs"
)

// scanBlocks are read at once, and past the page cache, by a cursor that goes through a whole file.
const scanBlocks = 64

// cursor moves forward through a run. It marks the run as damaged if that is missing or fails its checks.
type cursor struct {
	at  *Record // nil before a seek, at the end, and after an error; valid until it moves
	err error

	archive  *Archive
	run      *run
	position int
	file     vfs.File
	buf      []byte
	// buf has so many blocks, from the first on.
	first, blocks int
}

func (a *Archive) newCursor(r *run, blocks int) *cursor {
	return &cursor{archive: a, run: r, buf: vfs.Buffer(blocks * blockBytes)}
}

func (c *cursor) close() {
	if c.file != nil {
		_ = c.file.Close() // it was only read
	}
}

func (c *cursor) next() { c.moveTo(c.position + 1) }

// seek moves to the first record with at least a key. It reads one block, unless the key's records begin the next.
func (c *cursor) seek(key uint32) {
	from, to := 0, int(c.run.Count)
	if c.run.File != 0 {
		block, _ := slices.BinarySearch(c.run.index, key)
		from, to = max(block-1, 0)*blockRecords, min(block*blockRecords, to)
	}
	from = max(from, c.position)
	c.moveTo(from + sort.Search(max(to-from, 0), func(i int) bool {
		c.moveTo(from + i)
		return c.at == nil || c.at.key() >= key
	}))
}

func (c *cursor) moveTo(position int) {
	c.position, c.at = position, nil
	switch block := position / blockRecords; {
	case c.err != nil || uint64(position) >= c.run.Count:
	case c.run.File == 0:
		c.at = &c.run.unsaved[position]
	case block >= c.first && block < c.first+c.blocks || c.fill(block):
		c.at = (*Record)(c.buf[(block-c.first)*blockBytes+position%blockRecords*RecordBytes:])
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

// merged gives each record of some runs that comes after one, once.
func (a *Archive) merged(runs []*run, after Record) source {
	return func(put func(*Record) error) error {
		cursors := make([]*cursor, len(runs))
		for i, r := range runs {
			cursors[i] = a.newCursor(r, scanBlocks)
			defer cursors[i].close()
			cursors[i].seek(after.key())
		}
		for last := after; ; {
			var least *cursor
			for _, c := range cursors {
				if c.err != nil {
					return c.err
				}
				if c.at != nil && (least == nil || c.at.compare(least.at) < 0) {
					least = c
				}
			}
			if least == nil {
				return nil
			}
			if least.at.compare(&last) > 0 {
				last = *least.at
				if err := put(least.at); err != nil {
					return err
				}
			}
			least.next()
		}
	}
}
