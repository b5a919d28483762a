package entry

import (
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// Rare operations are stored in a plain form, each a code (1) and its fields:
//
//	GiveUp     number (8)
//	Command    data, after its length (4)
//	CleanHeld  proof | number (8)
//	Kept       data, after its length (4)
//
//	proof      session row (4) | counter (4) | usual header (2)
//

func (p Proof) appendPlain(dst []byte) []byte {
	return append(le.AppendUint32(le.AppendUint32(dst, uint32(p.Session)), p.FCnt), p.Usual[:]...)
}

func readPlainProof(c *codec.Cursor) Proof {
	return Proof{table.Row(c.U32()), c.U32(), record.Usual(c.Take(2))}
}

func (op *Op) readPlain(c *codec.Cursor) {
	switch op.Code = Code(c.U8()); op.Code {
	case GiveUp:
		op.Number = c.U64()
	case CleanHeld:
		op.Proof, op.Number = readPlainProof(c), c.U64()
	case Command, Kept:
		op.Data = c.Large()
	default:
		c.Fail()
	}
}
