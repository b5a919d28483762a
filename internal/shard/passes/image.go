package passes

import (
	"encoding/binary"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
)

var le = binary.LittleEndian

// AppendHead appends nothing for a Queue that was never used. Otherwise, with words of 8 bytes and a count before each list:
//
//	| last ID | dropped: prefix (1), hour (4) | the open pass of each Cause | begun passes |
//	pass: | ID | cause | from | held | advances | for all | up | to | addresses (4 each) |
func (q *Queue) AppendHead(head []byte) []byte {
	dropped := q.DroppedPrefixes(0)
	if q.lastID == 0 && q.Owed() == 0 && dropped == nil {
		return head
	}
	head = codec.AppendWords(head, q.lastID, uint64(len(dropped)))
	for _, prefix := range dropped {
		head = le.AppendUint32(append(head, prefix), q.droppedUntil[prefix])
	}
	for _, p := range q.open[NewKeys:] {
		head = p.appendPass(head)
	}
	head = codec.AppendWords(head, uint64(len(q.begun)))
	for _, p := range q.begun {
		head = p.appendPass(head)
	}
	return head
}

func (p *Pass) appendPass(head []byte) []byte {
	var forAll uint64
	if p.ForAll {
		forAll = 1
	}
	return AppendAddrs(p.Append(codec.AppendWords(head, p.ID, uint64(p.Cause), p.From, p.Held, p.Advances, forAll)), p.Addrs)
}

// AppendAddrs appends | count (8) | addresses (4 each) |.
func AppendAddrs(dst []byte, addrs []frame.NwkAddr) []byte {
	dst = slices.Grow(codec.AppendWords(dst, uint64(len(addrs))), 4*len(addrs))
	for _, addr := range addrs {
		dst = le.AppendUint32(dst, uint32(addr))
	}
	return dst
}

// ReadAddrs reads what AppendAddrs wrote.
func ReadAddrs(c *codec.Cursor) (addrs []frame.NwkAddr) {
	c.Counted(func() { addrs = append(addrs, frame.NwkAddr(c.U32())) })
	return addrs
}

// ReadHead reads what AppendHead wrote.
func (q *Queue) ReadHead(c *codec.Cursor) {
	q.lastID = c.U64()
	c.Counted(func() {
		if prefix, until := c.U8(), c.U32(); int(prefix) < len(q.droppedUntil) {
			q.droppedUntil[prefix] = until
		} else {
			c.Fail()
		}
	})
	for cause := NewKeys; cause < causes; cause++ {
		q.open[cause] = readPass(c)
	}
	c.Counted(func() { q.begun = append(q.begun, readPass(c)) })
}

func readPass(c *codec.Cursor) Pass {
	return Pass{ID: c.U64(), Cause: Cause(c.U64()), From: c.U64(), Held: c.U64(), Advances: c.U64(), ForAll: c.U64() != 0, Cursor: ReadCursor(c), Addrs: ReadAddrs(c)}
}

// Append appends | up | to |, in words (8).
func (c Cursor) Append(dst []byte) []byte { return codec.AppendWords(dst, c.Up, c.To) }

// ReadCursor reads what Append wrote.
func ReadCursor(c *codec.Cursor) Cursor { return Cursor{c.U64(), c.U64()} }
