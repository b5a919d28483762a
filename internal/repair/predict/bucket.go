package predict

import (
	"math/bits"
	"sync/atomic"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/prefetch"
)

// A bucket is a cache line: 14 entries of 36 bits, the newest first. An entry is a
// NwkAddr and 11 bits of the fingerprint, which are never all zero. Each has a word,
// and a nibble in the last two.
const (
	bucketWords, bucketEntries = 16, 14
	addrBits, checkBits        = 32 - frame.PrefixBits, 11
	// pageBuckets take 4 KiB. A table has a whole number of such pages.
	pageBuckets = 64
)

type bucket [bucketWords]uint32

type buckets []uint32

// of returns the two in which a fingerprint's entries may lie. With only one, a bucket that is full for a moment
// ousts its oldest entry, which is the next to be needed. One in seven then went: see journal/two-buckets.md.
// Both are in one page of memory, since a walk of the page tables costs more than the miss itself.
func (all buckets) of(fingerprint uint64) [2]*bucket {
	first, _ := bits.Mul64(fingerprint, uint64(len(all)/bucketWords))
	second := first ^ max(fingerprint>>checkBits%pageBuckets, 1)
	return [2]*bucket{(*bucket)(all[first*bucketWords:]), (*bucket)(all[second*bucketWords:])}
}

// appendLines appends those of a fingerprint's buckets.
func (all buckets) appendLines(lines []prefetch.Line, fingerprint uint64) []prefetch.Line {
	both := all.of(fingerprint)
	return append(lines, prefetch.LineOf(both[0]), prefetch.LineOf(both[1]))
}

// insert puts e in the emptier of a fingerprint's buckets, unless one has it. If both are full, it returns the entry that has left the first.
func (all buckets) insert(fingerprint, e uint64) (ousted uint64) {
	both := all.of(fingerprint)
	switch first, second := both[0].roomFor(e), both[1].roomFor(e); {
	case first == present || second == present:
		return 0
	case second > first:
		return both[1].insert(e)
	}
	return both[0].insert(e)
}

func (all buckets) remove(fingerprint, e uint64) (found bool) {
	both := all.of(fingerprint)
	return both[0].remove(e) || both[1].remove(e)
}

func entry(fingerprint uint64, addr frame.NwkAddr) uint64 {
	return max(fingerprint&(1<<checkBits-1), 1)<<addrBits | uint64(addr)
}

func (b *bucket) nibbles() uint64 {
	return uint64(atomic.LoadUint32(&b[bucketEntries])) | uint64(atomic.LoadUint32(&b[bucketEntries+1]))<<32
}

func (b *bucket) entry(k int, nibbles uint64) uint64 {
	return uint64(atomic.LoadUint32(&b[k])) | nibbles>>(4*k)&15<<32
}

// find returns the slot of e, or -1.
func (b *bucket) find(e, nibbles uint64) int {
	for k := range bucketEntries {
		if atomic.LoadUint32(&b[k]) == uint32(e) && nibbles>>(4*k)&15 == e>>32 {
			return k
		}
	}
	return -1
}

func (b *bucket) setNibbles(old, nibbles uint64) {
	if uint32(old) != uint32(nibbles) {
		atomic.StoreUint32(&b[bucketEntries], uint32(nibbles))
	}
	if old>>32 != nibbles>>32 {
		atomic.StoreUint32(&b[bucketEntries+1], uint32(nibbles>>32))
	}
}

const present = -1

// roomFor returns how many slots are empty, or present if one has e.
func (b *bucket) roomFor(e uint64) int {
	if native {
		return roomNative(b, e)
	}
	return b.roomPortably(e)
}

func (b *bucket) roomPortably(e uint64) (empty int) {
	nibbles := b.nibbles()
	for k := range bucketEntries {
		switch b.entry(k, nibbles) {
		case e:
			return present
		case 0:
			empty++
		}
	}
	return empty
}

// insert puts e first, unless it is there. In a full bucket the oldest makes way, and is returned.
func (b *bucket) insert(e uint64) (ousted uint64) {
	if native {
		return insertNative(b, e)
	}
	return b.insertPortably(e)
}

func (b *bucket) insertPortably(e uint64) (ousted uint64) {
	nibbles := b.nibbles()
	if b.find(e, nibbles) >= 0 {
		return 0
	}
	hole := b.find(0, nibbles)
	if hole < 0 {
		hole = bucketEntries - 1
		ousted = b.entry(hole, nibbles)
	}
	for k := hole; k > 0; k-- {
		atomic.StoreUint32(&b[k], atomic.LoadUint32(&b[k-1]))
	}
	atomic.StoreUint32(&b[0], uint32(e))
	moved := uint64(1)<<(4*hole+4) - 1
	b.setNibbles(nibbles, nibbles&^moved|nibbles<<4&moved|e>>32)
	return ousted
}

func (b *bucket) remove(e uint64) (found bool) {
	if native {
		return removeNative(b, e)
	}
	return b.removePortably(e)
}

func (b *bucket) removePortably(e uint64) (found bool) {
	nibbles := b.nibbles()
	k := b.find(e, nibbles)
	if k >= 0 {
		atomic.StoreUint32(&b[k], 0)
		b.setNibbles(nibbles, nibbles&^(15<<(4*k)))
	}
	return k >= 0
}
