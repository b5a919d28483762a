package feedserver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// follower reads one feed of one shard from this node's replica. Every record
// in a feed is committed, so any replica that is in touch may serve it.
type follower struct {
	*Replica
	server        *Server
	number        int
	feed          feed.Numbered
	reader        feed.NumberedReader
	window        holding // what the reader has between batches
	offset        uint64
	atOldest      bool // and the client has not been told which offset that is
	stations      *euiSet
	selection     *selection
	sieve         sieve
	replay        bool
	erasedOnly    bool
	followsSplits bool
	// repeatsOnly keeps only the verdicts that have a standard frame.
	repeatsOnly bool
	inTouchAt   time.Duration
	sentAt      time.Duration // its last batch
	timelyUntil time.Duration // see isBehind
	wasNearEnd  bool
	largeUntil  time.Duration
	withTypes   bool
	labelling
	// lateCopiesOnly keeps only the verdicts that take a rescue back.
	lateCopiesOnly bool
	// The leader has said that the feed reaches leadersEnd, and perhaps that it ends there.
	leadersEnd    uint64
	leadersSealed bool
	origins       []record.Origin // of the batch that is being filled, if withTypes
}

func (s *Server) newFollower(number uint32, verdicts bool) (*follower, error) {
	r, err := s.cfg.Replica(number)
	if err != nil {
		return nil, err
	}
	f := &follower{Replica: r, server: s, number: int(number), feed: r.Readings, inTouchAt: s.now()}
	if verdicts {
		f.feed = r.Verdicts
	}
	if err := f.checkForked(); err != nil {
		return nil, err
	}
	f.reader = f.feed.NewReader()
	f.window.evict = f.reader.Shrink
	return f, nil
}

// pause lets the node take the reader's memory, until resume.
func (f *follower) pause() {
	if bytes := f.reader.Pause(); bytes > 0 {
		f.server.windows.hold(&f.window, bytes)
	}
}

// resume must also end a follower's use.
func (f *follower) resume() { f.server.windows.release(&f.window) }

// seek moves to an offset. One past this replica's end may only be early, so
// the leader is asked: waiting for a wrong one would skip records in silence.
func (f *follower) seek(ctx context.Context, offset uint64) error {
	f.offset = offset
	if f.feed.Expired(offset) {
		return f.notKept()
	}
	if offset <= f.feed.End() {
		return nil
	}
	if err := f.askLeader(ctx); err != nil {
		return err
	}
	if offset > f.leadersEnd {
		return status.Errorf(codes.OutOfRange, "offset %d is past the end of shard %d, %d", offset, f.number, f.leadersEnd)
	}
	return nil
}

// askLeader learns where the feed ends, through the log, so that no answer is stale.
func (f *follower) askLeader(ctx context.Context) error {
	ends, err := f.server.cfg.Shards().Execute(ctx, f.number, &commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}})
	if err != nil {
		return err
	}
	f.leadersEnd, f.leadersSealed = ends.End, len(ends.Children) > 0
	if f.feed == f.Verdicts {
		f.leadersEnd = ends.VerdictsEnd
	}
	return nil
}

func (f *follower) notKept() error {
	return status.Errorf(codes.OutOfRange, "offset %d of shard %d is no longer kept", f.offset, f.number)
}

func (f *follower) seekOldest() (err error) {
	f.offset, err = f.feed.Oldest()
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	f.offset, f.atOldest = max(f.offset, f.floor(f.erasures())), true
	return f.checkComplete()
}

// checkComplete keeps readings that were lost here from passing for trimmed ones.
func (f *follower) checkComplete() error {
	if f.feed == f.Readings && f.Incomplete != nil && f.Incomplete() {
		return status.Errorf(codes.Unavailable, "node %d lacks the oldest readings of shard %d", f.server.cfg.Node, f.number)
	}
	return nil
}

// check fails once the stream would be better served elsewhere.
func (f *follower) check() error {
	now := f.server.now()
	if f.InTouch() {
		f.inTouchAt = now
	}
	if now-f.inTouchAt > timing.OutOfTouch || f.Replaced() {
		return status.Errorf(codes.Unavailable, "node %d is out of touch with shard %d", f.server.cfg.Node, f.number)
	}
	return nil
}

// take returns the next records, at most a block of them, that lie before limit.
// They are valid until the next call.
func (f *follower) take(limit uint64) (feed.Run, error) {
	if keys := f.selection.readingKeys(); keys != nil && f.feed == f.Readings && f.offset < limit {
		to, err := f.reader.Skip(f.offset, keys)
		if err != nil {
			return feed.Run{}, status.Error(codes.Unavailable, err.Error())
		}
		f.offset = min(to, limit)
	}
	if f.offset >= min(limit, f.feed.End()) {
		return feed.Run{}, nil
	}
	run, err := f.reader.Read(f.offset)
	if stale := f.check(); stale != nil {
		return run, stale
	}
	if errors.Is(err, feed.ErrExpired) {
		return run, cmp.Or(f.checkComplete(), f.notKept())
	}
	if err != nil {
		return run, status.Error(codes.Unavailable, err.Error())
	}
	run.End = min(run.End, limit)
	f.offset = run.End
	return run, nil
}

// pump sends batches until the follower reaches the offset that limit gives,
// and again on each beat. At the end of a sealed shard it returns errLastBatch.
func (f *follower) pump(ctx context.Context, limit func() uint64, out *sharedStream) error {
	for f.sentAt = -timing.FeedHeartbeat; ; {
		next := f.server.beatOf(f.number).next()
		if err := f.check(); err != nil {
			return err
		}
		if err := f.checkUnderstood(); err != nil {
			return err
		}
		for end := min(limit(), f.feed.End()); ; {
			due := f.server.now()-f.sentAt >= timing.FeedHeartbeat-slowBeatEvery/2 || f.atLastEnd()
			if f.offset >= end && !due {
				break
			}
			if sent, err := f.sendBatch(out, end, due); err != nil {
				return err
			} else if sent {
				f.sentAt = f.server.now()
			}
		}
		if err := f.server.await(ctx, next); err != nil {
			return err
		}
	}
}
