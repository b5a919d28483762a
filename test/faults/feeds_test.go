//go:build faults && linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/pki"
)

var consumerIdentity = pki.Identity{Role: pki.Consumer, Name: "test"}

// archive is a registered consumer that confirms nothing unless a test does, so
// that every reading must still be there at the end.
const archive = "test/archive"

// feeds is a rig's consumers. A reader, a verdict reader and a subscription use
// the client library. Witnesses use the bare API, each on a single node, so that
// nothing which a stale or cut-off node releases goes unseen.
type feeds struct {
	consumer  *client.Client
	following context.Context
	stopFeeds func()
	followers sync.WaitGroup

	mu                             sync.Mutex
	readings, verdicts, subscribed client.Cursors
	sealed                         sync.Map // the children of each shard whose last readings the reader has had
	// What came of the hand-made reports and meters.
	verdictOf  map[reportID]*api.Verdict
	readingsOf map[uint64][]*api.Reading
	storyOf    map[uint64]*household
	erased     []uint64
}

// follow runs a consumer until the feeds are stopped. It must not fail before then.
func (r *rig) follow(what string, task func(context.Context) error) {
	r.followers.Add(1)
	r.background(what, func() error {
		defer r.followers.Done()
		if err := task(r.following); r.following.Err() == nil {
			return fmt.Errorf("ended: %w", err)
		}
		return nil
	})
}

func (r *rig) startFeeds() {
	r.consumer = r.connect(consumerIdentity)
	r.readings, r.verdicts, r.subscribed = client.Cursors{}, client.Cursors{}, client.Cursors{}
	r.verdictOf, r.readingsOf = map[reportID]*api.Verdict{}, map[uint64][]*api.Reading{}
	r.storyOf = map[uint64]*household{}
	following, cancel := context.WithCancel(r.ctx)
	r.following, r.stopFeeds = following, func() {
		cancel()
		r.followers.Wait()
	}
	reader, verdictReader := r.history.Reader("main"), r.history.VerdictReader("main")
	for shard := range uint32(r.shards) {
		reader.Resume(shard, 0)
		verdictReader.Resume(shard, 0)
	}
	r.follow("the reader", func(ctx context.Context) error {
		return r.consumer.ReadReadings(ctx, client.ReadOptions{Concurrent: true, OnStream: reader.ServedBy}, func(b *api.ReadingBatch) error {
			reader.Readings(time.Now(), b)
			r.keepHandMadeReadings(b)
			if b.Children != nil {
				r.sealed.Store(b.Shard, b.Children)
			}
			return r.advance(r.readings, b.Shard, b.NextOffset)
		})
	})
	r.follow("the verdict reader", func(ctx context.Context) error {
		return r.consumer.ReadVerdicts(ctx, client.ReadOptions{Concurrent: true, OnStream: verdictReader.ServedBy}, func(b *api.VerdictBatch) error {
			verdictReader.Verdicts(time.Now(), b)
			r.keepHandMadeVerdicts(b)
			return r.advance(r.verdicts, b.Shard, b.NextOffset)
		})
	})
	for _, n := range r.nodes {
		r.witness(n)
	}
	r.awaitFirstBatches(r.readings, r.verdicts)
	if !r.unregistered {
		r.registerConsumers()
	}
}

func (r *rig) registerConsumers() {
	_, err := r.consumer.Register(r.ctx, archive)
	r.must(err)
	subscription := r.history.Subscription("test/main")
	r.follow("the subscription", func(ctx context.Context) error {
		return r.consumer.NewSubscription("test/main", client.SubscribeOptions{Concurrent: true}).Run(ctx, func(b *api.ReadingBatch) error {
			subscription.Readings(time.Now(), b)
			return r.advance(r.subscribed, b.Shard, b.NextOffset)
		})
	})
	r.awaitFirstBatches(r.subscribed)
}

func (r *rig) awaitFirstBatches(consumers ...client.Cursors) {
	for _, cursors := range consumers {
		if !within(patience, func() bool { return len(r.snapshot(cursors)) == r.shards }) {
			r.Fatalf("a consumer has heard from only these shards: %v", r.snapshot(cursors))
		}
	}
}

func (f *feeds) advance(cursors client.Cursors, shard uint32, next uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	cursors[shard] = next
	return nil
}

func (f *feeds) snapshot(cursors client.Cursors) client.Cursors {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(cursors)
}

func (f *feeds) readingCursors() client.Cursors { return f.snapshot(f.readings) }

func (f *feeds) isSealed(shard uint32) bool {
	_, sealed := f.sealed.Load(shard)
	return sealed
}

// dial opens a bare connection to one node.
func (n *node) dial(id pki.Identity, more ...grpc.DialOption) *grpc.ClientConn {
	r := n.rig
	conn, err := grpc.NewClient(n.address, append(more,
		grpc.WithTransportCredentials(credentials.NewTLS(r.credential(id).ClientTLS())),
		grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{})),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}))...)
	r.must(err)
	r.Cleanup(func() { conn.Close() })
	return conn
}

type batch[B any] interface {
	*B
	GetNextOffset() uint64
	GetHistory() uint64
	GetChildren() []uint32
}

type openFeed[B any] func(context.Context, *api.ReadRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[B], error)

// oldest stands for the first offset that a node keeps.
var oldest *uint64

// children ends the reading of a sealed shard.
type children []uint32

func (c children) Error() string { return fmt.Sprint("the shard goes on in ", []uint32(c)) }

// readFromNode follows one shard's feed on one node, until done accepts the
// cursor, or the error is its children. It tries again after UNAVAILABLE.
func readFromNode[B any, P batch[B]](ctx context.Context, open openFeed[B], shard uint32, from *uint64, record func(time.Time, *B), done func(next uint64) bool) error {
	var history uint64
	for {
		request := &api.ReadRequest{ShardsFromOldest: []uint32{shard}}
		if from != oldest {
			request = &api.ReadRequest{Cursors: []*api.Cursor{{Shard: shard, Offset: *from, History: history}}}
		}
		request.FollowsSplits = true
		streaming, cancel := context.WithCancel(ctx)
		stream, err := open(streaming, request)
		for err == nil {
			var b *B
			b, err = stream.Recv()
			if err != nil {
				break
			}
			record(time.Now(), b)
			next := P(b).GetNextOffset()
			from, history = &next, P(b).GetHistory()
			if done(next) {
				cancel()
				return nil
			} else if P(b).GetChildren() != nil {
				cancel()
				return children(P(b).GetChildren())
			}
		}
		cancel()
		if status.Code(err) != codes.Unavailable {
			return fmt.Errorf("at %v: %w", request, err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// readVerdictsFromNode begins again if a small disk ages verdicts out under it.
func (r *rig) readVerdictsFromNode(ctx context.Context, feed api.FeedClient, name string, shard uint32, done func(uint64) bool) error {
	from := oldest
	if attached() && r.diskBytes == 0 { // no verdict is as old as --history, whatever the nodes' clocks say
		from = new(uint64)
	}
	for {
		err := readFromNode(ctx, feed.ReadVerdicts, shard, from, r.history.VerdictReader(name).Verdicts, done)
		if r.diskBytes == 0 || status.Code(err) != codes.OutOfRange {
			return err
		}
	}
}

func (r *rig) witness(n *node) {
	if r.unwitnessed {
		return
	}
	feed, name := api.NewFeedClient(n.dial(consumerIdentity)), fmt.Sprintf("on node %d", n.id)
	never := func(uint64) bool { return false }
	for shard := range uint32(r.shards) {
		r.follow("the witness of readings "+name, withDescendants(shard, func(ctx context.Context, shard uint32) error {
			return readFromNode(ctx, feed.ReadReadings, shard, oldest, r.history.Reader(name).Readings, never)
		}))
		r.follow("the witness of verdicts "+name, withDescendants(shard, func(ctx context.Context, shard uint32) error {
			return r.readVerdictsFromNode(ctx, feed, name, shard, never)
		}))
	}
}

func withDescendants(shard uint32, read func(context.Context, uint32) error) func(context.Context) error {
	return func(ctx context.Context) error {
		var next children
		if err := read(ctx, shard); !errors.As(err, &next) {
			return err
		}
		reads, ctx := errgroup.WithContext(ctx)
		for _, child := range next {
			reads.Go(func() error { return withDescendants(child, read)(ctx) })
		}
		return reads.Wait()
	}
}

// checkFeedsComplete requires that the consumers reach the end of each feed, and
// that every running holder of a shard can give its feeds again, unchanged.
func (r *rig) checkFeedsComplete() {
	r.await("the consumers have reached the end of every feed", patience, func() bool {
		state, err := r.consumer.GetConsumer(r.ctx, archive)
		subscribed, read := r.snapshot(r.subscribed), r.readingCursors()
		return err == nil && !slices.ContainsFunc(state.Unconfirmed, func(s *api.Span) bool {
			return read[s.Shard] != s.To || subscribed[s.Shard] != s.To
		})
	})
	for _, n := range r.shuffled() {
		r.checkFeedsOn(n)
	}
}

// checkFeedsOn reads a node's feeds afresh, as far as the consumers have come.
// Every reading that the archive has not confirmed must be there.
func (r *rig) checkFeedsOn(n *node) {
	topology, err := r.admin.Topology(r.ctx)
	r.must(err)
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	readings, verdicts := r.readingCursors(), r.snapshot(r.verdicts)
	state, err := r.consumer.GetConsumer(r.ctx, archive)
	r.must(err)
	feed, name := api.NewFeedClient(n.dial(consumerIdentity)), fmt.Sprintf("afresh on node %d", n.id)
	checkErasures := r.erasuresCheck(n)
	var reads errgroup.Group
	for _, unconfirmed := range state.Unconfirmed {
		shard := unconfirmed.Shard
		if !slices.Contains(topology.Shards[shard].Nodes, n.id) {
			continue
		}
		reads.Go(func() error {
			reader := r.history.Reader(name)
			reader.Resume(shard, unconfirmed.From)
			record := func(at time.Time, b *api.ReadingBatch) {
				reader.Readings(at, b)
				checkErasures(b)
			}
			return readFromNode(ctx, feed.ReadReadings, shard, &unconfirmed.From, record, func(next uint64) bool { return next >= readings[shard] })
		})
		reads.Go(func() error {
			return r.readVerdictsFromNode(ctx, feed, name, shard, func(next uint64) bool { return next >= verdicts[shard] })
		})
	}
	if err := reads.Wait(); err != nil || len(state.Unconfirmed) != len(shardmap.Of(topology).All()) {
		r.Errorf("read %d shards' feeds afresh on node %d: %v", len(state.Unconfirmed), n.id, err)
	}
}
