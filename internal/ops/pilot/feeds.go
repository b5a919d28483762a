package pilot

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/store/numbering"
)

type record interface {
	GetOffset() uint64
	GetTimeUnixMs() int64
}

func timeOf(r record) time.Time { return time.UnixMilli(r.GetTimeUnixMs()) }

// A feed is either of a cluster's feeds.
//
// Offsets jump at a restore or an accepted loss. Spans are therefore of positions, which are the
// offsets with the jumps taken out.
type feed[R record] struct {
	shards *shardmap.Map
	// forks has each shard's jumps, once held has found them.
	forks []numbering.Forks
	read  func(ctx context.Context, o client.ReadOptions, handle func(records []R, next, end uint64) error) error
}

func verdictFeed(c *client.Client, shards *shardmap.Map) feed[*api.Verdict] {
	return feed[*api.Verdict]{shards, make([]numbering.Forks, shards.Len()), func(ctx context.Context, o client.ReadOptions, handle func([]*api.Verdict, uint64, uint64) error) error {
		return c.ReadVerdicts(ctx, o, func(b *api.VerdictBatch) error { return handle(b.Verdicts, b.NextOffset, b.EndOffset) })
	}}
}

func readingFeed(c *client.Client, shards *shardmap.Map) feed[*api.Reading] {
	return feed[*api.Reading]{shards, make([]numbering.Forks, shards.Len()), func(ctx context.Context, o client.ReadOptions, handle func([]*api.Reading, uint64, uint64) error) error {
		o.InDoubt = true
		return c.ReadReadings(ctx, o, func(b *api.ReadingBatch) error { return handle(b.Readings, b.NextOffset, b.EndOffset) })
	}}
}

var errEnough = errors.New("enough was read")

// scan visits a shard's records from an offset, or from the oldest if that is 0, until
// visit says to stop or the feed ends. It returns the offset at which the feed ends.
func (f feed[R]) scan(ctx context.Context, shard uint32, from uint64, visit func(R) bool) (end uint64, err error) {
	o := client.ReadOptions{Shards: []uint32{shard}}
	if from > 0 {
		o.Cursors = client.Cursors{shard: from}
	}
	err = f.read(ctx, o, func(records []R, next, feedEnd uint64) error {
		end = feedEnd
		for _, r := range records {
			if !visit(r) {
				return errEnough
			}
		}
		if next >= end {
			return errEnough
		}
		return nil
	})
	if status.Code(err) == codes.OutOfRange && from > 0 {
		return f.scan(ctx, shard, 0, visit) // retention has overtaken the offset
	}
	if errors.Is(err, errEnough) {
		return end, nil
	}
	return 0, err
}

// position is that of an offset which the feed has given.
func (f feed[R]) position(shard uint32, offset uint64) uint64 {
	position, _ := f.forks[shard].Position(offset)
	return position
}

// A span is the positions of one shard from `from` up to `to`.
type span struct{ from, to uint64 }

func (s span) len() uint64 { return s.to - s.from }

// seekSlack is how many records a search by time may be off.
const seekSlack = 512

// look gives the middle time of the records at a position. A single one might be
// from a station's backlog, and days older than its neighbours.
func (f feed[R]) look(ctx context.Context, shard uint32, position uint64) (time.Time, error) {
	const records = 31
	var times []time.Time
	_, err := f.scan(ctx, shard, f.forks[shard].Offset(position), func(r R) bool {
		times = append(times, timeOf(r))
		return len(times) < records
	})
	if len(times) == 0 {
		return time.Time{}, err
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2], err
}

// seek narrows a span to where its records pass a time.
func (f feed[R]) seek(ctx context.Context, shard uint32, in span, t time.Time) (span, error) {
	for in.len() > seekSlack {
		middle := in.from + in.len()/2
		at, err := f.look(ctx, shard, middle)
		if err != nil {
			return in, err
		}
		if at.Before(t) {
			in.from = middle
		} else {
			in.to = middle
		}
	}
	return in, nil
}

// during returns the part of a span that covers a time, and a little more.
func (f feed[R]) during(ctx context.Context, shard uint32, in span, from, to time.Time) (span, error) {
	first, err := f.seek(ctx, shard, in, from)
	if err != nil {
		return in, err
	}
	last, err := f.seek(ctx, shard, span{first.from, in.to}, to)
	return span{first.from, last.to}, err
}

// next returns the offset of the first record from a cursor on, or the end if there is none, and the end.
func (f feed[R]) next(ctx context.Context, shard uint32, cursor uint64) (offset, end uint64, err error) {
	found := false
	end, err = f.scan(ctx, shard, cursor, func(r R) bool {
		offset, found = r.GetOffset(), true
		return false
	})
	if !found {
		offset = end
	}
	return offset, end, err
}

// findJump returns the end of the consecutive offsets that go on from one, and where the feed goes on after those.
func (f feed[R]) findJump(ctx context.Context, shard uint32, from uint64) (end, resumed uint64, err error) {
	// Steps double until one passes the end, since a cursor far beyond it would be refused, and then halve.
	for step, passed := uint64(1), false; step > 0; {
		next, _, err := f.next(ctx, shard, from+step)
		if err != nil {
			return 0, 0, err
		}
		if api.Jumps(from, next) {
			resumed, passed, step = next, true, step/2
		} else if from += step; !passed {
			step *= 2
		}
	}
	return from + 1, resumed, nil
}

// held returns what a shard holds of a time. A station's backlog puts times out of order, and can mislead
// the search where little else comes beside it. So a feed of up to some number of records is returned whole.
func (f feed[R]) held(ctx context.Context, shard uint32, from, to time.Time, wholeUpTo int) (span, error) {
	oldest, end, err := f.next(ctx, shard, 0)
	for offset := oldest; err == nil && api.Jumps(offset, end); {
		var jumpAt uint64
		jumpAt, offset, err = f.findJump(ctx, shard, offset)
		f.forks[shard] = append(f.forks[shard], numbering.Fork{At: f.position(shard, jumpAt), Base: offset})
	}
	if err != nil {
		return span{}, err
	}
	all := span{oldest, f.position(shard, end)}
	if all.len() <= uint64(wholeUpTo) {
		return all, nil
	}
	return f.during(ctx, shard, all, from, to)
}

// each visits the records of a span.
func (f feed[R]) each(ctx context.Context, shard uint32, s span, visit func(R)) error {
	if s.len() == 0 {
		return nil
	}
	_, err := f.scan(ctx, shard, f.forks[shard].Offset(s.from), func(r R) bool {
		position := f.position(shard, r.GetOffset())
		if position < s.to {
			visit(r)
		}
		return position+1 < s.to
	})
	return err
}

// eachShard works on a few shards at a time, so as not to load the nodes.
func (f feed[R]) eachShard(ctx context.Context, work func(ctx context.Context, shard uint32) error) error {
	const atOnce = 8
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, shard := range f.shards.All() {
		group.Go(func() error { return work(ctx, uint32(shard)) })
	}
	return group.Wait()
}
