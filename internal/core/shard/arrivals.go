package shard

import (
	"sync/atomic"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/hugepage"
)

// Arrivals says whose frame a damaged copy is of, if a node's replicas have lately
// delivered it. Most copies with a damaged address have a sibling that came whole, and
// lie in another shard than that. It is a hint, on which no state depends. It is safe
// for concurrent use, and the nil one knows nothing.
type Arrivals struct {
	// A cell holds an address below the hash of a few bytes of its frame.
	cells []uint64
}

const (
	// arrivalCells keep most frames for 4 s at 90,000 a second.
	arrivalCells = 1 << 20
	arrivalBand  = 5 // bytes
	nwkAddrBits  = 32 - frame.PrefixBits
)

// NewArrivals returns an empty table, which takes 8 MB.
func NewArrivals() *Arrivals { return &Arrivals{hugepage.Make[uint64](arrivalCells)} }

// appendArrivalHashes appends those of two places that are far from the address, the frame's end and each other.
func appendArrivalHashes(hashes []uint64, data []byte) []uint64 {
	if len(data) < 15 {
		return hashes
	}
	for _, at := range [...]int{len(data) / 2, len(data) - 11} {
		band := le.Uint64(data[at:]) & (1<<(8*arrivalBand) - 1)
		hashes = append(hashes, uint64(Spread(band<<8|uint64(len(data)), int64(1)<<62)))
	}
	return hashes
}

// warm reads the cells of some hashes, as table.warm does. An atomic store would wait for each.
func (a *Arrivals) warm(hashes []uint64) (sum byte) {
	if a == nil {
		return 0
	}
	for _, hash := range hashes {
		sum += byte(atomic.LoadUint64(&a.cells[hash>>42]))
	}
	return sum
}

func (a *Arrivals) add(layout *frame.Layout, data []byte) {
	if a == nil || layout.Profile() == frame.Plain {
		return
	}
	for _, hash := range appendArrivalHashes(make([]uint64, 0, 2), data) {
		atomic.StoreUint64(&a.cells[hash>>42], hash<<nwkAddrBits|uint64(layout.NwkAddr(data)))
	}
}

// Sender returns the address of the frame that a copy is of, if the copy shows another.
func (a *Arrivals) Sender(layout *frame.Layout, data []byte) (frame.NwkAddr, bool) {
	if a == nil || layout.Profile() == frame.Plain {
		return 0, false
	}
	for _, hash := range appendArrivalHashes(make([]uint64, 0, 2), data) {
		if addr := atomic.LoadUint64(&a.cells[hash>>42]) ^ hash<<nwkAddrBits; addr>>nwkAddrBits == 0 {
			return frame.NwkAddr(addr), frame.NwkAddr(addr) != layout.NwkAddr(data)
		}
	}
	return 0, false
}

// SetArrivals says where delivered frames are noted.
func (s *State) SetArrivals(a *Arrivals) { s.arrivals = a }
