package feed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"fernmoor.example/reweave/internal/store/vfs"
)

// A feed is a sequence of blocks of one size, so a block's place on disk
// follows from its number, and an offset is found by bisection with no index.
//
//	+---------+-------------+-----------+------------------+---------+---------+
//	| crc (4) | version (2) | count (2) | first offset (8) | records | padding |
//	+---------+-------------+-----------+------------------+---------+---------+
//	record: | length (2) | bytes |
//
// Integers are little-endian. The CRC-32C covers the rest of the block, and is
// set when the block is sealed. A block is sealed only when the next record
// does not fit, or by EndSegment, so every replica of a feed has the same blocks.
const (
	formatVersion = 1
	blockBytes    = 32 << 10
	headerBytes   = 16
	segmentBlocks = 128

	// MaxRecord is the size of the largest record.
	MaxRecord = blockBytes - headerBytes - 2
)

// ErrCorrupt reports stored data that fails its checks.
var ErrCorrupt = errors.New("feed is corrupt")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// block is shorter than blockBytes while it is open.
type block []byte

// openBlock starts a block in buf, which it allocates if nil.
func openBlock(buf []byte, first uint64) block {
	if buf == nil {
		buf = vfs.Buffer(blockBytes)
	}
	buf = binary.LittleEndian.AppendUint64(buf[:0], formatVersion<<32)
	return binary.LittleEndian.AppendUint64(buf, first)
}

func (b block) count() int    { return int(binary.LittleEndian.Uint16(b[6:])) }
func (b block) first() uint64 { return binary.LittleEndian.Uint64(b[8:]) }
func (b block) end() uint64   { return b.first() + uint64(b.count()) }

func (b block) setCount(n int) { binary.LittleEndian.PutUint16(b[6:], uint16(n)) }

func (b block) fits(record []byte) bool { return len(b)+2+len(record) <= blockBytes }

// add leaves the count to the caller.
func (b block) add(record []byte) block {
	b = binary.LittleEndian.AppendUint16(b, uint16(len(record)))
	return append(b, record...)
}

func (b block) seal() block {
	clear(b[len(b):blockBytes])
	b = b[:blockBytes]
	binary.LittleEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

func (b block) check() error {
	if binary.LittleEndian.Uint32(b) != crc32.Checksum(b[4:], castagnoli) {
		return fmt.Errorf("%w: bad checksum", ErrCorrupt)
	}
	if v := binary.LittleEndian.Uint16(b[4:]); v != formatVersion {
		return fmt.Errorf("%w: a feed block has format version %d, and this release reads %d", errors.ErrUnsupported, v, formatVersion)
	}
	return nil
}

// warm brings a block into the cache. A record's place follows from the one before, so their misses would not overlap.
func (b block) warm() (sum byte) {
	for at := 0; at < len(b); at += 64 {
		sum += b[at]
	}
	return sum
}

// records returns all of the block's.
func (b block) records() Run { return Run{First: b.first(), End: b.end(), data: b[headerBytes:]} }

// from leaves out the records before an offset, which is at most End.
func (r Run) from(offset uint64) Run {
	for ; r.First < offset; r.First++ {
		r.data = r.data[2+binary.LittleEndian.Uint16(r.data):]
	}
	return r
}

// Run is the consecutive records from offset First up to End.
type Run struct {
	First, End uint64
	data       []byte
}

// All yields each record with its offset.
func (r Run) All() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for offset := r.First; offset < r.End; offset++ {
			n := 2 + int(binary.LittleEndian.Uint16(r.data))
			if !yield(offset, r.data[2:n:n]) {
				return
			}
			r.data = r.data[n:]
		}
	}
}
