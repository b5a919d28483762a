package feed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"slices"

	"fernmoor.example/reweave/internal/base/scratch"
	"fernmoor.example/reweave/internal/store/vfs"
)

// A pack is the compressed records of a quarter of a segment. Packing is each replica's own
// affair: a pack gives back the very blocks that went in, and only those pass between nodes.
// A segment's packs lie in order in one file, each padded to a multiple of vfs.Align:
//
//	| crc (4) | version (2) | blocks (2) | first block (8) | first offset (8) | end offset (8) |
//	| body's size (4) | body's crc (4) | crc of the blocks' crcs (4) | filter's size (4) | body |
//
// The body is a filter, if the packing is Keyed, and then the packed records.
//
// Blocks that must be written before their quarter is complete, and mended ones, go to the
// segment's plain file. That is deleted once the packs are durable and hold all of it.
const (
	packVersion     = 2
	packHeaderBytes = 48
	packSuffix      = ".packed"
	packsInSegment  = 4
)

// Packing compresses records. Package pack describes the methods. Pack may go through the records only once.
type Packing interface {
	Pack(dst []byte, records iter.Seq[[]byte]) ([]byte, bool)
	Unpack(data []byte, count int, yield func(record []byte)) error
}

type packHeader struct {
	CRC                       uint32
	Version, Blocks           uint16
	Number, First, End        uint64
	Size, BodyCRC, BlocksCRCs uint32
	FilterSize                uint32
}

func (h packHeader) stride() int64 { return padded(packHeaderBytes + int64(h.Size)) }

func padded(size int64) int64 { return size + -size&(vfs.Align-1) }

func (d files) packBlocks() uint64 { return d.segmentBlocks / packsInSegment }

func (d files) packsPath(segment uint64) string { return d.path(segment) + packSuffix }

// appendPack appends to an aligned buffer, and reports false unless the pack fits its capacity.
func (d files) appendPack(dst []byte, number uint64, blocks []block) ([]byte, bool) {
	start, room := len(dst), cap(dst)
	keyed, _ := d.packing.(Keyed)
	filter := newFilter()
	defer filters.Put(filter)
	records := func(yield func([]byte) bool) {
		for _, b := range blocks {
			filter.warmed += b.warm()
			for _, record := range b.records().All() {
				if keyed != nil {
					filter.add(keyed.Key(record))
				}
				if !yield(record) {
					return
				}
			}
		}
	}
	dst = append(dst, make([]byte, packHeaderBytes)...)
	dst, ok := d.packing.Pack(dst, records)
	filterSize := 0
	if keyed != nil {
		bits := filter.finish()
		dst, filterSize = slices.Insert(dst, start+packHeaderBytes, bits...), len(bits)
	}
	if !ok || len(dst) > room-vfs.Align {
		return nil, false
	}
	body := dst[start+packHeaderBytes:]
	h := packHeader{
		Version: packVersion, Blocks: uint16(len(blocks)), Number: number, First: blocks[0].first(), End: blocks[len(blocks)-1].end(),
		Size: uint32(len(body)), BodyCRC: crc32.Checksum(body, castagnoli), FilterSize: uint32(filterSize),
	}
	for _, b := range blocks {
		h.BlocksCRCs = crc32.Update(h.BlocksCRCs, castagnoli, b[:4])
	}
	head := dst[start:][:packHeaderBytes]
	_, _ = binary.Encode(head, binary.LittleEndian, h) // its size is fixed
	binary.LittleEndian.PutUint32(head, crc32.Checksum(head[4:], castagnoli))
	return append(dst, make([]byte, -len(dst)&(vfs.Align-1))...), true
}

var buffers scratch.Pool[[]byte]

// borrow returns an aligned buffer, to be given back to buffers.
func borrow(size int) *[]byte {
	buf := buffers.Get()
	if cap(*buf) < size { // one that a small use had made would be replaced by the next
		*buf = vfs.Buffer(max(size, segmentBlocks/packsInSegment*blockBytes))
	}
	*buf = (*buf)[:size]
	return buf
}

var errNotPacked = errors.New("the blocks cannot be packed")

// writePacks stores whole quarters of one segment, after the earlier ones that
// can be found. Whatever it overwrites, no checkpoint counts on or no reader could reach.
func (d files) writePacks(number uint64, blocks []block) error {
	buf := borrow(len(blocks) * blockBytes)
	defer buffers.Put(buf)
	packs, ok := (*buf)[:0:len(*buf)], true
	for at := uint64(0); at < uint64(len(blocks)) && ok; at += d.packBlocks() {
		packs, ok = d.appendPack(packs, number+at, blocks[at:at+d.packBlocks()])
	}
	if !ok {
		return errNotPacked
	}
	path := d.packsPath(number / d.segmentBlocks)
	var at int64
	if err := d.withPacks(number, func(file vfs.File) (err error) {
		_, at, err = seekPack(file, number)
		return err
	}); err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, errNoPack) {
		return errNotPacked // a bad sector must not stop the feed
	}
	return d.writeAt(path, [][]byte{packs}, at)
}

func (d files) withPacks(number uint64, use func(vfs.File) error) error {
	file, err := d.fs.Open(d.packsPath(number/d.segmentBlocks), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := use(file); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return nil
}

var errNoPack = fmt.Errorf("%w: a pack is missing or damaged", ErrCorrupt)

func readPackHeader(file io.ReaderAt, at int64) (h packHeader, err error) {
	head := make([]byte, packHeaderBytes)
	if _, err := file.ReadAt(head, at); errors.Is(err, io.EOF) {
		return h, errNoPack
	} else if err != nil {
		return h, asDamage(err)
	}
	_, _ = binary.Decode(head, binary.LittleEndian, &h) // its size is fixed
	switch {
	case h.CRC != crc32.Checksum(head[4:], castagnoli):
		return h, errNoPack
	case h.Version != packVersion:
		return h, fmt.Errorf("%w: a feed's pack has format version %d, and this release reads %d", errors.ErrUnsupported, h.Version, packVersion)
	case uint64(h.Blocks) > segmentBlocks || h.Size > uint32(h.Blocks)*blockBytes || h.FilterSize > h.Size:
		return h, errNoPack
	}
	return h, nil
}

// seekPack returns the pack that has a block, and its place. With errNoPack, that is where it would go.
func seekPack(file io.ReaderAt, number uint64) (h packHeader, at int64, err error) {
	for ; ; at += h.stride() {
		h, err = readPackHeader(file, at)
		if err == nil && h.Number > number {
			err = errNoPack
		}
		if err != nil || number < h.Number+uint64(h.Blocks) {
			return h, at, err
		}
	}
}

// readPack gives the pack that has a block to use, once it has passed its checksums.
func (d files) readPack(number uint64, use func(h packHeader, body []byte) error) error {
	return d.withPacks(number, func(file vfs.File) error {
		h, at, err := seekPack(file, number)
		if err != nil {
			return err
		}
		body := borrow(int(h.Size))
		defer buffers.Put(body)
		if _, err := file.ReadAt(*body, at+packHeaderBytes); err != nil {
			return asDamage(err)
		}
		if crc32.Checksum(*body, castagnoli) != h.BodyCRC {
			return errNoPack
		}
		return use(h, (*body)[h.FilterSize:])
	})
}

// unpack fills a window with the blocks of the pack that has one of them.
func (d files) unpack(number uint64, w *window) error {
	return d.readPack(number, func(h packHeader, body []byte) error {
		if d.packing == nil {
			return fmt.Errorf("%w: this feed is never packed", errors.ErrUnsupported)
		}
		size := int(h.Blocks) * blockBytes
		memory, sum, count := w.reserve(size), uint32(0), 0
		b := openBlock(memory[:0:blockBytes], h.First)
		seal := func() {
			b.setCount(count)
			sum = crc32.Update(sum, castagnoli, b.seal()[:4])
		}
		err := d.packing.Unpack(body, int(min(h.End-h.First, uint64(size))), func(record []byte) {
			if len(b)+2+len(record) > blockBytes {
				if len(memory) == blockBytes || len(record) > MaxRecord {
					return // and the sum is wrong
				}
				seal()
				memory, count = memory[blockBytes:], 0
				b = openBlock(memory[:0:blockBytes], b.end())
			}
			b, count = b.add(record), count+1
		})
		for seal(); len(memory) > blockBytes; seal() { // what EndSegment added
			memory, count = memory[blockBytes:], 0
			b = openBlock(memory[:0:blockBytes], b.end())
		}
		if err != nil || sum != h.BlocksCRCs {
			return errNoPack
		}
		w.first, w.blocks = h.Number, w.blocks[:size]
		return nil
	})
}

// packedEnd returns the offset after the pack that has a block, without unpacking it.
func (d files) packedEnd(number uint64) (end uint64, err error) {
	err = d.withPacks(number, func(file vfs.File) error {
		h, at, err := seekPack(file, number)
		if err == nil { // or it may have been cut short
			_, err = file.ReadAt(make([]byte, 1), at+packHeaderBytes+int64(h.Size)-1)
		}
		end = h.End
		return err
	})
	return end, err
}

// dropPlain deletes the plain file of a full segment, whose files are synced, if the packs hold all of it.
func (d files) dropPlain(start uint64) error {
	path := d.path(start / d.segmentBlocks)
	_, err := d.fs.Stat(path)
	for number := start; number < start+d.segmentBlocks && err == nil; number += d.packBlocks() {
		err = d.readPack(number, func(packHeader, []byte) error { return nil })
	}
	if err != nil {
		return nil //nolint:nilerr // there is none, or it is needed
	}
	if err := vfs.Sync(d.fs, d.dir); err != nil {
		return err
	}
	return d.fs.RemoveAll(path)
}
