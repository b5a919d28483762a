package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// Share picks part Index of Count, from 0, of the shards, so that several
// processes can split a feed. The zero value is the whole.
//
// It divides the shards that the cluster began with, and a child goes with its
// parent. So a meter that keeps its address stays with one process, which keeps its readings in order.
type Share struct{ Index, Count int }

// UnmarshalText reads the form "2/3", which counts from 1.
func (s *Share) UnmarshalText(text []byte) error {
	var nth, count int
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &nth, &count); err != nil || nth < 1 || nth > count {
		return fmt.Errorf("a share is I/N, with I from 1 to N, not %q", text)
	}
	*s = Share{nth - 1, count}
	return nil
}

func (s Share) has(first int) bool { return first%max(s.Count, 1) == s.Index }

// Of returns the share's part of the shards that a cluster began with, out of
// their count. It returns none for a share that makes no sense.
func (s Share) Of(shards int) (mine []uint32) {
	for shard := range shards {
		if s.has(shard) {
			mine = append(mine, uint32(shard))
		}
	}
	return mine
}

// InShare returns those of some spans that are of a share's shards.
func (c *Client) InShare(ctx context.Context, share Share, spans []*api.Span) ([]*api.Span, error) {
	var named []uint32
	for _, span := range spans {
		named = append(named, span.Shard)
	}
	shards, err := c.shardMap(ctx, named...)
	if err != nil {
		return nil, err
	}
	if at := slices.IndexFunc(named, func(shard uint32) bool { return !shards.Has(int(shard)) }); at >= 0 {
		return nil, fmt.Errorf("there is no shard %d", named[at])
	}
	return slices.DeleteFunc(slices.Clone(spans), func(span *api.Span) bool { return !share.has(shards.Lineage(int(span.Shard))[0]) }), nil
}

// shardMap asks a node only the first time, or if the caller has heard of a shard that the client has not.
func (c *Client) shardMap(ctx context.Context, heardOf ...uint32) (*shardmap.Map, error) {
	c.mu.Lock()
	t := c.topology
	c.mu.Unlock()
	var err error
	if t == nil || slices.ContainsFunc(heardOf, func(shard uint32) bool {
		return int(shard) >= len(t.Shards) || t.Shards[shard].GetState() == api.ShardState_SHARD_STATE_NONE
	}) {
		t, err = c.Topology(ctx)
	}
	return shardmap.Of(t), err
}

// A walk reads some shards side by side, and goes on into a shard's children once its last batch has been handled.
// Each meter's readings then stay in order, since a meter is in one shard at a time.
//
// Each shard has a stream of its own on its node's one connection. A stream
// fails as a whole, so in a shared one a shard with no leader would stop the rest.
type walk struct {
	// read follows one shard, and tells its leg of each batch that has been handled.
	read func(context.Context, *leg) error
	// caughtUp, if set, is called once every live shard has been read as far as its end at its first batch.
	caughtUp func()

	ctx    context.Context
	legs   *errgroup.Group
	behind atomic.Int64 // legs that have yet to catch up
	taken  sync.Map     // the shards that have a leg
}

// A leg is one shard of a walk.
type leg struct {
	walk  *walk
	shard uint32
	// placed means that the reader comes from the shard's parent, and must miss nothing of it.
	placed   bool
	parent   uint32 // if placed
	goal     *uint64
	sealed   bool // which a replay does not say
	caughtUp func()
	begun    chan struct{} // closed once a batch has been handled
}

var (
	errComplete = errors.New("all that was asked for has come")
	errCaughtUp = errors.New("every shard is at its end")
)

func (s Share) firstShards(shards *shardmap.Map) ([]uint32, error) {
	mine := s.Of(shards.First())
	if len(mine) == 0 {
		return nil, fmt.Errorf("the %d shards that the cluster began with have no share %d/%d", shards.First(), s.Index+1, s.Count)
	}
	return mine, nil
}

// allShards returns the share's first shards and all their descendants.
func (s Share) allShards(shards *shardmap.Map) ([]uint32, error) {
	if _, err := s.firstShards(shards); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(shardmap.Numbers(shards.All()), func(shard uint32) bool { return !s.has(shards.Lineage(int(shard))[0]) }), nil
}

// run goes on until a leg fails.
func (w *walk) run(ctx context.Context, shards []uint32) error {
	w.legs, w.ctx = errgroup.WithContext(ctx)
	w.begin(shards, nil)
	return w.legs.Wait()
}

// begin takes the leg of the shards' parent, if the reader comes from there.
func (w *walk) begin(shards []uint32, parent *leg) (legs []*leg) {
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool {
		_, taken := w.taken.LoadOrStore(shard, true)
		return taken
	})
	w.behind.Add(int64(len(shards)))
	for _, shard := range shards {
		l := &leg{walk: w, shard: shard, placed: parent != nil, begun: make(chan struct{}), caughtUp: sync.OnceFunc(func() {
			if w.behind.Add(-1) == 0 && w.caughtUp != nil {
				w.caughtUp()
			}
		})}
		if l.placed {
			l.parent = parent.shard
		}
		w.legs.Go(func() error { return unlessComplete(w.read(w.ctx, l)) })
		legs = append(legs, l)
	}
	return legs
}

func unlessComplete(err error) error {
	if errors.Is(err, errComplete) {
		return nil
	}
	return err
}

// passed follows each batch that has been handled, and returns errComplete after the shard's last.
func (l *leg) passed(e extent) error {
	if l.goal == nil {
		l.goal = &e.end
		close(l.begun)
	}
	if len(e.children) > 0 {
		l.walk.begin(e.children, l)
		l.caughtUp()
		return errComplete
	}
	if l.sealed = l.sealed || e.sealed; e.next >= *l.goal && !l.sealed {
		l.caughtUp()
	}
	return nil
}

// untilCaughtUp makes a walk end the context that it returns. result turns the error which that causes into nil.
func (w *walk) untilCaughtUp(ctx context.Context, wanted bool) (_ context.Context, result func(error) error) {
	ctx, stop := context.WithCancelCause(ctx)
	if wanted {
		w.caughtUp = func() { stop(errCaughtUp) }
	}
	return ctx, func(err error) error {
		if stop(nil); errors.Is(context.Cause(ctx), errCaughtUp) && errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
}
