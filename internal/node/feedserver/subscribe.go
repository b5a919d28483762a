package feedserver

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/consumers"
)

// highestHolder leaves Register room to give numbers above any that is in use. It rises each second,
// since under a fixed limit, the number that follows the highest one would be refused for good.
func highestHolder(now time.Time) uint64 {
	const numbers, seconds = 1 << (64 - consumers.HolderTieBits), 1 << 34
	return uint64(numbers-2*seconds+min(max(now.Unix(), 0), seconds)) << consumers.HolderTieBits
}

// Subscribe implements api.FeedServer.
func (s *Server) Subscribe(r *api.SubscribeRequest, stream api.Feed_SubscribeServer) error {
	if err := checkName(stream.Context(), r.Name); err != nil {
		return err
	}
	if r.Holder == 0 || r.Holder > highestHolder(s.cfg.Process.Wall()) {
		return status.Error(codes.InvalidArgument, "holder must be a number that Register gave")
	}
	if err := s.checkShardCount(len(r.Take) + len(r.Resume)); err != nil {
		return err
	}
	sub := &subscription{name: r.Name, holder: r.Holder, keeps: r.Keeps, withLabels: r.WithLabels, stream: s.cfg.Process.Uint64() | 1, out: s.share(stream)}
	claims := shardTasks{}
	for _, number := range r.Take {
		claims.add(number, sub.claim(nil))
	}
	for _, c := range r.Resume {
		if err := s.checkHistory(stream.Context(), r.Name, c.GetHistory()); err != nil {
			return err
		}
		claims.add(c.GetShard(), sub.claim(new(c.GetOffset())))
	}
	serve := sub.serve
	if r.Stopping {
		serve = func(context.Context, *follower) error { return nil }
	}
	return claims.run(stream.Context(), s, false, r.FollowsSplits, serve)
}

// subscription is one Subscribe stream.
type subscription struct {
	name           string
	holder, stream uint64
	keeps          bool
	withLabels     bool
	out            *sharedStream
}

func (s *subscription) claim(handled *uint64) func(context.Context, *follower) error {
	return func(ctx context.Context, f *follower) error {
		claim := &commandpb.Claim{Name: s.name, Holder: s.holder, Stream: s.stream, Handled: handled, Keeps: s.keeps && handled != nil}
		var result *commandpb.Result
		if err := f.server.regaining(ctx, s.name, func() (err error) {
			result, err = f.server.cfg.Shards().Execute(ctx, f.number, &commandpb.Command{Op: &commandpb.Command_Claim{Claim: claim}})
			return err
		}); err != nil {
			return err
		}
		f.offset, f.sieve.withholds, f.withLabels = result.Sent, true, s.withLabels
		s.out.takeTurn()
		defer s.out.turn.Release()
		return s.out.send(&api.ReadingBatch{
			Shard: uint32(f.number), NextOffset: f.offset, EndOffset: result.End, InDoubt: inDoubt(f.number, result), Sealed: len(result.Children) > 0,
			History: f.historyAt(f.offset), Tried: result.Tried,
		}, 0)
	}
}

// grant is how far a stream's shard has committed that it may send.
type grant struct {
	began uint64
	atomic.Uint64
}

func (g *grant) raise(to uint64) (risen bool) {
	for was := g.Load(); was < to; was = g.Load() {
		if g.CompareAndSwap(was, to) {
			return true
		}
	}
	return false
}

// Rider has a leader on this node put a command at the end of each entry that may bring readings. Neither function may block.
type Rider struct {
	// Command may return nil. Done is told of most that succeed.
	Command func() *commandpb.Command
	Done    func(*commandpb.Result)
}

// serve sends only what has been committed as sent. At the leader that takes no commit of its own, since it rides in the readings' entry.
// Otherwise advance asks for it, beside the pump, so that heartbeats go on while the shard elects a leader.
func (s *subscription) serve(ctx context.Context, f *follower) error {
	granted := &grant{began: f.offset}
	granted.Store(f.offset)
	tasks, ctx := loop.WithGroup(ctx, f.server.cfg.Process)
	if f.Carry != nil {
		defer f.Carry(&Rider{
			Command: func() *commandpb.Command {
				if ctx.Err() != nil || s.isSilent(f) { // what it is granted now would only be in doubt
					return nil
				}
				return s.advanceTo(granted.Load()+api.SubscriptionAhead, granted)
			},
			Done: func(result *commandpb.Result) { granted.raise(result.Sent) },
		})()
	}
	tasks.Try(func() error { return s.advance(ctx, f, granted) })
	tasks.Try(func() error { return f.pump(ctx, granted.Load, s.out) })
	return tasks.Wait()
}

func (s *subscription) isSilent(f *follower) bool {
	return f.server.attendance.isSilent(s.name, s.holder, f.server.now())
}

func (s *subscription) advanceTo(offset uint64, granted *grant) *commandpb.Command {
	return &commandpb.Command{Op: &commandpb.Command_Advance{Advance: &commandpb.Advance{Name: s.name, Holder: s.holder, Stream: s.stream, To: offset, Began: granted.began}}}
}

func (s *subscription) advance(ctx context.Context, f *follower, granted *grant) error {
	// An idle stream asks too, to learn if it has been fenced. One whose
	// consumer has stalled asks less and less often.
	const idle, least, stalled = time.Second, 15 * time.Millisecond, 250 * time.Millisecond
	beat := f.server.beatOf(f.number)
	next := beat.next()
	for askedAt, pause := f.server.now(), time.Duration(0); ; {
		if err := f.server.await(ctx, next); err != nil {
			return err
		}
		next = beat.next()
		end, waited := f.feed.End(), f.server.now()-askedAt
		if end > granted.Load() && s.isSilent(f) {
			end = granted.Load()
		}
		if waited < pause || end <= granted.Load() && waited < idle {
			continue
		}
		askedAt = f.server.now()
		result, err := f.server.cfg.Shards().Execute(ctx, f.number, s.advanceTo(end, granted))
		if err != nil {
			return err
		}
		pause = min(2*pause+least, stalled)
		if granted.raise(result.Sent) || result.Sent >= end {
			pause = 0
			beat.sound() // for pump
		}
	}
}
