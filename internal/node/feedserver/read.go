package feedserver

import (
	"context"
	"errors"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
)

func noLimit() uint64 { return math.MaxUint64 }

// ReadReadings implements api.FeedServer.
func (s *Server) ReadReadings(request *api.ReadRequest, stream api.Feed_ReadReadingsServer) error {
	return s.read(request, stream, false)
}

// ReadVerdicts implements api.FeedServer.
func (s *Server) ReadVerdicts(request *api.ReadRequest, stream api.Feed_ReadVerdictsServer) error {
	return s.read(request, stream, true)
}

func (s *Server) read(request *api.ReadRequest, stream grpc.ServerStream, verdicts bool) error {
	if len(request.Stations) > api.MaxStationsRead {
		return status.Errorf(codes.InvalidArgument, "a stream may name at most %d stations", api.MaxStationsRead)
	}
	if len(request.Selection.GetDevEuis()) > api.MaxMetersRead {
		return status.Errorf(codes.InvalidArgument, "a stream may name at most %d meters", api.MaxMetersRead)
	}
	if err := s.checkShardCount(len(request.Cursors) + len(request.ShardsFromOldest) + len(request.ShardsFromNewest)); err != nil {
		return err
	}
	stations, releaseStations, err := s.holdSet(stream.Context(), request.Stations)
	if err != nil {
		return err
	}
	defer releaseStations()
	meters, releaseMeters, err := s.holdSet(stream.Context(), request.Selection.GetDevEuis())
	if err != nil {
		return err
	}
	defer releaseMeters()
	selected := newSelection(request.Selection, meters)
	// The request lives as long as the stream, and no quota counts its own lists.
	if request.Stations = nil; request.Selection != nil {
		request.Selection.DevEuis = nil
	}
	starts := shardTasks{}
	for _, c := range request.Cursors {
		starts.add(c.GetShard(), func(ctx context.Context, f *follower) error {
			if err := f.checkCursor(c, request.Consumer); err != nil {
				return s.refuse(ctx, err)
			}
			return f.seek(ctx, c.GetOffset())
		})
	}
	for _, number := range request.ShardsFromOldest {
		starts.add(number, func(_ context.Context, f *follower) error { return f.seekOldest() })
	}
	for _, number := range request.ShardsFromNewest {
		starts.add(number, func(ctx context.Context, f *follower) error { return f.seek(ctx, f.feed.End()) })
	}
	out := s.share(stream)
	return starts.run(stream.Context(), s, verdicts, request.FollowsSplits, func(ctx context.Context, f *follower) error {
		f.stations, f.selection, f.repeatsOnly, f.withTypes = stations, selected, request.ConfirmedRepeatsOnly, request.WithTypes
		f.sieve, f.withLabels, f.lateCopiesOnly = s.sieveOf(request), request.WithLabels, request.LateCleanCopiesOnly
		if request.LeadersEnd {
			if err := f.askLeader(ctx); err != nil {
				return err
			}
		}
		return f.pump(ctx, noLimit, out)
	})
}

// Replay implements api.FeedServer.
func (s *Server) Replay(request *api.ReplayRequest, stream api.Feed_ReplayServer) error {
	span, ctx := request.Span, stream.Context()
	if span == nil || span.From > span.To {
		return status.Error(codes.InvalidArgument, "a replay needs a span that does not end before it starts")
	}
	if err := s.cfg.CheckShard(ctx, span.Shard); err != nil {
		return err
	}
	release, err := s.reserve(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	f, err := s.newFollower(span.Shard, false)
	if err != nil {
		return err
	}
	defer f.resume()
	if err := f.seek(ctx, span.To); err != nil {
		return err
	}
	if f.offset = span.From; span.From < span.To && f.feed.Expired(span.From) {
		return f.notKept()
	}
	out := s.share(stream)
	f.sieve.only, f.erasedOnly, f.withLabels = span.Sparse, request.OnlyErased, request.WithLabels
	for f.replay = true; f.offset < span.To; {
		next := s.beatOf(f.number).next()
		sent, err := f.sendBatch(out, span.To, f.erasedOnly && f.offset < f.feed.End()) // an empty batch then says how far none is erased
		if err == nil && !sent {                                                        // this replica is a moment behind
			err = f.check()
			if err == nil {
				err = s.await(ctx, next)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// shardTasks are the shards of one stream, each with what to do first.
type shardTasks []struct {
	number uint32
	start  func(context.Context, *follower) error
}

func (t *shardTasks) add(number uint32, start func(context.Context, *follower) error) {
	*t = append(*t, shardTasks{{number, start}}...)
}

// run serves every shard, each on its own goroutine, until one fails or all have had their last batches.
func (t shardTasks) run(ctx context.Context, s *Server, verdicts, followsSplits bool, serve func(context.Context, *follower) error) error {
	if len(t) == 0 {
		return status.Error(codes.InvalidArgument, "the request names no shard")
	}
	release, err := s.reserve(ctx, len(t))
	if err != nil {
		return err
	}
	defer release()
	ended, err := s.admit(ctx, followsSplits)
	if err != nil {
		return err
	}
	defer ended()
	followers := map[uint32]*follower{}
	for _, task := range t {
		if followers[task.number] != nil {
			return status.Errorf(codes.InvalidArgument, "the request names shard %d twice", task.number)
		}
		if err := s.cfg.CheckShard(ctx, task.number); err != nil {
			return err
		}
		followers[task.number], err = s.newFollower(task.number, verdicts)
		if err != nil {
			return err
		}
		followers[task.number].followsSplits = followsSplits
		if err := followers[task.number].checkUnderstood(); err != nil { // before a claim, which may put readings in doubt
			return err
		}
	}
	tasks, ctx := loop.WithGroup(ctx, s.cfg.Process)
	for _, task := range t {
		tasks.Try(func() error {
			defer followers[task.number].resume()
			if err := task.start(ctx, followers[task.number]); err != nil {
				return err
			}
			if err := serve(ctx, followers[task.number]); !errors.Is(err, errLastBatch) {
				return err
			}
			return nil
		})
	}
	return tasks.Wait()
}
