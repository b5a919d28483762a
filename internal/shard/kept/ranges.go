package kept

import (
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// Ranges has a number of bytes for each address prefix, and then for each cell of the lookalikes. A frame counts in just one.
type Ranges [prefixes + cells]uint64

// Lookalikes are counted by a hash of their addresses, since they have the prefix of the frames that crowd them out.
const prefixes, cells = 1 << frame.PrefixBits, 128

func cellOf(addr frame.DevAddr) int { return prefixes + codec.Spread(uint64(addr)|5<<32, cells) }

func (rs *Ranges) scale(part, whole uint64) {
	for prefix, bytes := range rs {
		rs[prefix] = shareOf(bytes, part, whole)
	}
}

// RangesOf returns a part of an image from that level on.
func RangesOf(s *Store) *Ranges { return &s.byRange }

// BytesInRange returns about the part of Bytes that has an address's prefix.
func BytesInRange(v *View, addr frame.DevAddr) uint64 {
	return shareOf(v.byRange[addr.Prefix()], v.Bytes(), v.stretchBytes())
}

// AddLookalike is Add for a frame that takes the lookalikes' room. If it is moved, it counts for its range.
func AddLookalike(s *Store, addr frame.DevAddr, r record.Report, clock time.Duration) {
	s.Add(addr, r, clock)
	s.byRange[addr.Prefix()] -= SizeOf(r)
	s.byRange[cellOf(addr)] += SizeOf(r)
}

// LookalikeBytes returns about their part of Bytes, and that of those in an address's cell.
func LookalikeBytes(v *View, addr frame.DevAddr) (all, inCell uint64) {
	for _, bytes := range v.byRange[prefixes:] {
		all += bytes
	}
	return shareOf(all, v.Bytes(), v.stretchBytes()), shareOf(v.byRange[cellOf(addr)], v.Bytes(), v.stretchBytes())
}

// AppendHead appends each that has any frames as | place (1) | bytes (8) |.
func (rs *Ranges) AppendHead(head []byte) []byte {
	for prefix, bytes := range rs {
		if bytes > 0 {
			head = codec.AppendWords(append(head, byte(prefix)), bytes)
		}
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (rs *Ranges) ReadHead(c *codec.Cursor) {
	for len(c.Data) > 0 {
		place := c.U8()
		rs[place] = c.U64()
	}
}
