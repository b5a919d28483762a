package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

const afterLoss, lossHistory = 1 << api.EraShift, 77

// A splitStage is how far an undoneFeed has come.
type splitStage int

const (
	splitOnce  splitStage = iota // shard 0 has three readings, and its children 2 and 3 as many each
	reopened                     // it has three more after a loss, and they are not served
	splitAgain                   // they have three new ones
)

// undoneFeed is one shard whose split a loss undoes.
type undoneFeed struct {
	blankTickets
	split   *api.Topology
	absence codes.Code // of a child that is not served
	unbegun bool       // the first children never are

	mu              sync.Mutex
	stage           splitStage
	sent, confirmed Cursors
}

func newUndoneFeed(t *testing.T, absence codes.Code, unbegun bool) (*undoneFeed, *Client) {
	t.Parallel()
	node := newFakeNode(t)
	top := must(topology.Genesis([]*api.Node{{Id: 1, Address: node.address()}, {Id: 2, Address: "127.0.0.1:1"}, {Id: 3, Address: "127.0.0.1:2"}}, 1, 40))
	top = must(topology.Apply(top, &api.TopologyChange{Change: &api.TopologyChange_Split{Split: &api.Split{Shards: []uint32{0}}}}))
	top = must(topology.Seal(top, 0, []uint32{2, 3}))
	top.Nodes = top.Nodes[:1]
	for _, shard := range top.Shards {
		shard.Nodes = []uint32{1}
	}
	f := &undoneFeed{split: top, absence: absence, unbegun: unbegun, sent: Cursors{}, confirmed: Cursors{}}
	node.serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, f) })
	c := must(New(credentialFor("consumer:c", node), Options{}))
	t.Cleanup(c.Close)
	return f, c
}

func (f *undoneFeed) reach(stage splitStage) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stage == splitOnce {
		f.sent, f.confirmed = Cursors{0: f.sent[0]}, Cursors{0: f.confirmed[0]}
	}
	f.stage = stage
}

func (f *undoneFeed) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stage == splitOnce {
		return f.split, nil
	}
	return topology.WithHistories(f.split, []*api.History{{Name: lossHistory, Era: 1}}), nil
}

// after returns the batch that follows an offset, which is empty if it is a stream's first.
func (f *undoneFeed) after(shard uint32, at uint64, first bool) (*api.ReadingBatch, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if shard != 0 && f.stage == splitOnce && f.unbegun {
		return nil, status.Error(codes.Unavailable, "no leader")
	} else if shard != 0 && f.stage == reopened {
		return nil, status.Error(f.absence, "not served")
	}
	end, b := uint64(3), batchOf(shard, at, at)
	if f.stage != splitOnce {
		end += afterLoss
	}
	switch {
	case first || at == end:
	case f.stage == splitOnce || shard == 0 && at < 3:
		b = batchOf(shard, at, 3)
	default:
		b = batchOf(shard, afterLoss, end)
	}
	if b.EndOffset, b.Sealed = end, shard == 0 && f.stage != reopened; b.NextOffset > afterLoss {
		b.History = lossHistory
	}
	if b.Sealed && b.NextOffset == end && !first {
		b.Children = []uint32{2, 3}
	}
	f.sent[shard] = b.NextOffset
	return b, nil
}

func (f *undoneFeed) serve(stream api.Feed_SubscribeServer, shard uint32, at uint64, stopping bool) error {
	for first := true; sleep(stream.Context(), 5*time.Millisecond); first = false {
		b, err := f.after(shard, at, first)
		if err == nil {
			at, err = b.NextOffset, stream.Send(b)
		}
		if err != nil || stopping || b.Children != nil {
			return err
		}
	}
	return nil
}

func (f *undoneFeed) Subscribe(r *api.SubscribeRequest, stream api.Feed_SubscribeServer) error {
	shard := slices.Concat(r.Take, []uint32{append(r.Resume, nil)[0].GetShard()})[0]
	f.mu.Lock()
	at := f.sent[shard]
	f.mu.Unlock()
	return f.serve(stream, shard, at, r.Stopping)
}

func (f *undoneFeed) ReadReadings(r *api.ReadRequest, stream api.Feed_ReadReadingsServer) error {
	return f.serve(stream, r.Cursors[0].Shard, r.Cursors[0].Offset, false)
}

func (*undoneFeed) Replay(r *api.ReplayRequest, stream api.Feed_ReplayServer) error {
	b := batchOf(r.Span.Shard, r.Span.To-3, r.Span.To)
	if b.NextOffset > afterLoss {
		b.History = lossHistory
	}
	return stream.Send(b)
}

func (*undoneFeed) Register(context.Context, *api.ConsumerRequest) (*api.Consumer, error) {
	return &api.Consumer{Holder: 1}, nil
}

func (f *undoneFeed) Confirm(_ context.Context, r *api.ConfirmRequest) (*api.ConfirmResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := r.Cursors[0]
	if c.Shard != 0 && f.stage == reopened {
		return nil, status.Error(f.absence, "not served")
	}
	f.confirmed[c.Shard] = max(f.confirmed[c.Shard], c.Offset)
	return &api.ConfirmResponse{}, nil
}

func (*undoneFeed) Release(context.Context, *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	return &api.ReleaseResponse{}, nil
}

func (*undoneFeed) Settle(context.Context, *api.SettleRequest) (*api.SettleResponse, error) {
	return &api.SettleResponse{}, nil
}

// arrivals has the batches with readings that a reader is handed.
type arrivals struct {
	t       *testing.T
	ctx     context.Context
	batches chan *api.ReadingBatch
}

func arrivalsOf(t *testing.T, read func(context.Context, func(*api.ReadingBatch) error) error) arrivals {
	ctx, stop := context.WithCancelCause(deadline(t))
	a, ended := arrivals{t, ctx, make(chan *api.ReadingBatch, 100)}, make(chan struct{})
	go func() {
		defer close(ended)
		stop(read(ctx, func(b *api.ReadingBatch) error {
			if len(b.Readings) > 0 {
				a.batches <- b
			}
			return nil
		}))
	}()
	t.Cleanup(func() { stop(nil); <-ended })
	return a
}

// expect returns the next batches, which must be one for each of some cursors, and end there.
func (a arrivals) expect(ends Cursors) (got []*api.ReadingBatch) {
	a.t.Helper()
	for len(ends) > 0 {
		select {
		case b := <-a.batches:
			if ends[b.Shard] != b.NextOffset {
				a.t.Fatalf("shard %d came up to %d, when %v was due", b.Shard, b.NextOffset, ends)
			}
			delete(ends, b.Shard)
			got = append(got, b)
		case <-a.ctx.Done():
			a.t.Fatalf("%v never came: %v", ends, context.Cause(a.ctx))
		}
	}
	return got
}

func TestASubscriptionGoesBackToAParentThatALossHasOpenedAgain(t *testing.T) {
	for _, c := range []struct {
		absence        codes.Code
		unbegun, quick bool // quick splits it again before the holder has looked
	}{
		{codes.Unavailable, false, false}, {codes.Unavailable, true, false}, {codes.InvalidArgument, false, false},
		{codes.InvalidArgument, true, false}, {codes.Unavailable, false, true}, {codes.Unavailable, true, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			f, client := newUndoneFeed(t, c.absence, c.unbegun)
			s := client.NewSubscription("c", SubscribeOptions{ManualConfirm: true})
			a := arrivalsOf(t, s.Run)
			inHand := a.expect(Cursors{0: 3})
			if !c.unbegun {
				inHand = append(inHand, a.expect(Cursors{2: 3, 3: 3})...)
			}
			f.reach(map[bool]splitStage{false: reopened, true: splitAgain}[c.quick])
			for _, b := range append(inHand, a.expect(Cursors{0: afterLoss + 3})...) {
				s.Confirm(b)
			}
			check(t, s.Flush(a.ctx)) // which no lost child may hold up
			f.reach(splitAgain)
			for _, b := range a.expect(Cursors{2: afterLoss + 3, 3: afterLoss + 3}) {
				s.Confirm(b)
			}
			check(t, s.Flush(a.ctx))
			f.mu.Lock()
			defer f.mu.Unlock()
			if !maps.Equal(f.confirmed, Cursors{0: afterLoss + 3, 2: afterLoss + 3, 3: afterLoss + 3}) {
				t.Errorf("it confirmed %v", f.confirmed)
			}
		})
	}
}

func TestAReaderDoesNotWaitForTheChildrenOfASplitThatALossHasUndone(t *testing.T) {
	f, c := newUndoneFeed(t, codes.Unavailable, false)
	a := arrivalsOf(t, func(ctx context.Context, handle func(*api.ReadingBatch) error) error {
		return c.ReadReadings(ctx, ReadOptions{Cursors: Cursors{0: 0}}, handle)
	})
	a.expect(Cursors{0: 3})
	a.expect(Cursors{2: 3, 3: 3})
	f.reach(reopened)
	a.expect(Cursors{0: afterLoss + 3})
}
