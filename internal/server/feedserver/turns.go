package feedserver

import (
	"context"

	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/loop"
)

// Streams that have over farBehind records to read, or need the disk, take turns, one for each core. If hundreds
// were ready to run, every heartbeat and report would wait for a time slice of each.
//
// Those that are far behind also read only in the node's spare time. The others have little to make up, and may still be in time.
const farBehind = 1 << 15

// fillInTurn is fill. It leaves the batch empty rather than let a stream that waits for spare time miss its heartbeat.
func (f *follower) fillInTurn(ctx context.Context, b *batch, size int, limit uint64, due bool) error {
	s, far := f.server, f.feed.End() > f.offset+farBehind
	switch {
	case far && s.cfg.Spare != nil && f.offset < limit && !f.replay: // a replay has no heartbeats
		patience := timing.FeedHeartbeat / 2
		if due {
			patience = timing.FeedHeartbeat / 20
		}
		turn, taken := s.cfg.Spare.TakeWithin(ctx, admit.Reader, patience)
		if !taken {
			return f.fill(b, 0, limit)
		}
		defer turn.End()
	case far || !f.feed.InMemory(f.offset):
		loop.Await(s.cfg.Process, s.catchingUp)
		defer s.catchingUp.Release()
	}
	return f.fill(b, size, limit)
}
