package entry

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/record"
)

// This file is frozen: it has the formats of earlier levels, by which their logs must be read for ever.

// readFirstLevel reads the plain form of the operations that now have a compact one. An
// entry of the first level has only plain operations, which follow its clock.
//
//	Clean      proof | report
//	Recovered  proof | frame, after its length (1) | reports, after theirs (4)
//	Inferred   the expected reading, after its length (1) | as Recovered
//	Judged     report | finding
//	Hold       reason (1) | report
//	Resolve    number (8) | finding
func (op *Op) readFirstLevel(c *codec.Cursor) {
	findingAfter := func(start []byte) []byte {
		record.NextFinding(c)
		return start[:len(start)-len(c.Data)]
	}
	switch op.Code {
	case Clean:
		op.Proof, op.Reports = readPlainProof(c), record.NextReport(c)
	case Recovered, inferred:
		op.Expected = nil
		if op.Code == inferred {
			op.Code, op.Expected = Recovered, c.Small()
		}
		op.Proof, op.Frame, op.Reports = readPlainProof(c), c.Small(), c.Large()
	case Judged:
		start := c.Data
		op.Reports = record.NextReport(c)
		op.Data = findingAfter(start)
	case Hold:
		op.Reason, op.Reports = api.Reason(c.U8()), record.NextReport(c)
	case Resolve:
		op.Number = c.U64()
		op.Data = findingAfter(c.Data)
	default:
		c.Fail()
	}
}
