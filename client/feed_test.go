package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

const fakeShards = 6

// fakeFeed serves endless feeds, three readings a batch, on three nodes.
type fakeFeed struct {
	blankTickets
	nodes    []*fakeNode
	topology *api.Topology
	tamper   func(*api.ReadingBatch) error
	stuck    atomic.Bool

	mu        sync.Mutex
	holder    uint64
	sent      [fakeShards]uint64 // under the one subscription
	confirmed [fakeShards]uint64
	doubt     map[[2]uint64]bool // by shard and offset
}

func newFakeFeed(t *testing.T, tamper func(*api.ReadingBatch) error) (*fakeFeed, *Client) {
	t.Parallel()
	f := &fakeFeed{tamper: tamper, doubt: map[[2]uint64]bool{}}
	var members []*api.Node
	for id := range uint32(3) {
		f.nodes = append(f.nodes, newFakeNode(t))
		members = append(members, &api.Node{Id: id + 1, Address: f.nodes[id].address()})
	}
	f.topology = must(topology.Genesis(members, fakeShards, 40))
	for _, n := range f.nodes {
		n.serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, f) })
	}
	c := must(New(credentialFor("consumer:c", f.nodes...), Options{}))
	t.Cleanup(c.Close)
	return f, c
}

func (f *fakeFeed) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	return f.topology, nil
}

func (*fakeFeed) Register(context.Context, *api.ConsumerRequest) (*api.Consumer, error) {
	return &api.Consumer{Holder: 1}, nil
}

func batchOf(shard uint32, from, to uint64) *api.ReadingBatch {
	b := &api.ReadingBatch{Shard: shard, NextOffset: to}
	for offset := from; offset < to; offset++ {
		b.Readings = append(b.Readings, &api.Reading{Offset: offset})
	}
	return b
}

func (f *fakeFeed) ReadReadings(r *api.ReadRequest, stream api.Feed_ReadReadingsServer) error {
	at := &api.Cursor{}
	switch {
	case len(r.Cursors) > 0:
		at = r.Cursors[0]
	case len(r.ShardsFromNewest) > 0:
		at = &api.Cursor{Shard: r.ShardsFromNewest[0], Offset: 1000}
	default:
		at.Shard = r.ShardsFromOldest[0]
	}
	for size := uint64(0); sleep(stream.Context(), time.Millisecond); size = 3 {
		b := batchOf(at.Shard, at.Offset, at.Offset+size)
		at.Offset += size
		if f.tamper != nil {
			if err := f.tamper(b); err != nil {
				return err
			}
		}
		if err := stream.Send(b); err != nil {
			return err
		}
	}
	return nil
}

func (f *fakeFeed) Subscribe(r *api.SubscribeRequest, stream api.Feed_SubscribeServer) error {
	f.mu.Lock()
	var shard uint32
	if len(r.Take) > 0 {
		shard, f.holder = r.Take[0], r.Holder
	} else {
		shard = r.Resume[0].Shard
		f.confirmed[shard] = max(f.confirmed[shard], r.Resume[0].Offset)
	}
	for ; f.confirmed[shard] < f.sent[shard]; f.confirmed[shard]++ {
		f.doubt[[2]uint64{uint64(shard), f.confirmed[shard]}] = true
	}
	at := f.sent[shard]
	f.mu.Unlock()
	for size := uint64(0); sleep(stream.Context(), time.Millisecond); size = 3 {
		f.mu.Lock()
		fenced, stale := f.holder != r.Holder, f.sent[shard] != at
		if !fenced && !stale {
			f.sent[shard] += size
		}
		f.mu.Unlock()
		if fenced {
			return status.Error(codes.Aborted, "taken")
		} else if stale {
			return status.Error(codes.Unavailable, "stale")
		}
		b := batchOf(shard, at, at+size)
		at += size
		if f.tamper != nil {
			if err := f.tamper(b); err != nil {
				return err
			}
		}
		if err := stream.Send(b); err != nil || r.Stopping {
			return err
		}
	}
	return nil
}

func (f *fakeFeed) Replay(r *api.ReplayRequest, stream api.Feed_ReplayServer) error {
	b := batchOf(r.Span.Shard, r.Span.From, r.Span.To)
	b.Replay = true
	return stream.Send(b)
}

func (f *fakeFeed) Confirm(_ context.Context, r *api.ConfirmRequest) (*api.ConfirmResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range r.Cursors {
		f.confirmed[c.Shard] = max(f.confirmed[c.Shard], c.Offset)
	}
	return &api.ConfirmResponse{}, nil
}

func (f *fakeFeed) Settle(_ context.Context, r *api.SettleRequest) (*api.SettleResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range r.Spans {
		for offset := s.From; offset < s.To; offset++ {
			delete(f.doubt, [2]uint64{uint64(s.Shard), offset})
		}
	}
	return &api.SettleResponse{}, nil
}

var errEnough = errors.New("enough")

// sequence checks that a handler gets each offset once, in order.
type sequence struct {
	t    *testing.T
	next Cursors
}

func (s sequence) take(b *api.ReadingBatch) {
	for _, r := range b.Readings {
		if r.Offset != s.next[b.Shard] {
			s.t.Errorf("shard %d: got offset %d, want %d", b.Shard, r.Offset, s.next[b.Shard])
		}
		s.next[b.Shard] = r.Offset + 1
	}
}

// reached counts the shards that have got to an offset.
func (s sequence) reached(offset uint64) (shards int) {
	for _, next := range s.next {
		if next >= offset {
			shards++
		}
	}
	return shards
}

func TestReadingOutlivesAPausedAndADeadNode(t *testing.T) {
	f, c := newFakeFeed(t, nil)
	seq := sequence{t, Cursors{2: 10}}
	var goal uint64
	faults := []func(){func() { f.nodes[0].paused.Store(true) }, f.nodes[1].kill}
	err := c.ReadReadings(deadline(t), ReadOptions{Cursors: seq.next}, func(b *api.ReadingBatch) error {
		seq.take(b)
		if seq.reached(goal+30) < fakeShards {
			return nil
		}
		if len(faults) == 0 {
			return errEnough
		}
		faults[0]()
		faults, goal = faults[1:], seq.next[b.Shard]+600
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Fatal(err)
	}
}

func TestAShardThatNobodyServesStopsNoOther(t *testing.T) {
	_, c := newFakeFeed(t, func(b *api.ReadingBatch) error {
		if b.Shard == 3 {
			return status.Error(codes.Unavailable, "no leader")
		}
		return nil
	})
	seq := sequence{t, Cursors{1: 1000, 5: 1000}}
	err := c.ReadReadings(deadline(t), ReadOptions{Start: Newest, Share: Share{1, 2}}, func(b *api.ReadingBatch) error {
		seq.take(b)
		if seq.reached(1300) == 2 {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) || len(seq.next) != 2 {
		t.Fatal(err, seq.next)
	}
}

func TestReadingEndsOnWhatNoRetryCures(t *testing.T) {
	handlersOwn := status.Error(codes.Unavailable, "the handler's database is down")
	for want, tamper := range map[string]func(*api.ReadingBatch) error{
		"offset 0 was due": func(b *api.ReadingBatch) error { b.NextOffset += uint64(len(b.Readings)); return nil },
		"no longer kept":   func(*api.ReadingBatch) error { return status.Error(codes.OutOfRange, "no longer kept") },
		"database is down": nil,
	} {
		t.Run(want, func(t *testing.T) {
			_, c := newFakeFeed(t, tamper)
			err := c.ReadReadings(deadline(t), ReadOptions{}, func(b *api.ReadingBatch) error {
				if len(b.Readings) > 0 {
					return handlersOwn
				}
				return nil
			})
			if !strings.Contains(err.Error(), want) || (status.Code(err) == codes.OutOfRange) != (want == "no longer kept") {
				t.Errorf("got %v, with code %v", err, status.Code(err))
			}
		})
	}
}

func TestBrokenStreamsLeaveALiveHolderNoGapAndNoDoubt(t *testing.T) {
	for name, manual := range map[string]bool{"automatic": false, "manual": true} {
		t.Run(name, func(t *testing.T) {
			var batches atomic.Int32
			f, c := newFakeFeed(t, func(*api.ReadingBatch) error {
				if batches.Add(1)%29 == 0 {
					return status.Error(codes.Unavailable, "lost after the position was committed")
				}
				return nil
			})
			ctx, stop := context.WithCancel(deadline(t))
			defer stop()
			seq, replays, last := sequence{t, Cursors{}}, 0, map[uint32]*api.ReadingBatch{}
			s := c.NewSubscription("c", SubscribeOptions{ManualConfirm: manual})
			err := s.Run(ctx, func(b *api.ReadingBatch) error {
				if last[b.Shard] == nil {
					seq.next[b.Shard] = b.NextOffset
				} else if manual {
					s.Confirm(last[b.Shard]) // always a batch behind
				}
				last[b.Shard] = b
				if b.Replay {
					replays++
				}
				seq.take(b)
				if seq.reached(300) == fakeShards {
					stop()
				}
				return nil
			})
			for _, b := range last {
				s.Confirm(b)
			}
			check(t, s.Flush(deadline(t)))
			if !errors.Is(err, context.Canceled) || replays == 0 {
				t.Fatalf("%v, after %d replays", err, replays)
			}
			f.mu.Lock()
			defer f.mu.Unlock()
			for key := range f.doubt {
				if key[1] < seq.next[uint32(key[0])] {
					t.Errorf("%v was handled, and is in doubt", key)
				}
			}
			for shard, next := range seq.next {
				if f.confirmed[shard] < next {
					t.Errorf("shard %d: handled to %d, confirmed to %d", shard, next, f.confirmed[shard])
				}
			}
		})
	}
}

func TestAnotherClustersCredentialFailsAtOnce(t *testing.T) {
	f, _ := newFakeFeed(t, nil)
	foreign := must(must(pki.NewAuthority()).Issue(pki.Identity{Role: pki.Admin, Name: "a"}, topology.Addresses(f.topology), time.Hour))
	c := must(New(foreign, Options{Patience: time.Hour}))
	defer c.Close()
	if _, err := c.Topology(deadline(t)); err == nil || errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "unknown authority") {
		t.Errorf("got %v", err)
	}
}

func TestAClientThatHasBeenServedOutwaitsItsCredentialsExpiry(t *testing.T) {
	f, _ := newFakeFeed(t, nil)
	ctx, cancel := context.WithCancel(deadline(t))
	defer cancel()
	var tries atomic.Int32
	expired := must(authority.Issue(pki.Identity{Role: pki.Consumer, Name: "c"}, topology.Addresses(f.topology), -time.Minute))
	c := newWithin(t.Context(), expired, Options{Patience: time.Hour, OnRetry: func(error) {
		if int(tries.Add(1)) > 8*len(f.nodes) {
			cancel()
		}
	}})
	defer c.Close()
	c.learn(f.topology)
	if _, err := c.Topology(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("after %d tries: %v", tries.Load(), err)
	}
}

func FuzzShare(f *testing.F) {
	for _, seed := range []string{"1/1", "2/3", "0/3", "4/3", "1/2x"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var s Share
		if s.UnmarshalText([]byte(text)) == nil && (s.Index < 0 || s.Index >= s.Count) {
			t.Errorf("%q gave %v", text, s)
		}
	})
}

// faultyFeed is a node whose streams fail, where fault says so.
type faultyFeed struct {
	*fakeFeed
	node  int
	fault func(node int) error
}

func (f faultyFeed) ReadReadings(r *api.ReadRequest, stream api.Feed_ReadReadingsServer) error {
	if err := f.fault(f.node); err != nil {
		return err
	}
	return f.fakeFeed.ReadReadings(r, stream)
}

// readDespite reads the first batch of shard 0. The nodes are counted from 0, in the order of its placement.
func readDespite(t *testing.T, options Options, fault func(node int) error) {
	t.Parallel()
	f := new(fakeFeed)
	var members []*api.Node
	for id := range uint32(3) {
		f.nodes = append(f.nodes, newFakeNode(t))
		members = append(members, &api.Node{Id: id + 1, Address: f.nodes[id].address()})
	}
	f.topology = must(topology.Genesis(members, 1, 40))
	for place, id := range f.topology.Shards[0].Nodes {
		f.nodes[id-1].serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, faultyFeed{f, place, fault}) })
	}
	c := must(New(credentialFor("consumer:c", f.nodes...), options))
	defer c.Close()
	if err := c.ReadReadings(deadline(t), ReadOptions{}, func(*api.ReadingBatch) error { return errEnough }); !errors.Is(err, errEnough) {
		t.Error(err)
	}
}

func TestAReaderLeavesANodeThatIsSlowToFail(t *testing.T) {
	readDespite(t, Options{}, func(node int) error {
		if node > 0 {
			return nil
		}
		time.Sleep(2*silenceLimit + 100*time.Millisecond)
		return status.Error(codes.Unavailable, "input/output error")
	})
}

func TestAReaderWaitsForTheNodeThatStillHasItsCursor(t *testing.T) {
	var asked atomic.Int32
	readDespite(t, Options{}, func(node int) error {
		switch {
		case node == 0:
			return status.Error(codes.OutOfRange, "no longer kept")
		case asked.Add(1) < 5:
			return status.Error(codes.Unavailable, "an election")
		}
		return nil
	})
}

func TestAReaderSaysWhyNoNodeServesIt(t *testing.T) {
	var told atomic.Bool
	readDespite(t, Options{OnStall: func(err error) { told.Store(strings.Contains(err.Error(), "a block is damaged")) }}, func(int) error {
		if told.Load() {
			return nil
		}
		return status.Error(codes.Unavailable, "a block is damaged")
	})
}
