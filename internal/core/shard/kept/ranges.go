package kept

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/codec"
)

// Ranges has a number of bytes for each address prefix.
type Ranges [1 << frame.PrefixBits]uint64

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

// AppendHead appends each that has any frames as | prefix (1) | bytes (8) |.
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
		if prefix, bytes := int(c.U8()), c.U64(); prefix < len(rs) {
			rs[prefix] = bytes
		} else {
			c.Fail()
		}
	}
}
