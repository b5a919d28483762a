package search

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/hugepage"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/codec"
)

const (
	bandBytes = 4
	// A cell has room for a place in a ring of up to 1<<ringBits.
	ringBits = 20
	// A band's cell lasts for over half of the ring's turn, or for some 300,000 copies.
	cellsEach, mostCells = 8, 1 << 22
)

// A sweep drops some kind of copy once it is old enough.
type sweep struct {
	// The age is `crowded` instead while the index is crowded, or for the last sweep full.
	age, crowded time.Duration
	drops        func(*Copy) bool
}

// sweeps are in the order in which they make room, from the least loss.
var sweeps = [...]sweep{
	// The longest wait lets a retransmission meet the copies of the first try, which may be lone strays here.
	{30 * time.Second, timing.Hold, unsearched},
	{30 * time.Second, 10 * time.Second, always},
	// The rest are kept for the uplinks' lag, or until nearly all siblings have come.
	{timing.UplinkLag + 500*time.Millisecond, patience, func(c *Copy) bool { return c.group.known() != nil || c.foreign() && !c.group.worthSearching() }},
	// Nobody tells a gatherer when a stray is explained, and most are.
	{30 * time.Second, 1500 * time.Millisecond, unsearched},
	{30 * time.Second, 0, always},
}

func always(*Copy) bool { return true }

func unsearched(c *Copy) bool { return !c.group.worthSearching() }

// A serial names a copy in the index, without keeping it in memory.
type serial uint32

// index finds the recent copies that share a band, four aligned bytes, with a
// frame. Two damaged copies of one transmission nearly always do; unrelated frames
// almost never. A cell keeps only the last copy that hashed to it, so a look-up
// costs one probe a band whatever stations send.
//
// Only the index keeps copies alive, and their groups through them, so its
// limit bounds the pool's memory.
type index struct {
	ring []*Copy
	// Copies before `old` are forgotten. Each sweep has seen those before its mark.
	old, next       serial
	marks, warmedAt [len(sweeps)]serial
	count           int
	crowd, limit    int
	// A cell holds some bits of a band's hash above its copy's place in the ring.
	cells   []uint32
	warmed  uint32 // keeps reads that only fill the cache
	warmer  warmer
	found   []*Copy
	dropped func(...*Copy) // a search, with the copy that stood for it
}

// newIndex returns one with places for about twice so many copies, since most leave early.
func newIndex(copies int, dropped func(...*Copy)) index {
	size := 1 << min(bits.Len(uint(copies))+1, ringBits)
	return index{ring: make([]*Copy, size), cells: hugepage.Make[uint32](min(cellsEach*size, mostCells)), dropped: dropped}
}

func (x *index) bytes() int { return 8*len(x.ring) + 4*len(x.cells) }

func (x *index) size() serial { return serial(len(x.ring)) }

func (x *index) place(t serial) serial { return t & (x.size() - 1) }

// at returns a copy, or nil if it is forgotten.
func (x *index) at(t serial) *Copy {
	if t-x.old >= x.next-x.old {
		return nil
	}
	return x.ring[x.place(t)]
}

func (x *index) remove(c *Copy) {
	c.group.drop(c)
	x.ring[x.place(c.serial)] = nil
	x.count--
}

// forget drops copies that are of no more use, and leaves room for one.
func (x *index) forget(now time.Duration) {
	for i, s := range sweeps {
		mark := &x.marks[i]
		if x.next-*mark > x.next-x.old {
			*mark = x.old
		}
		for ; *mark != x.next; *mark++ {
			if *mark%warmBatch == 0 && x.warmedAt[i] != *mark {
				x.warmedAt[i] = *mark
				x.warm(*mark)
			}
			c := x.ring[x.place(*mark)]
			if c == nil {
				continue
			}
			full := x.count >= x.crowd
			if i == len(sweeps)-1 {
				full = x.count >= x.limit || x.next-*mark == x.size()
			}
			if age := now - c.arrived; age < s.crowded || age < s.age && !full {
				break
			}
			if s.drops(c) {
				if c.queued != 0 && c.group.news && c.group.worthSearching() {
					x.dropped(c.group.copies...)
				}
				x.remove(c)
			}
		}
	}
	x.old = x.marks[len(sweeps)-1]
}

func (x *index) warm(from serial) {
	for n := range serial(warmBatch) {
		x.warmer.add(x.at(from + n))
	}
	x.warmer.read(false)
}

// add stores c, and returns the copies that it may be a sibling of. They are
// valid until the next call.
func (x *index) add(c *Copy) []*Copy {
	if x.count >= x.limit || x.next-x.old == x.size() {
		x.forget(c.arrived)
	}
	clear(x.found)
	c.serial, x.found = x.next, x.found[:0]
	x.next, x.count = x.next+1, x.count+1
	x.point(c, func(last *Copy) { x.found = append(x.found, last) })
	x.ring[x.place(c.serial)] = c
	return x.found
}

// point makes c the copy that each of its bands leads to, and visits those that
// they led to before.
func (x *index) point(c *Copy, visit func(last *Copy)) {
	const tags = 1 << (32 - ringBits)
	// The cells are all read before any is used, so that their misses overlap.
	var space [frame.MaxSize/bandBytes + 1]int64
	hashes := space[:0]
	for next, data := 0, c.Report.Frame(); next < len(data) && len(data) >= bandBytes; next += bandBytes {
		at := min(next, len(data)-bandBytes) // the last chunk of a short frame may have no aligned band
		hash := codec.Spread(uint64(binary.LittleEndian.Uint32(data[at:]))<<32|uint64(at), int64(len(x.cells))*tags)
		hashes, x.warmed = append(hashes, hash), x.warmed+x.cells[hash/tags]
	}
	for _, hash := range hashes {
		cell, tag := &x.cells[hash/tags], uint32(hash%tags)
		last := *cell
		*cell = tag<<ringBits | uint32(x.place(c.serial))
		if last>>ringBits == tag && x.ring[x.place(serial(last))] != nil {
			visit(x.ring[x.place(serial(last))])
		}
	}
}

// fold forgets c if an earlier copy of its group has the same bytes.
func (x *index) fold(c *Copy) {
	for _, twin := range c.group.copies {
		if twin != c && c.queued == 0 && bytes.Equal(twin.Report.Frame(), c.Report.Frame()) {
			x.remove(c)
			x.point(twin, func(*Copy) {})
			return
		}
	}
}
