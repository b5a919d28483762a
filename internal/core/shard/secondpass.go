package shard

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/passes"
)

// stepPasses applies a step of the second passes.
func stepPasses(p *parts, s *entry.Step) error {
	data := &codec.Cursor{Data: s.Data}
	switch s.Code {
	case entry.NoteDropped:
		p.passes.NoteDropped(frame.DevAddr(s.Number), p.clock)
	case entry.NoteLate:
		p.passes.NoteLate(passes.Mark{From: p.totals.Verdicts(), HeardBefore: int64(data.U64())}, int64(s.Number))
	case entry.BeginPasses:
		p.passes.Begin(p.totals.Verdicts(), p.held.End())
	case entry.AdvancePass:
		p.passes.Advance(s.Number, passes.ReadCursor(data))
	default:
		p.passes.Finish(s.Number)
	}
	return data.Err()
}
