package kept

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/codec"
)

// ranges has a number of bytes for each address prefix.
type ranges [1 << frame.PrefixBits]uint64

func (rs *ranges) scale(part, whole uint64) {
	for prefix, bytes := range rs {
		rs[prefix] = shareOf(bytes, part, whole)
	}
}

// CountRanges is for the sixth level. The frames that wait already count for no range.
func (s *Store) CountRanges() { s.countsRanges = true }

// BytesInRange returns about the part of Bytes that has an address's prefix.
func (v *View) BytesInRange(addr frame.DevAddr) uint64 {
	return shareOf(v.byRange[addr.Prefix()], v.Bytes(), v.stretchBytes())
}

// AppendRanges appends each that has any frames as | prefix (1) | bytes (8) |.
func (s *Store) AppendRanges(head []byte) []byte {
	for prefix, bytes := range s.byRange {
		if bytes > 0 {
			head = codec.AppendWords(append(head, byte(prefix)), bytes)
		}
	}
	return head
}

// ReadRanges reads what AppendRanges wrote.
func (s *Store) ReadRanges(c *codec.Cursor) {
	for len(c.Data) > 0 {
		if prefix, bytes := int(c.U8()), c.U64(); prefix < len(s.byRange) {
			s.byRange[prefix] = bytes
		} else {
			c.Fail()
		}
	}
}
