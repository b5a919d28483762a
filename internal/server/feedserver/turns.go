package feedserver

import (
	"context"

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
		if !s.awaitSpareTime(ctx, due) {
			return f.fill(b, 0, limit)
		}
		defer s.farBehind.Release()
		began := s.now()
		defer func() { s.cfg.Spare.Book(s.now() - began) }()
	case far || !f.feed.InMemory(f.offset):
		loop.Await(s.cfg.Process, s.catchingUp)
		defer s.catchingUp.Release()
	}
	return f.fill(b, size, limit)
}

// awaitSpareTime reports whether it has taken a turn, with all earlier work paid for. Streams wait for that
// before they work, or a crowd's first batches would take seconds of every core and leave a debt for as long.
func (s *Server) awaitSpareTime(ctx context.Context, hurried bool) bool {
	const patience, lookEvery = timing.FeedHeartbeat / 2, timing.FeedHeartbeat / 20
	giveUpAt := s.now() + patience
	if hurried {
		giveUpAt = s.now() + lookEvery
	}
	if !s.cfg.Process.Wait(ctx, s.farBehind, giveUpAt-s.now()) {
		return false
	}
	for ticket := s.cfg.Spare.Book(0); !s.cfg.Spare.Due(ticket); {
		if s.now() >= giveUpAt || !loop.Sleep(ctx, s.cfg.Process, lookEvery) {
			s.farBehind.Release()
			return false
		}
	}
	return true
}
