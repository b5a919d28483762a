package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/consumers"
)

// oneShard serves an endless feed by a real shard's rules for consumers. It tells a first batch that the feed ends at 100.
type oneShard struct {
	blankTickets
	topology *api.Topology
	// lose is how many streams are yet to fail with all that they were granted on its way.
	lose, streams atomic.Int32
	deaf          atomic.Bool // to Release
	// thin leaves all but a stream's first 128 readings on their way.
	thin bool

	mu       sync.Mutex
	registry *consumers.Registry
}

func newOneShard(t *testing.T) (*oneShard, *Client) {
	t.Parallel()
	node := newFakeNode(t)
	f := &oneShard{registry: consumers.New(func() uint64 { return 1 << 20 })}
	f.topology = must(topology.Genesis([]*api.Node{{Id: 1, Address: node.address()}, {Id: 2, Address: "127.0.0.1:1"}, {Id: 3, Address: "127.0.0.1:2"}}, 1, 40))
	f.topology.Nodes, f.topology.Shards[0].Nodes = f.topology.Nodes[:1], []uint32{1}
	node.serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, f) })
	c := must(New(credentialFor("consumer:c", node), Options{}))
	t.Cleanup(c.Close)
	return f, c
}

func execute[Command any](f *oneShard, rule func(Command) *commandpb.Result, command Command) (*commandpb.Result, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	result := rule(command)
	return result, status.Error(codes.Code(result.Code), result.Error)
}

func (f *oneShard) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	return f.topology, nil
}

func (f *oneShard) Register(_ context.Context, r *api.ConsumerRequest) (*api.Consumer, error) {
	result, err := execute(f, f.registry.Register, r.Name)
	return &api.Consumer{Holder: result.Holder}, err
}

func (f *oneShard) Subscribe(r *api.SubscribeRequest, stream api.Feed_SubscribeServer) error {
	claim := &commandpb.Claim{Name: r.Name, Holder: r.Holder, Stream: uint64(f.streams.Add(1)), Keeps: r.Keeps}
	if len(r.Resume) > 0 {
		claim.Handled = &r.Resume[0].Offset
	}
	claimed, err := execute(f, f.registry.Claim, claim)
	if err != nil {
		return err
	}
	granted := claimed
	if !r.Stopping {
		granted, err = execute(f, f.registry.Advance, &commandpb.Advance{Name: r.Name, Holder: r.Holder, Stream: claim.Stream, Began: claimed.Sent, To: 1 << 20})
	}
	if err != nil || f.lose.Add(-1) >= 0 {
		return status.Error(codes.Unavailable, "the node has failed")
	}
	err = stream.Send(&api.ReadingBatch{NextOffset: claimed.Sent, EndOffset: 100, InDoubt: claimed.InDoubt})
	for at := claimed.Sent; at < granted.Sent && err == nil; at += 64 {
		if f.thin && at == claimed.Sent+128 {
			<-stream.Context().Done()
		}
		err = stream.Send(batchOf(0, at, min(at+64, granted.Sent)))
	}
	return err // so the client comes back at once
}

func (*oneShard) Replay(r *api.ReplayRequest, stream api.Feed_ReplayServer) error {
	return stream.Send(batchOf(0, r.Span.From, r.Span.To))
}

func (f *oneShard) Confirm(_ context.Context, r *api.ConfirmRequest) (*api.ConfirmResponse, error) {
	_, err := execute(f, f.registry.Confirm, &commandpb.Position{Name: r.Name, Offset: r.Cursors[0].Offset})
	return &api.ConfirmResponse{}, err
}

func (f *oneShard) Settle(_ context.Context, r *api.SettleRequest) (*api.SettleResponse, error) {
	_, err := execute(f, f.registry.Settle, &commandpb.Settle{Name: r.Name, Spans: r.Spans})
	return &api.SettleResponse{}, err
}

func (f *oneShard) Release(_ context.Context, r *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	if f.deaf.Load() {
		return nil, status.Error(codes.Unavailable, "no leader")
	}
	_, err := execute(f, f.registry.Release, &commandpb.Release{Name: r.Name, Holder: r.Holder, From: r.Cursors[0].Offset})
	return &api.ReleaseResponse{}, err
}

// wantNextAt checks that a next holder would begin at an offset, and find nothing in doubt.
func (f *oneShard) wantNextAt(t *testing.T, offset uint64) {
	t.Helper()
	if r := must(execute(f, f.registry.Get, "c")); r.Confirmed != offset || r.Sent != offset || len(r.InDoubt) > 0 {
		t.Errorf("the handler got to %d, and the cluster has %v", offset, r)
	}
}

func TestARunToTheEndMissesNothingAndLeavesNothingInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		lose int32
	}{"readings are on their way": {}, "its first batches are lost": {3}} {
		t.Run(name, func(t *testing.T) {
			f, client := newOneShard(t)
			f.lose.Store(c.lose)
			f.thin = c.lose == 0
			seq := sequence{t, Cursors{}}
			check(t, client.NewSubscription("c", SubscribeOptions{ToEnd: true}).Run(deadline(t), func(b *api.ReadingBatch) error {
				seq.take(b)
				time.Sleep(time.Millisecond)
				return nil
			}))
			f.wantNextAt(t, seq.next[0])
		})
	}
}

// runUntilAReading stops a subscription at its first readings, and returns the cursor after all that it had.
func runUntilAReading(t *testing.T, s *Subscription, meanwhile func()) (next uint64, err error) {
	ctx, stop := context.WithCancel(deadline(t))
	defer stop()
	err = s.Run(ctx, func(b *api.ReadingBatch) error {
		if next = b.NextOffset; len(b.Readings) > 0 {
			meanwhile()
			stop()
		}
		return nil
	})
	return next, err
}

func TestAPlannedStopGivesBackWhatIsOnItsWayOrSaysThatItCannot(t *testing.T) {
	f, patient := newOneShard(t)
	c := must(New(patient.credential, Options{Patience: time.Millisecond})) // so that the stop gives up at once
	t.Cleanup(c.Close)
	must(c.AwaitRegistration(deadline(t), "c"))
	s := c.NewSubscription("c", SubscribeOptions{Finish: true})
	next, err := runUntilAReading(t, s, func() { f.lose.Store(1 << 20) }) // so nothing can be fetched again
	if f.wantNextAt(t, next); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	f.lose.Store(0)
	next, err = runUntilAReading(t, s, func() { f.deaf.Store(true) })
	if !errors.Is(err, ErrUnfinished) {
		t.Error(err)
	}

	// The next Run gives it back before it takes the shard again.
	f.deaf.Store(false)
	err = s.Run(deadline(t), func(b *api.ReadingBatch) error {
		if b.NextOffset != next || len(b.InDoubt) > 0 {
			t.Errorf("after %d came %v", next, b)
		}
		return errEnough
	})
	if !errors.Is(err, errEnough) {
		t.Error(err)
	}
}

func TestAHolderThatRunsAgainTakesNothingFromALaterOne(t *testing.T) {
	_, c := newOneShard(t)
	earlier := c.NewSubscription("c", SubscribeOptions{})
	for i, s := range []*Subscription{earlier, earlier, c.NewSubscription("c", SubscribeOptions{}), earlier} {
		if _, err := runUntilAReading(t, s, func() {}); errors.Is(err, ErrFenced) != (i == 3) {
			t.Errorf("run %d ended with %v", i, err)
		}
	}
}

func TestBrokenStreamsDoNotWidenTheWindow(t *testing.T) {
	f, c := newOneShard(t)
	ctx, stop := context.WithCancel(deadline(t))
	go func() {
		for f.streams.Load() < 5 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		stop()
	}()
	given, s := 0, c.NewSubscription("c", SubscribeOptions{ManualConfirm: true})
	err := s.Run(ctx, func(b *api.ReadingBatch) error {
		given += len(b.Readings)
		return nil
	})
	if r := must(execute(f, f.registry.Get, "c")); given != api.SubscriptionAhead || len(r.InDoubt) > 0 {
		t.Errorf("a holder that confirmed nothing got %d readings, and has %v in doubt: %v", given, r.InDoubt, err)
	}
	check(t, s.Abandon(deadline(t), Cursors{0: 10}))
	if r := must(execute(f, f.registry.Get, "c")); r.Sent != 10 || len(r.InDoubt) != 1 || r.InDoubt[0].To != 10 {
		t.Errorf("it kept 10 readings, and the cluster has %v", r)
	}
}

// Release does not answer for shard 3 while that is stuck.
func (f *fakeFeed) Release(ctx context.Context, r *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	c := r.Cursors[0]
	if c.Shard == 3 && f.stuck.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sent[c.Shard] = max(f.confirmed[c.Shard], min(f.sent[c.Shard], c.Offset))
	return &api.ReleaseResponse{}, nil
}

func TestAShardThatWaitsKeepsNoOtherFromBeingGivenBack(t *testing.T) {
	f, c := newFakeFeed(t, nil)
	s, seq := c.NewSubscription("c", SubscribeOptions{ManualConfirm: true}), sequence{t, Cursors{}}
	_ = s.Run(deadline(t), func(b *api.ReadingBatch) error {
		if seq.take(b); seq.reached(9) == fakeShards {
			return errEnough
		}
		return nil
	})
	f.stuck.Store(true)
	ctx, stop := context.WithCancel(deadline(t))
	var abandoning sync.WaitGroup
	abandoning.Go(func() { _ = s.Abandon(ctx, Cursors{0: 1, 1: 1, 2: 1, 3: 1, 4: 1, 5: 1}) })
	await.Until(t, "the other shards' first readings to be listed", func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return !slices.ContainsFunc([]uint64{0, 1, 2, 4, 5}, func(shard uint64) bool { return !f.doubt[[2]uint64{shard, 0}] })
	})
	stop()
	abandoning.Wait()
}

func TestARunThatTheNextFollowsDoesNotWaitForAShard(t *testing.T) {
	f, c := newFakeFeed(t, nil)
	s, seq := c.NewSubscription("c", SubscribeOptions{ManualConfirm: true, Finish: true}), sequence{t, Cursors{}}
	ctx, stop := context.WithCancelCause(deadline(t))
	defer stop(nil)
	f.stuck.Store(true)
	var stopped time.Time
	err := s.Run(ctx, func(b *api.ReadingBatch) error {
		if seq.take(b); seq.reached(9) == fakeShards {
			stopped = time.Now()
			stop(ErrRunAgain)
		}
		return nil
	})
	if took := time.Since(stopped); took >= partingWait || errors.Is(err, ErrUnfinished) {
		t.Errorf("it ended after %v with %v", took, err)
	}
}

// Opening a stream again confirms up to where it resumes.
func TestABrokenStreamConfirmsNothingUnsynced(t *testing.T) {
	f, c := newOneShard(t)
	ctx, failed := deadline(t), errors.New("the disk has failed")
	s := c.NewSubscription("c", SubscribeOptions{Sync: func() error {
		for f.streams.Load() < 5 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return failed
	}})
	err := s.Run(ctx, func(*api.ReadingBatch) error { return nil })
	if r := must(execute(f, f.registry.Get, "c")); !errors.Is(err, failed) || r.Confirmed > 0 {
		t.Errorf("no sync succeeded, and the cluster has %v: %v", r, err)
	}
}
