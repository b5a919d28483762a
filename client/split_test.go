package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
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
)

// The family of shard 0 in a splitFeed: 3 and 4 are its children, and 5 and 6 those of 4. Number 2 is the metadata group.
var childrenOf = map[uint32][]uint32{0: {3, 4}, 4: {5, 6}}

const splitOldest, splitEnd = 3, 30

// splitFeed is two shards, each with the readings from splitOldest up to splitEnd. The first has been split twice.
// Every seventh batch is lost with its stream.
type splitFeed struct {
	blankTickets
	topology atomic.Pointer[api.Topology]
	// sealsLate hides that a shard is sealed until its last batch, as if it were split while it is read.
	sealsLate bool
	batches   atomic.Int32
	// expired is how many more of each shard's readings are gone. With emptied, a sealed shard has none left.
	expired atomic.Uint64
	emptied bool
	// restored, once set, serves in its place.
	restored atomic.Pointer[func(*api.Cursor, api.Feed_ReadReadingsServer) error]

	mu              sync.Mutex
	sent, confirmed Cursors
}

func newSplitFeed(t *testing.T, sealsLate bool) (*splitFeed, *Client) {
	t.Parallel()
	f := &splitFeed{sealsLate: sealsLate, sent: Cursors{}, confirmed: Cursors{}}
	var nodes []*fakeNode
	var members []*api.Node
	for id := range uint32(3) {
		nodes = append(nodes, newFakeNode(t))
		members = append(members, &api.Node{Id: id + 1, Address: nodes[id].address()})
		nodes[id].serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, f) })
	}
	top := must(topology.Genesis(members, 2, 40))
	f.topology.Store(top)
	c := must(New(credentialFor("consumer:c", nodes...), Options{}))
	t.Cleanup(c.Close)
	must(c.Topology(deadline(t))) // so the client begins with a topology from before the splits
	for _, parent := range []uint32{0, 4} {
		top = must(topology.Apply(top, &api.TopologyChange{Change: &api.TopologyChange_Split{Split: &api.Split{Shards: []uint32{parent}}}}))
		top = must(topology.Seal(top, parent, childrenOf[parent]))
	}
	f.topology.Store(top)
	return f, c
}

func (f *splitFeed) GetTopology(context.Context, *api.GetTopologyRequest) (*api.Topology, error) {
	return f.topology.Load(), nil
}

func (*splitFeed) Register(context.Context, *api.ConsumerRequest) (*api.Consumer, error) {
	return &api.Consumer{Holder: 1}, nil
}

func (f *splitFeed) serve(stream api.Feed_ReadReadingsServer, shard uint32, at uint64, claims bool) error {
	for size := uint64(0); sleep(stream.Context(), time.Millisecond); size = 3 {
		if f.restored.Load() != nil {
			return status.Error(codes.Unavailable, "the site is lost")
		}
		b := batchOf(shard, at, min(at+size, splitEnd))
		at, b.EndOffset = b.NextOffset, splitEnd
		if at == splitEnd && (size > 0 || !claims) {
			b.Children = childrenOf[shard]
		}
		b.Sealed = b.Children != nil || childrenOf[shard] != nil && !f.sealsLate
		f.mu.Lock()
		f.sent[shard] = max(f.sent[shard], at)
		f.mu.Unlock()
		if size > 0 && f.batches.Add(1)%7 == 0 {
			return status.Error(codes.Unavailable, "lost")
		}
		if err := stream.Send(b); err != nil || b.Children != nil {
			return err
		}
	}
	return nil
}

func (f *splitFeed) ReadReadings(r *api.ReadRequest, stream api.Feed_ReadReadingsServer) error {
	switch {
	case !r.FollowsSplits:
		return status.Error(codes.FailedPrecondition, "it would miss the children")
	case f.restored.Load() != nil:
		return (*f.restored.Load())(r.Cursors[0], stream)
	case len(r.Cursors) > 0 && (f.emptied || f.expired.Load() > 0) && r.Cursors[0].Shard > 1 && r.Cursors[0].Offset < splitOldest+f.expired.Load():
		return status.Error(codes.OutOfRange, "no longer kept")
	case len(r.Cursors) > 0:
		return f.serve(stream, r.Cursors[0].Shard, r.Cursors[0].Offset, false)
	case f.emptied && childrenOf[r.ShardsFromOldest[0]] != nil:
		return f.serve(stream, r.ShardsFromOldest[0], splitEnd, false)
	case len(r.ShardsFromNewest) > 0 && f.sealsLate:
		return f.serve(stream, r.ShardsFromNewest[0], splitEnd-6, false)
	case len(r.ShardsFromNewest) > 0:
		return f.serve(stream, r.ShardsFromNewest[0], splitEnd, false)
	}
	return f.serve(stream, r.ShardsFromOldest[0], splitOldest+f.expired.Load(), false)
}

func (f *splitFeed) Subscribe(r *api.SubscribeRequest, stream api.Feed_SubscribeServer) error {
	if !r.FollowsSplits {
		return status.Error(codes.FailedPrecondition, "it would miss the children")
	}
	shard := slices.Concat(r.Take, []uint32{append(r.Resume, nil)[0].GetShard()})[0]
	f.mu.Lock()
	at := f.sent[shard]
	f.mu.Unlock()
	if r.Stopping {
		return stream.Send(&api.ReadingBatch{Shard: shard, NextOffset: at, EndOffset: splitEnd, Sealed: childrenOf[shard] != nil})
	}
	return f.serve(stream, shard, at, true)
}

func (*splitFeed) Replay(r *api.ReplayRequest, stream api.Feed_ReplayServer) error {
	return stream.Send(batchOf(r.Span.Shard, r.Span.From, r.Span.To))
}

func (f *splitFeed) Confirm(_ context.Context, r *api.ConfirmRequest) (*api.ConfirmResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range r.Cursors {
		f.confirmed[c.Shard] = max(f.confirmed[c.Shard], c.Offset)
	}
	return &api.ConfirmResponse{}, nil
}

func (*splitFeed) Release(context.Context, *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	return &api.ReleaseResponse{}, nil
}

func (*splitFeed) Settle(context.Context, *api.SettleRequest) (*api.SettleResponse, error) {
	return &api.SettleResponse{}, nil
}

// descent is a handler that notes where each shard began, and checks that it came whole and after its parent.
type descent struct {
	t           *testing.T
	mu          sync.Mutex
	began, next Cursors
	read        map[uint32]bool // some readings have come
	newest      bool
}

func newDescent(t *testing.T) *descent {
	return &descent{t: t, began: Cursors{}, next: Cursors{}, read: map[uint32]bool{}}
}

func (d *descent) take(b *api.ReadingBatch) error {
	time.Sleep(time.Millisecond) // so that a child which did not wait would overtake
	d.mu.Lock()
	defer d.mu.Unlock()
	first := b.NextOffset - uint64(len(b.Readings))
	if len(b.Readings) > 0 {
		d.read[b.Shard] = true
	}
	next, begun := d.next[b.Shard]
	atEnd := !begun && first == splitEnd && d.newest // its children must then have their cursors before it has
	if !begun {
		d.began[b.Shard] = first
	} else if first != next {
		d.t.Errorf("shard %d went from %d to %d", b.Shard, next, first)
	}
	d.next[b.Shard] = b.NextOffset
	for _, child := range childrenOf[b.Shard] {
		if _, begun := d.next[child]; atEnd && !begun || !atEnd && d.read[child] {
			d.t.Errorf("shard %d came before its parent: %t", child, begun)
		}
	}
	return nil
}

func (d *descent) check(began Cursors) {
	if !maps.Equal(d.began, began) || slices.ContainsFunc(slices.Collect(maps.Values(d.next)), func(next uint64) bool { return next != splitEnd }) {
		d.t.Errorf("the shards were read from %v to %v, and not from %v to their ends", d.began, d.next, began)
	}
}

func TestAReaderFinishesAParentAndThenReadsItsChildren(t *testing.T) {
	for name, c := range map[string]struct {
		options   ReadOptions
		sealsLate bool
		began     Cursors
	}{
		"all that is kept":           {ReadOptions{}, false, Cursors{0: 3, 1: 3, 3: 3, 4: 3, 5: 3, 6: 3}},
		"from cursors before":        {ReadOptions{Cursors: Cursors{0: 9, 1: 12}, Start: Newest}, false, Cursors{0: 9, 1: 12, 3: 0, 4: 0, 5: 0, 6: 0}},
		"from cursors between":       {ReadOptions{Cursors: Cursors{0: 30, 1: 12, 3: 6}}, false, Cursors{0: 30, 1: 12, 3: 6, 4: 0, 5: 0, 6: 0}},
		"from the newest":            {ReadOptions{Start: Newest}, false, Cursors{0: 30, 1: 30, 3: 30, 4: 30, 5: 30, 6: 30}},
		"from the children's alone":  {ReadOptions{Cursors: Cursors{1: 12, 3: 15, 5: 18, 6: 21}}, false, Cursors{1: 12, 3: 15, 5: 18, 6: 21}},
		"the newest, and then split": {ReadOptions{Start: Newest}, true, Cursors{0: 24, 1: 24, 3: 0, 4: 0, 5: 0, 6: 0}},
		"the share that was split":   {ReadOptions{Share: Share{0, 2}}, false, Cursors{0: 3, 3: 3, 4: 3, 5: 3, 6: 3}},
		"the other share":            {ReadOptions{Share: Share{1, 2}}, false, Cursors{1: 3}},
		"a parent and its children":  {ReadOptions{Shards: []uint32{5, 4, 6, 4}}, false, Cursors{4: 3, 5: 3, 6: 3}},
		"one child":                  {ReadOptions{Shards: []uint32{4}}, false, Cursors{4: 3, 5: 3, 6: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			_, client := newSplitFeed(t, c.sealsLate)
			d := newDescent(t)
			c.options.Concurrent, c.options.ToEnd, d.newest = true, true, c.options.Start == Newest
			check(t, client.ReadReadings(deadline(t), c.options, d.take))
			d.check(c.began)
		})
	}
}

func TestASubscriptionTakesTheChildrenAndConfirmsTheirParents(t *testing.T) {
	f, c := newSplitFeed(t, false)
	d := newDescent(t)
	check(t, c.NewSubscription("c", SubscribeOptions{Concurrent: true, ToEnd: true}).Run(deadline(t), d.take))
	d.check(Cursors{0: 0, 1: 0, 3: 0, 4: 0, 5: 0, 6: 0})
	f.mu.Lock()
	defer f.mu.Unlock()
	if !maps.Equal(f.confirmed, d.next) {
		t.Errorf("it confirmed %v", f.confirmed)
	}
}

func TestAReaderGoesBackToAParentThatARestoreHasOpenedAgain(t *testing.T) {
	const era = 1 << api.EraShift
	for name, child := range map[string]func(*api.Cursor, api.Feed_ReadReadingsServer) error{
		"its children are gone": func(*api.Cursor, api.Feed_ReadReadingsServer) error {
			return status.Error(codes.InvalidArgument, "there is no such shard")
		},
		"it has been split again": func(at *api.Cursor, stream api.Feed_ReadReadingsServer) error {
			return stream.Send(batchOf(at.Shard, era, era+1))
		},
	} {
		restoreWhen := func(t *testing.T, due func(*api.ReadingBatch) bool) {
			f, c := newSplitFeed(t, false)
			restored := func(at *api.Cursor, stream api.Feed_ReadReadingsServer) error {
				if at.Shard != 4 {
					return child(at, stream)
				}
				return stream.Send(batchOf(4, era, era+1))
			}
			err := c.ReadReadings(deadline(t), ReadOptions{Shards: []uint32{4}}, func(b *api.ReadingBatch) error {
				if due(b) {
					f.restored.Store(&restored)
				}
				if b.NextOffset > era {
					return fmt.Errorf("shard %d came first", b.Shard)
				}
				return nil
			})
			if err.Error() != "shard 4 came first" {
				t.Error(err)
			}
		}
		for when, due := range map[string]func(*api.ReadingBatch) bool{
			"once all have cursors":      func(b *api.ReadingBatch) bool { return b.Shard == 6 },
			"at the parent's last batch": func(b *api.ReadingBatch) bool { return b.Children != nil },
			"while a child is read":      func(b *api.ReadingBatch) bool { return b.Shard != 4 && len(b.Readings) > 0 },
		} {
			t.Run(name+" "+when, func(t *testing.T) { restoreWhen(t, due) })
		}
	}
}

func TestAFailedLastBatchKeepsTheChildrenBack(t *testing.T) {
	_, c := newSplitFeed(t, false)
	err := c.ReadReadings(deadline(t), ReadOptions{Concurrent: true, ToEnd: true}, func(b *api.ReadingBatch) error {
		if b.Shard > 1 && len(b.Readings) > 0 {
			t.Errorf("shard %d was read", b.Shard)
		} else if b.Children != nil {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Error(err)
	}
}

func TestASpanIsInTheShareOfItsOldestAncestor(t *testing.T) {
	_, c := newSplitFeed(t, false)
	mine := must(c.InShare(deadline(t), Share{0, 2}, []*api.Span{{Shard: 1}, {Shard: 3}, {Shard: 5}}))
	if len(mine) != 2 || mine[0].Shard != 3 || mine[1].Shard != 5 {
		t.Errorf("got %v", mine)
	}
}

func TestAChildsReadingsDoNotExpireInSilenceWhileItsParentIsRead(t *testing.T) {
	f, c := newSplitFeed(t, false)
	err := c.ReadReadings(deadline(t), ReadOptions{Share: Share{0, 2}, ToEnd: true}, func(*api.ReadingBatch) error {
		f.expired.Store(6)
		return nil
	})
	if status.Code(err) != codes.OutOfRange {
		t.Errorf("got %v", err)
	}
}

func TestAFirstRunLongAfterASplitMayEndAtAnyBatch(t *testing.T) {
	f, c := newSplitFeed(t, false)
	f.emptied = true
	cursors, readings := Cursors{}, 0
	for batches, err := 1, errEnough; err != nil; batches++ { // each run gets a batch further
		left := batches
		err = c.ReadReadings(deadline(t), ReadOptions{Cursors: cursors, Share: Share{0, 2}, ToEnd: true}, func(b *api.ReadingBatch) error {
			if left--; left < 0 {
				return errEnough
			}
			cursors[b.Shard], readings = b.NextOffset, readings+len(b.Readings)
			return nil
		})
		if err != nil && !errors.Is(err, errEnough) {
			t.Fatalf("from %v: %v", cursors, err)
		}
	}
	if want := 3 * (splitEnd - splitOldest); readings != want {
		t.Errorf("%d readings came, not %d", readings, want)
	}
}

func TestAReaderThatResumesAtAParentsEndGoesBackToItAfterARestore(t *testing.T) {
	const era = 1 << api.EraShift
	f, c := newSplitFeed(t, false)
	splitAgain := func(at *api.Cursor, stream api.Feed_ReadReadingsServer) error {
		return stream.Send(batchOf(at.Shard, era, era+1))
	}
	parentFirst, childFirst := errors.New("the parent came first"), errors.New("it went on in a child, past the parent's new readings")
	err := c.ReadReadings(deadline(t), ReadOptions{Shards: []uint32{4}, Cursors: Cursors{4: splitEnd}}, func(b *api.ReadingBatch) error {
		switch {
		case b.Children != nil:
			f.restored.Store(&splitAgain)
		case b.NextOffset > era && b.Shard == 4:
			return parentFirst
		case b.NextOffset > era:
			return childFirst
		}
		return nil
	})
	if !errors.Is(err, parentFirst) {
		t.Error(err)
	}
}

func TestAChildMayBeginInALaterEraThanItsParentEnds(t *testing.T) {
	const era = 1 << api.EraShift
	f, c := newSplitFeed(t, false)
	f.restored.Store(new(func(at *api.Cursor, stream api.Feed_ReadReadingsServer) error {
		if at.Shard == 4 {
			return stream.Send(&api.ReadingBatch{Shard: 4, NextOffset: splitEnd, EndOffset: splitEnd, Sealed: true, Children: childrenOf[4]})
		}
		return stream.Send(batchOf(at.Shard, max(era, at.Offset), era+1))
	}))
	var shards []uint32
	check(t, c.ReadReadings(deadline(t), ReadOptions{Shards: []uint32{4}, Cursors: Cursors{4: splitEnd}, ToEnd: true}, func(b *api.ReadingBatch) error {
		shards = append(shards, b.Shard)
		return nil
	}))
	if slices.Sort(shards); !slices.Equal(shards, []uint32{4, 5, 6}) {
		t.Errorf("the batches were of shards %v", shards)
	}
}
