package feed

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"fernmoor.example/reweave/internal/store/vfs"
)

// files is a directory of segments. Segment n holds the blocks from n*segmentBlocks
// on. Its plain file is named by n in 16 hexadecimal digits, and has each block at
// its own place. It may have a file of packs too, or instead.
type files struct {
	fs            vfs.FS
	dir           string
	segmentBlocks uint64
	packing       Packing
	sizes         *sizes
	inherited     *vfs.Links
}

// sizes are those of the segments' files.
type sizes struct {
	mu      sync.Mutex
	byStart map[uint64]uint64
	total   uint64
}

func (s *sizes) set(start, size uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total += size - s.byStart[start]
	s.byStart[start] = size
	if size == 0 {
		delete(s.byStart, start)
	}
}

// get returns a segment's size, and that of all.
func (s *sizes) get(start uint64) (size, total uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byStart[start], s.total
}

func (s *sizes) reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byStart, s.total = map[uint64]uint64{}, 0
}

func (d files) path(segment uint64) string {
	return filepath.Join(d.dir, fmt.Sprintf("%016x", segment))
}

// eachFile fails with fs.ErrNotExist only if a block's segment has neither of its files.
func (d files) eachFile(number uint64, do func(path string) error) error {
	plain, packed := do(d.path(number/d.segmentBlocks)), do(d.packsPath(number/d.segmentBlocks))
	switch {
	case errors.Is(plain, fs.ErrNotExist):
		return packed
	case errors.Is(packed, fs.ErrNotExist):
		return plain
	}
	return errors.Join(plain, packed)
}

// measure notes a segment's size.
func (d files) measure(start uint64) error {
	all, err := d.info(start)
	d.sizes.set(start, uint64(all.Size))
	return err
}

// info describes a segment's files together.
func (d files) info(start uint64) (all vfs.Info, err error) {
	err = d.eachFile(start, func(path string) error {
		info, err := d.fs.Stat(path)
		all.Size += info.Size
		if info.Modified.After(all.Modified) {
			all.Modified = info.Modified
		}
		return err
	})
	return all, err
}

// roomAfter returns how many blocks a segment holds from this one on.
func (d files) roomAfter(number uint64) int { return int(d.segmentBlocks - number%d.segmentBlocks) }

// write stores aligned blocks of one segment, and syncs the segment if they fill it.
// With pack set, it packs the whole quarters among them.
func (d files) write(number uint64, blocks []block, pack bool) error {
	start, end := number-number%d.segmentBlocks, number+uint64(len(blocks))
	from, to := number+(d.packBlocks()-number%d.packBlocks())%d.packBlocks(), end-end%d.packBlocks()
	for pack && from < to && !d.worthPacking(blocks[from-number+d.packBlocks()-1]) {
		from += d.packBlocks()
	}
	if !pack || from >= to {
		from, to = end, end
	}
	err := d.writePlain(number, blocks[:from-number])
	if err == nil && from < to {
		err = d.writePacks(from, blocks[from-number:to-number])
	}
	if errors.Is(err, errNotPacked) {
		to, err = from, nil
	}
	if err == nil {
		err = d.writePlain(to, blocks[to-number:])
	}
	if err == nil && end == start+d.segmentBlocks {
		err = d.syncSegment(start)
		if err == nil && pack {
			err = d.dropPlain(start)
		}
	}
	_ = d.measure(start) // a size only guides Trim, which looks again
	return err
}

func (d files) writePlain(number uint64, blocks []block) error {
	if len(blocks) == 0 {
		return nil
	}
	if err := d.retirePacks(number, blocks); err != nil {
		return err
	}
	return d.writeBlocks(number, blocks)
}

func (d files) writeBlocks(number uint64, blocks []block) error {
	buffers := make([][]byte, len(blocks))
	for i, b := range blocks {
		buffers[i] = b
	}
	return d.writeAt(d.path(number/d.segmentBlocks), buffers, int64(number%d.segmentBlocks)*blockBytes)
}

func (d files) writeAt(path string, buffers [][]byte, offset int64) error {
	if err := vfs.MakeDir(d.fs, d.dir); err != nil {
		return err
	}
	file, err := d.fs.Open(path, vfs.Direct|os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteAllAt(buffers, offset), file.Close())
}

func (d files) syncSegment(number uint64) error {
	return d.eachFile(number, func(path string) error { return vfs.Sync(d.fs, path) })
}

// sync makes the first `blocks` blocks durable, once they are written.
func (d files) sync(blocks uint64) error {
	if blocks == 0 {
		return nil
	}
	return errors.Join(d.inherited.Sync(d.fs), d.syncSegment(blocks-1), vfs.Sync(d.fs, d.dir), vfs.Sync(d.fs, filepath.Dir(d.dir)))
}

// window is the consecutive blocks that were read last.
type window struct {
	first  uint64
	blocks []byte
	// unpacked is set in a consumer's window. While shared, the blocks are from there, and must not be written to.
	unpacked *Unpacked
	shared   bool
}

// block returns nil for one that it lacks.
func (w *window) block(number uint64) block {
	if number < w.first || number-w.first >= uint64(len(w.blocks)/blockBytes) {
		return nil
	}
	return w.blocks[(number-w.first)*blockBytes:][:blockBytes]
}

// endAt leaves out the blocks from a number on.
func (w *window) endAt(number uint64) {
	if w.block(number) != nil {
		w.blocks = w.blocks[:(number-w.first)*blockBytes]
	}
}

// reserve empties the window, and returns its memory.
func (w *window) reserve(size int) []byte {
	if w.shared {
		w.blocks, w.shared = nil, false
	}
	w.blocks = slices.Grow(w.blocks[:0], size)
	return w.blocks[:size]
}

// read brings a block into a window, checked. It tries the plain file first,
// since that is deleted only when the packs are there.
func (d files) read(number uint64, w *window) error {
	plain := d.readPlain(number, w)
	if !errors.Is(plain, fs.ErrNotExist) && !errors.Is(plain, ErrCorrupt) {
		return plain
	}
	packed := d.unpackOnce(number, w)
	if errors.Is(packed, fs.ErrNotExist) || errors.Is(packed, errNoPack) && vfs.Refused(plain) { // the packs need not have it
		return plain
	}
	return packed
}

func (d files) readPlain(number uint64, w *window) error {
	file, err := d.fs.Open(d.path(number/d.segmentBlocks), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	buf := w.reserve(blockBytes)
	_, err = file.ReadAt(buf, int64(number%d.segmentBlocks)*blockBytes)
	if err := cmp.Or(asDamage(err), block(buf).check()); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	w.first, w.blocks = number, buf
	return nil
}

// asDamage marks the errors of a read that mending may cure.
func asDamage(err error) error {
	switch {
	case errors.Is(err, io.EOF):
		return fmt.Errorf("%w: cut short", ErrCorrupt)
	case errors.As(err, new(syscall.Errno)): // such as a bad sector, which a write may replace; or else mending shows the disk to be unreadable
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// survey returns the first block on disk of a feed of so many, and whether the files from
// there on are all present and long enough. To bound its time, it looks into only the newest
// segments, and those that EndSegment has left in two files. The scrub reads the rest.
func (d files) survey(blocks uint64) (first uint64, complete bool, err error) {
	const newest = 16 // segments
	_, seldomPacked := d.packing.(Unpadded)
	starts, err := d.starts()
	first, complete = blocks-blocks%d.segmentBlocks, true
	if len(starts) > 0 {
		first = min(first, starts[0])
	}
	for at := first; at < blocks && err == nil; at += d.segmentBlocks {
		plain, noPlain := d.fs.Stat(d.path(at / d.segmentBlocks)) // a file that is missing is damage
		packs, noPacks := d.fs.Stat(d.packsPath(at / d.segmentBlocks))
		for _, err := range []error{noPlain, noPacks} {
			if vfs.Refused(err) {
				return 0, false, err
			}
		}
		d.sizes.set(at, uint64(plain.Size+packs.Size))
		needed := min(blocks-at, d.segmentBlocks)
		if packs.Size == 0 && uint64(plain.Size) < needed*blockBytes {
			complete = false
		}
		if blocks-at <= newest*d.segmentBlocks || seldomPacked && packs.Size > 0 {
			// Either file may lack whole quarters that the other has, so neither's length shows that both are there.
			for end := at; end < at+needed && complete; {
				end = min(end+max(d.packBlocks(), 1), at+needed)
				complete = d.has(end - 1)
			}
		}
	}
	return first, complete, err
}

// has reports whether a block can be found in a pack or the plain file, without checking it.
// Any error only puts the feed in doubt, since a bad sector must not keep a node from starting.
func (d files) has(number uint64) bool {
	if _, err := d.packedEnd(number); err == nil {
		return true
	}
	file, err := d.fs.Open(d.path(number/d.segmentBlocks), os.O_RDONLY)
	if err != nil {
		return false
	}
	defer file.Close()
	var header, hole [headerBytes]byte
	at := int64(number%d.segmentBlocks) * blockBytes
	_, unread := file.ReadAt(header[:], at)
	_, short := file.ReadAt(make([]byte, 1), at+blockBytes-1)
	return unread == nil && short == nil && header != hole
}

// starts returns the first block of each segment that has a file, in order.
func (d files) starts() (starts []uint64, err error) {
	names, err := d.fs.List(d.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if segment, bad := strconv.ParseUint(strings.TrimSuffix(name, packSuffix), 16, 56); bad == nil {
			starts = append(starts, segment*d.segmentBlocks)
		}
	}
	return slices.Compact(starts), err
}

// removeSegment is durable. A power cut could otherwise bring back an older segment without this one, which would look like damage.
func (d files) removeSegment(start uint64) error {
	d.sizes.set(start, 0)
	if err := d.eachFile(start, d.fs.RemoveAll); err != nil {
		return err
	}
	if err := vfs.Sync(d.fs, d.dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// remove deletes the segments whose first block is unwanted.
func (d files) remove(unwanted func(start uint64) bool) error {
	starts, err := d.starts()
	for _, start := range starts {
		if unwanted(start) {
			err = errors.Join(err, d.removeSegment(start))
		}
	}
	return err
}
