package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// Start says where to begin in a shard that has no cursor. It does not apply to the
// children of a shard that has one, or that splits while it is read: they are read whole.
type Start int

const (
	// Oldest begins at the first record that is still kept.
	Oldest Start = iota
	// Newest begins at the end of the feed.
	Newest
)

// ReadOptions says what to read. The zero value reads all that is kept.
type ReadOptions struct {
	// Cursors and Eras are those of the reader's Place.
	Cursors Cursors
	Eras    Eras
	// Consumer is the reader's name, if it is a forwarder whose store a restore may have read.
	Consumer string
	Start    Start
	Share    Share
	// Shards, if any, are read with their descendants in place of the Share.
	Shards []uint32
	// ToEnd makes the call return nil once every shard has been read as far as its
	// end as of the start, and perhaps a little further.
	ToEnd bool
	// Concurrent lets the handler run for several shards at once. Within a
	// shard it is always called in order, one batch at a time.
	Concurrent bool
	// ConfirmedRepeatsOnly keeps just the verdicts that have a phy_payload.
	ConfirmedRepeatsOnly bool
	// LateCleanCopiesOnly keeps the verdicts that have LateCleanCopy, though a node of release 0.7 sends all. They have no labels.
	LateCleanCopiesOnly bool
	// Stations, if any, keeps just those stations' verdicts, or the readings
	// with a reception from one of them. With either filter, a batch may be
	// empty and only move the cursor on.
	Stations []uint64
	// Selection, if set, has the nodes leave out most other records. A batch may then be empty too.
	Selection *api.Selection
	// WithTypes asks for the type of each reading's meter, which the batch's TypeOf gives.
	WithTypes bool
	// InDoubt says that the handler heeds a reading's InDoubt, which marks those that a lost cluster may have delivered before a
	// restore. Without it, reading ends with ErrInDoubt at the first, unless this call began after that restore, with no cursors.
	InDoubt bool
	// OnStream, if set, is told each time that a node is asked for a shard. The shard's next batches come from that node.
	OnStream func(shard uint32, server string)
}

// ReadReadings gives handle each reading once, in its shard's order, through
// any failure of nodes. Each shard's first batch may be empty, and tells where
// it begins. The handler may keep a batch.
//
// When a shard has been split, its last batch names its children, and their readings
// come after its own. So each meter's readings stay in order. Keep the parent's cursor too.
// A reader that begins after the split may get a child's first, empty batch sooner.
//
// It returns when ctx ends, handle fails, or a node refuses for good, as with
// OUT_OF_RANGE for a cursor that is no longer kept, or is of another history. It confirms nothing.
func (c *Client) ReadReadings(ctx context.Context, options ReadOptions, handle func(*api.ReadingBatch) error) error {
	if len(options.Cursors) == 0 && !options.InDoubt { // to know which restores it begins after. If no node says, it assumes fewer.
		asking, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = c.Topology(asking)
		cancel()
	}
	return read(ctx, c, options, readingsFeed, handle)
}

// ReadVerdicts is ReadReadings for the audit feed.
func (c *Client) ReadVerdicts(ctx context.Context, options ReadOptions, handle func(*api.VerdictBatch) error) error {
	return read(ctx, c, options, verdictsFeed, handle)
}

var (
	readingsFeed = feedOf[api.ReadingBatch]{api.FeedClient.ReadReadings, readingsExtent, func(e extent) *api.ReadingBatch {
		return &api.ReadingBatch{Shard: e.shard, NextOffset: e.next, EndOffset: e.next, History: e.history}
	}}
	verdictsFeed = feedOf[api.VerdictBatch]{api.FeedClient.ReadVerdicts, verdictsExtent, func(e extent) *api.VerdictBatch {
		return &api.VerdictBatch{Shard: e.shard, NextOffset: e.next, EndOffset: e.next, History: e.history}
	}}
)

// extent is where a batch lies in its feed.
type extent struct {
	shard     uint32
	next, end uint64
	records   int
	sealed    bool
	children  []uint32
	history   uint64
	doubted   bool // some of its readings are in doubt
}

func readingsExtent(b *api.ReadingBatch) extent {
	return extent{b.Shard, b.NextOffset, b.EndOffset, len(b.Readings), b.Sealed, b.Children, b.History, slices.ContainsFunc(b.Readings, (*api.Reading).GetInDoubt)}
}

func verdictsExtent(b *api.VerdictBatch) extent {
	return extent{b.Shard, b.NextOffset, b.EndOffset, len(b.Verdicts), b.Sealed, b.Children, b.History, false}
}

func (e extent) first() uint64 { return e.next - uint64(e.records) }

// position is how far one shard has been handed over.
type position struct {
	shard         uint32
	next, history uint64
	known         bool // next is set
	sparse        bool // some records are filtered out
	begun         bool // the handler has had a batch
}

// advance reports whether a batch is news, and not just a sign of life. One
// that would skip or repeat a record is an error, whatever the node says.
func (p *position) advance(e extent) (bool, error) {
	if e.records == 0 && (e.shard != p.shard || p.begun && e.next <= p.next && len(e.children) == 0) {
		return false, nil
	}
	if e.shard != p.shard || p.known && (e.first() < p.next || e.first() > p.next && !p.sparse && !api.Jumps(p.next, e.first())) {
		return false, fmt.Errorf("shard %d: offset %d was due, and a node sent offset %d of shard %d", p.shard, p.next, e.first(), e.shard)
	}
	p.next, p.history, p.known, p.begun = e.next, e.history, true, true
	return true, nil
}

// feedOf is what differs between the two feeds.
type feedOf[Batch any] struct {
	open   func(api.FeedClient, context.Context, *api.ReadRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[Batch], error)
	locate func(*Batch) extent
	empty  func(extent) *Batch
}

// errUndone ends a walk whose child has gone, or has lost records. A restored backup may have undone the split that
// made it, and then its parent has new records, even if a later split has given the same numbers again.
// It also ends one whose place has been moved.
var errUndone = errors.New("a split may have been undone")

// ErrInDoubt ends a reader that may have had some readings from a cluster that was lost. To give them could repeat some, and to leave them out could lose some.
var ErrInDoubt = errors.New("a restore has left readings in doubt: set InDoubt in ReadOptions, discard those that you have by meter, session and counter, and go on from your cursors")

// reader is one call of ReadReadings or ReadVerdicts.
type reader[Batch any] struct {
	*Client
	ReadOptions
	feedOf[Batch]
	handle func(*Batch) error
	mu     sync.Mutex
	place  Place                 // under mu
	failed atomic.Pointer[error] // the handler's first, which no other shard's may hide
	// beganIn is the first topology of a reader that came with no cursors. It has had nothing from the clusters that this replaced.
	beganIn *api.Topology
}

func read[Batch any](ctx context.Context, c *Client, options ReadOptions, feed feedOf[Batch], handle func(*Batch) error) error {
	if !options.Concurrent {
		handle = oneAtATime(handle)
	}
	r := &reader[Batch]{Client: c, ReadOptions: options, feedOf: feed, handle: handle}
	r.place = Place{options.Cursors, options.Eras}.Clone() // the handler may be updating the original
	for {
		err := r.walk(ctx)
		undone := errors.Is(err, errUndone)
		if failed := r.failed.Load(); failed != nil && (err == nil || undone) {
			return *failed
		} else if !undone {
			return err
		}
		if _, err := c.Topology(ctx); err != nil {
			return err
		}
	}
}

func (r *reader[Batch]) walk(ctx context.Context) error {
	shards, err := r.shardMap(ctx, slices.AppendSeq(slices.Clone(r.Shards), maps.Keys(r.place.Cursors))...)
	if err != nil {
		return err
	}
	began := r.knownTopology().History()
	if len(r.place.Cursors) == 0 {
		r.beganIn = r.knownTopology()
	}
	first := withoutDescendants(shards, r.Shards)
	if len(first) == 0 {
		if first, err = r.Share.firstShards(shards); err != nil {
			return err
		}
	}
	w := &walk{read: func(ctx context.Context, l *leg) error {
		r.mu.Lock()
		next, known := r.place.Cursors[l.shard]
		history := r.place.History(l.shard)
		known = known || l.placed
		over := !known && r.place.Cursors.anyBelow(shards, int(l.shard)) // the reader began after this shard had ended
		r.mu.Unlock()
		if over {
			return l.handOverFirst(shardmap.Numbers(shards.Children(int(l.shard))), func() error { return nil })
		}
		at := &position{shard: l.shard, next: next, history: history, known: known, sparse: r.ConfirmedRepeatsOnly || r.LateCleanCopiesOnly || len(r.Stations) > 0 || r.Selection != nil}
		if int(l.shard) < shards.First() {
			return r.follow(ctx, l, at, false)
		}
		return r.inHistory(ctx, began, func(ctx context.Context) error { return r.follow(ctx, l, at, true) })
	}}
	ctx, result := w.untilCaughtUp(ctx, r.ToEnd)
	return result(w.run(ctx, first))
}

func (r *reader[Batch]) follow(ctx context.Context, l *leg, at *position, isChild bool) error {
	// doubtSplit is for a shard that has jumped or gone. The news of its split may be old by its first answer.
	doubtSplit := func() error {
		switch {
		case isChild && at.begun:
			return errUndone
		case l.placed:
			return r.checkEnded(ctx, l.parent)
		}
		return nil
	}
	err := stream[Batch]{
		shard: l.shard,
		roams: true,
		open: func(ctx context.Context, ch *channel) (grpc.ServerStreamingClient[Batch], error) {
			if r.OnStream != nil {
				r.OnStream(l.shard, ch.server)
			}
			return r.open(api.NewFeedClient(ch), ctx, r.request(at, r.Client.options.WithLabels))
		},
		take: func(b *Batch) error {
			e, unplaced := r.locate(b), !at.known
			switch {
			case unplaced && len(e.children) > 0 && e.records == 0:
				return l.handOverFirst(e.children, func() error { return r.show(b, e) })
			case api.Jumps(at.next, e.next):
				if r.reenter(e) {
					return errUndone
				}
				if err := doubtSplit(); err != nil {
					return err
				}
			}
			news, err := at.advance(e)
			switch {
			case !news:
				return err
			case unplaced && e.sealed && r.Start == Oldest:
				err = r.showFirst(ctx, b, e)
			default:
				err = r.show(b, e)
			}
			if err != nil {
				return err
			}
			return l.passed(e)
		},
	}.follow(ctx, r.Client)
	if status.Code(err) == codes.InvalidArgument {
		return cmp.Or(doubtSplit(), err)
	}
	return err
}

// checkEnded returns errUndone unless a parent still ends at its cursor. A restore makes its offsets jump, even with no new record.
func (r *reader[Batch]) checkEnded(ctx context.Context, parent uint32) error {
	r.mu.Lock()
	end := &position{shard: parent, next: r.place.Cursors[parent], history: r.place.History(parent), known: true, begun: true}
	r.mu.Unlock()
	err := stream[Batch]{
		shard: parent,
		open: func(ctx context.Context, ch *channel) (grpc.ServerStreamingClient[Batch], error) {
			return r.open(api.NewFeedClient(ch), ctx, r.request(end, false))
		},
		take: func(b *Batch) error {
			if e := r.locate(b); e.next > end.next {
				return errUndone
			} else if len(e.children) > 0 {
				return errComplete
			}
			return nil // this replica is behind
		},
	}.follow(ctx, r.Client)
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.OutOfRange { // its own parent may be open again
		return errUndone
	}
	return unlessComplete(err)
}

func (r *reader[Batch]) reenter(e extent) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.place.reenter(e.shard, e.next, e.history)
}

func (r *reader[Batch]) show(b *Batch, e extent) error {
	err := ErrInDoubt
	if !e.doubted || r.InDoubt || slices.ContainsFunc(r.beganIn.GetHistories(), func(h *api.History) bool { return h.Name == e.history }) {
		err = r.handle(b)
	}
	if err != nil {
		r.failed.CompareAndSwap(nil, &err)
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.place.Move(e.shard, e.next, e.history)
	return nil
}

func (o *ReadOptions) request(at *position, withLabels bool) *api.ReadRequest {
	request := &api.ReadRequest{ConfirmedRepeatsOnly: o.ConfirmedRepeatsOnly, Stations: o.Stations, Selection: o.Selection, WithTypes: o.WithTypes, FollowsSplits: true, Consumer: o.Consumer}
	request.LeadersEnd, request.TakesInDoubt = o.ToEnd && !at.begun, true
	request.LateCleanCopiesOnly, request.WithLabels = o.LateCleanCopiesOnly, withLabels && !o.LateCleanCopiesOnly
	switch {
	case at.known:
		request.Cursors = []*api.Cursor{{Shard: at.shard, Offset: at.next, History: at.history}}
	case o.Start == Newest:
		request.ShardsFromNewest = []uint32{at.shard}
	default:
		request.ShardsFromOldest = []uint32{at.shard}
	}
	return request
}

// anyBelow reports whether one of a shard's descendants has a cursor.
func (c Cursors) anyBelow(shards *shardmap.Map, shard int) bool {
	return slices.ContainsFunc(shards.Children(shard), func(child int) bool {
		_, known := c[uint32(child)]
		return known || c.anyBelow(shards, child)
	})
}

// Replay gives handle the readings of a span, in batches marked as a replay,
// and returns nil at its end. Those that a sparse span leaves out come as erased.
func (c *Client) Replay(ctx context.Context, span *api.Span, handle func(*api.ReadingBatch) error) error {
	return c.replay(ctx, span, false, handle)
}

// ReplayErased is Replay, but leaves out the readings that have not been erased.
func (c *Client) ReplayErased(ctx context.Context, span *api.Span, handle func(*api.ReadingBatch) error) error {
	return c.replay(ctx, span, true, handle)
}

func (c *Client) replay(ctx context.Context, span *api.Span, onlyErased bool, handle func(*api.ReadingBatch) error) error {
	shards, err := c.shardMap(ctx, span.Shard)
	if err != nil {
		return err
	}
	if !shards.Has(int(span.Shard)) || span.From > span.To {
		return fmt.Errorf("%d shards have no span %d:%d-%d", len(shards.All()), span.Shard, span.From, span.To)
	}
	if span.From == span.To {
		return nil
	}
	at := position{shard: span.Shard, next: span.From, known: true, begun: true, sparse: onlyErased}
	return unlessComplete(stream[api.ReadingBatch]{
		shard: span.Shard,
		open: func(ctx context.Context, ch *channel) (grpc.ServerStreamingClient[api.ReadingBatch], error) {
			return api.NewFeedClient(ch).Replay(ctx, &api.ReplayRequest{Span: &api.Span{Shard: span.Shard, From: at.next, To: span.To, Sparse: span.Sparse}, PassesErased: true, OnlyErased: onlyErased, WithLabels: c.options.WithLabels})
		},
		take: func(b *api.ReadingBatch) error {
			if news, err := at.advance(readingsExtent(b)); !news {
				return err
			}
			if err := handle(b); err != nil || at.next < span.To {
				return err
			}
			return errComplete
		},
	}.follow(ctx, c))
}
