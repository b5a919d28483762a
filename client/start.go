package client

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// A reader with no cursor may begin in a shard that is sealed already. A parent's cursor stands for all of its
// children, from offset 0. So where a child's first records are gone, it needs a cursor of its own from the
// start. That must be where the child began then: by the time the parent has been read, more may have expired.

// withoutDescendants leaves out the shards that will be reached from another of them.
func withoutDescendants(shards *shardmap.Map, named []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(named), func(shard uint32) bool {
		return shards.Has(int(shard)) && slices.ContainsFunc(shards.Lineage(int(shard)), func(above int) bool {
			return above != int(shard) && slices.Contains(named, uint32(above))
		})
	})
}

// handOverFirst is for a sealed shard of which nothing is to be read. Its children begin at once, and then show gives its cursor.
func (l *leg) handOverFirst(children []uint32, show func() error) error {
	for _, child := range l.walk.begin(children, nil) {
		select {
		case <-child.begun:
		case <-l.walk.ctx.Done():
			return l.walk.ctx.Err()
		}
	}
	if err := show(); err != nil {
		return err
	}
	close(l.begun)
	l.caughtUp()
	return errComplete
}

// showFirst is for a sealed shard that has records to read. After its first batch, an empty one tells where each trimmed descendant begins.
// They come in that order because a descendant's cursor, stored alone, means that the reader needs nothing of this shard.
func (r *reader[Batch]) showFirst(ctx context.Context, b *Batch, e extent) error {
	t, err := r.Topology(ctx)
	if err != nil {
		return err
	}
	shards, starts := shardmap.Of(t), Cursors{}
	for _, shard := range shards.All() { // one that is too new to be listed has lost nothing yet
		if shard == int(e.shard) || !slices.Contains(shards.Lineage(shard), int(e.shard)) {
			continue
		}
		if starts[uint32(shard)], err = r.oldest(ctx, uint32(shard)); err != nil {
			return err
		}
	}
	maps.DeleteFunc(starts, func(_ uint32, offset uint64) bool { return offset == 0 })
	if err := r.show(b, e); err != nil {
		return err
	}
	for _, shard := range slices.Sorted(maps.Keys(starts)) {
		start := extent{shard: shard, next: starts[shard], history: t.HistoryAt(starts[shard])}
		if err := r.show(r.empty(start), start); err != nil {
			return err
		}
	}
	return nil
}

// oldest returns the offset of the first record that a shard still has.
func (r *reader[Batch]) oldest(ctx context.Context, shard uint32) (offset uint64, err error) {
	err = stream[Batch]{
		shard: shard,
		open: func(ctx context.Context, ch *channel) (grpc.ServerStreamingClient[Batch], error) {
			return r.open(api.NewFeedClient(ch), ctx, &api.ReadRequest{ShardsFromOldest: []uint32{shard}, FollowsSplits: true})
		},
		take: func(b *Batch) error {
			offset = r.locate(b).first()
			return errComplete
		},
	}.follow(ctx, r.Client)
	return offset, unlessComplete(err)
}
