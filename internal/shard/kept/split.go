package kept

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

// A split gives each frame that waits to just one child, at the offset that it has here: both children
// inherit the feed, and each takes the other's frames for gone. But a frame's address lies only in the feed, which
// a Store never reads. So before a split the leader reads the feed, and puts each frame's side in the log.

// sorting has the sides of the frames, once a split has been asked for.
type sorting struct {
	whole codec.Range // the zero one until then
	// The frames from next up to end have yet to be sorted. Later ones are as they are added.
	next, end uint64
	upper     Offsets
}

// SideOf returns the half of a range that gets the frames at an address.
func SideOf(whole codec.Range, addr frame.DevAddr) codec.Side {
	return whole.SideOf(uint64(addr.NwkAddr()))
}

// Unsorted returns the offsets whose sides a split of some range waits for. There are none if from is not below to.
func (v *View) Unsorted() (whole codec.Range, from, to uint64) {
	return v.sorting.whole, max(v.sorting.next, v.first), v.sorting.end
}

// PrepareSplit reports whether every frame's side is known. If not, the leader finds out.
func (s *Store) PrepareSplit(whole codec.Range) (ready bool) {
	if s.sorting.whole != whole {
		s.sorting = sorting{whole, s.first, s.end, Offsets{base: s.gone.base}}
	}
	_, from, to := s.Unsorted()
	return from >= to
}

// AppendSides describes the frames from an offset on, for Sorted:
//
//	| part (8) | of (8) | count (8) | a bit for each, set for the upper side |
func AppendSides(dst []byte, whole codec.Range, addrs []frame.DevAddr) []byte {
	dst = codec.AppendWords(dst, uint64(whole.Part), uint64(whole.Of), uint64(len(addrs)))
	for eight := range slices.Chunk(addrs, 8) {
		var sides byte
		for i, addr := range eight {
			sides |= byte(SideOf(whole, addr)) << i
		}
		dst = append(dst, sides)
	}
	return dst
}

// Sorted takes what AppendSides wrote. The frames that it passes over are those that no replica can read. They count as lower.
func (s *Store) Sorted(from uint64, sides []byte) error {
	c := codec.Cursor{Data: sides}
	whole, count := codec.Range{Part: int(c.U64()), Of: int(c.U64())}, c.U64()
	if c.Short || count > 8*uint64(len(c.Data)) {
		return codec.ErrMalformed
	}
	if whole != s.sorting.whole || whole.Of == 0 {
		return nil
	}
	for i := range count {
		if c.Data[i/8]>>(i%8)&1 == 1 && s.Waits(from+i) {
			s.sorting.upper.Add(from + i)
		}
	}
	s.sorting.next = max(s.sorting.next, from+count)
	return nil
}

// sortNewest must follow the addition of a frame.
func (s *Store) sortNewest(addr frame.DevAddr) {
	if whole := s.sorting.whole; whole.Of > 0 {
		if s.sorting.upper.forgetBefore(s.first); SideOf(whole, addr) == codec.Upper {
			s.sorting.upper.Add(s.end - 1)
		}
	}
}

// Split moves the frames that wait into two new stores, once PrepareSplit has reported true. They count as
// added there, and no longer here, so the totals add up in each shard and in all. Each keeps its time.
// halveRisk gives a child's part of what PlainRisk returns.
func (s *Store) Split(sessions table.Division, clock time.Duration, halveRisk func([]byte) []byte, lower, upper *Store) {
	halves := [2]*Store{lower, upper}
	if len(s.plainRisk) == 0 {
		s.plainRiskAt = clock
	}
	for side, half := range halves {
		half.first, half.end, half.movedEnd = s.first, s.end, s.movedEnd
		half.gone = s.gone.with(&s.sorting.upper, codec.Side(side) == codec.Upper, s.end)
		half.rebuilt = s.rebuilt.without(&half.gone)
		half.counts.Waiting = s.end - s.first - half.gone.count(s.first, s.end)
		half.counts.Added = half.counts.Waiting
		half.takeHalfOfBytes(&s.View)
		half.raiseFloor()
		half.plainRisk, half.plainRiskAt = halveRisk(s.plainRisk), s.plainRiskAt
	}
	for _, due := range s.due {
		halves[SideOf(s.sorting.whole, due.Addr())].MarkDue(due)
	}
	for addr, readmitted := range s.shutOut {
		halves[SideOf(s.sorting.whole, addr)].shutOut[addr] = readmitted
	}
	table.SplitMap(s.unconfirmed, sessions, lower.unconfirmed, upper.unconfirmed)
	lower.expired = s.expired // a sealed shard's clock stops, so it would never forget them

	counts, sealed := s.counts, New().View
	counts.Added, counts.Waiting = counts.Added-counts.Waiting, 0
	sealed.counts, sealed.first, sealed.end, sealed.gone.base, sealed.appended = counts, s.end, s.end, s.end&^63, s.appended
	_, sealed.firstDue = s.DuePositions()
	s.View = sealed
}

// takeHalfOfBytes charges a child for half of the feed, as it has half of the room.
func (s *Store) takeHalfOfBytes(parent *View) {
	s.appended, s.stretches, s.byStation = parent.appended/2, slices.Clone(parent.stretches), maps.Clone(parent.byStation)
	for i := range s.stretches {
		s.stretches[i].appended /= 2
	}
	for station := range s.byStation {
		s.byStation[station] /= 2
	}
	s.byRange = parent.byRange
	s.byRange.scale(1, 2)
}

// with returns the union with another set, or with its complement, up to an end.
func (o *Offsets) with(other *Offsets, complement bool, end uint64) Offsets {
	both := Offsets{o.base, make([]uint64, (end-o.base+63)/64)}
	for i := range both.words {
		start := o.base + 64*uint64(i)
		word := other.wordAt(start)
		if complement {
			word = ^word
		}
		if both.words[i] = word | o.wordAt(start); end-start < 64 {
			both.words[i] &= 1<<(end-start) - 1
		}
	}
	return both
}

// AppendSorting appends, in words (8): | part | of | next | end | the base of the upper frames' bits | a counted list of those |.
func (s *Store) AppendSorting(head []byte) []byte {
	x := &s.sorting
	head = codec.AppendWords(head, uint64(x.whole.Part), uint64(x.whole.Of), x.next, x.end, x.upper.base, uint64(len(x.upper.words)))
	return codec.AppendWords(head, x.upper.words...)
}

// ReadSorting reads what AppendSorting wrote, after ReadHead.
func (s *Store) ReadSorting(c *codec.Cursor) {
	x := &s.sorting
	x.whole = codec.Range{Part: int(c.U64()), Of: int(c.U64())}
	c.Words(&x.next, &x.end, &x.upper.base)
	c.Counted(func() { x.upper.words = append(x.upper.words, c.U64()) })
	if x.whole.Of < 0 || x.whole.Of > 0 && (x.end > s.end || x.upper.base > s.first || x.upper.base%64 != 0) {
		c.Fail()
	}
}
