package passes

import (
	"encoding/binary"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/codec"
)

var le = binary.LittleEndian

// AppendHead appends nothing for a Queue that was never used. Otherwise, with words of 8 bytes and a count before each list:
//
//	| last ID | dropped: prefix (1), hour (4) | the open pass of each Cause | begun passes |
//	pass: | ID | cause | from | held | advances | up | to | wide | addresses (4 each) |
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
	head = p.Append(codec.AppendWords(slices.Grow(head, 4*len(p.Addrs)), p.ID, uint64(p.Cause), p.From, p.Held, p.Advances))
	head = codec.AppendWords(head, uint64(len(p.Addrs)))
	for _, addr := range p.Addrs {
		head = le.AppendUint32(head, uint32(addr))
	}
	return head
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
	p := Pass{ID: c.U64(), Cause: Cause(c.U64()), From: c.U64(), Held: c.U64(), Advances: c.U64(), Cursor: ReadCursor(c)}
	c.Counted(func() { p.Addrs = append(p.Addrs, frame.NwkAddr(c.U32())) })
	return p
}

// Append appends | up | to | wide |, in words (8).
func (c Cursor) Append(dst []byte) []byte { return codec.AppendWords(dst, c.Up, c.To, c.Wide) }

// ReadCursor reads what Append wrote.
func ReadCursor(c *codec.Cursor) Cursor { return Cursor{c.U64(), c.U64(), c.U64()} }
