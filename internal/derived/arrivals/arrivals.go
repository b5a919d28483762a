// Package arrivals remembers the frames that a node's replicas have lately delivered.
package arrivals

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/shard/codec"
)

var le = binary.LittleEndian

// Table says whose frame a damaged copy is of, if a node's replicas have lately
// delivered it. Most copies with a damaged address have a sibling that came whole, and
// lie in another shard than that. It is a hint, on which no state depends. It is safe
// for concurrent use, and the nil one knows nothing.
type Table struct {
	// A cell holds an address below the hash of a few bytes of its frame.
	cells []uint64
	// entered counts frames only until they are enough for Styles.
	styles, entered atomic.Uint32
}

const (
	// cells keep most frames for 4 s at 90,000 a second.
	cells       = 1 << 20
	bandBytes   = 5 // bytes
	nwkAddrBits = 32 - frame.PrefixBits
)

// New returns an empty table, which takes 8 MB.
func New() *Table { return Within(8 * cells) }

// Within returns one of at most so many bytes.
func Within(bytes int) *Table {
	return &Table{cells: hugepage.Make[uint64](min(cells, 1<<bits.Len(uint(bytes/16))))}
}

func (a *Table) cell(hash uint64) *uint64 { return &a.cells[hash>>42&uint64(len(a.cells)-1)] }

// AppendHashes appends those of two places that are far from the address, the frame's end and each other.
func AppendHashes(hashes []uint64, data []byte) []uint64 {
	if len(data) < 15 {
		return hashes
	}
	for _, at := range [...]int{len(data) / 2, len(data) - 11} {
		band := le.Uint64(data[at:]) & (1<<(8*bandBytes) - 1)
		hashes = append(hashes, uint64(codec.Spread(band<<8|uint64(len(data)), int64(1)<<62)))
	}
	return hashes
}

// Warm reads the cells of some hashes, so that their misses overlap.
func (a *Table) Warm(hashes []uint64) (sum byte) {
	if a == nil {
		return 0
	}
	for _, hash := range hashes {
		sum += byte(atomic.LoadUint64(a.cell(hash)))
	}
	return sum
}

// Batch gathers frames that have been delivered. An atomic store waits for all that its
// core has written, so those of many frames are made together. The zero Batch is empty.
type Batch struct {
	hashes []uint64
	addrs  []frame.NwkAddr // by hash
	styles Styles
	frames uint32
}

// Add notes a frame, with the layout in which it was sent.
func (b *Batch) Add(layout *frame.Layout, data []byte) {
	b.hashes, b.styles, b.frames = AppendHashes(b.hashes, data), b.styles|styleOf(layout), b.frames+1
	for addr := layout.NwkAddr(data); len(b.addrs) < len(b.hashes); {
		b.addrs = append(b.addrs, addr)
	}
}

// Take enters a batch's frames, and empties it.
func (a *Table) Take(b *Batch) {
	if a != nil {
		a.noteStyles(b)
		a.Warm(b.hashes) // atomic loads are never dropped
		for i, hash := range b.hashes {
			atomic.StoreUint64(a.cell(hash), hash<<nwkAddrBits|uint64(b.addrs[i]))
		}
	}
	*b = Batch{hashes: b.hashes[:0], addrs: b.addrs[:0]}
}

// Has reports whether Sender may know a copy with some hashes.
func (a *Table) Has(hashes []uint64) bool {
	return a != nil && slices.ContainsFunc(hashes, func(hash uint64) bool {
		return hash != 0 && (atomic.LoadUint64(a.cell(hash))^hash<<nwkAddrBits)>>nwkAddrBits == 0
	})
}

// Sender returns the address of the frame that a copy is of, if the copy shows another.
func (a *Table) Sender(layout *frame.Layout, data []byte) (frame.NwkAddr, bool) {
	if a == nil {
		return 0, false
	}
	for _, hash := range AppendHashes(make([]uint64, 0, 2), data) {
		if addr := atomic.LoadUint64(a.cell(hash)) ^ hash<<nwkAddrBits; addr>>nwkAddrBits == 0 {
			return frame.NwkAddr(addr), frame.NwkAddr(addr) != layout.NwkAddr(data)
		}
	}
	return 0, false
}
