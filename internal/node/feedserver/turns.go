package feedserver

import (
	"context"

	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

// A stream that is behind reads in the node's spare time, but for its chase. It is so if it begins with over farBehind records to read, or has not
// been near the end for timing.Deadline. The others' readings may still be in time. In an overload farBehind is under a
// second of one shard, so a live stream that hiccups must not count as behind: it would then stay so.
// Those that need the disk take turns too, one for each core. If hundreds were ready to run, every report would wait for a time slice of each.
const farBehind, nearEnd = 1 << 15, 1 << 10

// isBehind gives a stream that begins at records which are still in memory the time to reach the end.
func (f *follower) isBehind() bool {
	now := f.server.now()
	if f.timelyUntil == 0 {
		if f.timelyUntil = now; f.feed.InMemory(f.offset) {
			f.timelyUntil += timing.Deadline
		}
	}
	lag := f.feed.End() - min(f.offset, f.feed.End())
	return lag > farBehind && !f.wasNearEnd || lag > nearEnd && now >= f.timelyUntil
}

func (f *follower) noteProgress() {
	if f.feed.End() <= f.offset+nearEnd {
		f.timelyUntil, f.wasNearEnd = f.server.now()+timing.Deadline, true
	}
}

// fillInTurn is fill. It leaves the batch empty rather than let a stream that waits for spare time miss its heartbeat, and then reports that one is due.
func (f *follower) fillInTurn(ctx context.Context, b *batch, size int, limit uint64) (due bool, err error) {
	s, behind := f.server, f.isBehind()
	defer f.noteProgress()
	waits := behind && s.cfg.Spare != nil && f.offset < limit
	if from := f.offset; waits && !f.replay && s.chases.allow(s.now(), f.feedName(), from, f.feed.End()) {
		waits = false
		defer func() { s.chases.pay(f.feedName(), f.offset-min(from, f.offset)) }()
	}
	switch {
	case waits:
		patience := loop.Forever
		if !f.replay { // which has no heartbeats
			patience = s.heartbeats.next(ctx, s.now(), f.sentAt) - s.now()
		}
		turn, taken := s.cfg.Spare.TakeWithin(ctx, admit.Reader, patience)
		if !taken {
			return true, f.fill(b, 0, limit)
		}
		defer turn.End()
	case behind || !f.feed.InMemory(f.offset):
		loop.Await(s.cfg.Process, s.catchingUp)
		defer s.catchingUp.Release()
	}
	return false, f.fill(b, size, limit)
}
