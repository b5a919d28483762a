package simulation

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

// consumer is a registered reader of every shard, which confirms what it has read.
type consumer struct {
	name    string
	cursors []uint64
	// reached lists the shards that it has come to.
	reached []uint32
	stalled bool
}

func (c *cluster) newConsumer(name string) *consumer {
	k := &consumer{name: name, cursors: make([]uint64, mostShards)}
	c.insist("Register", func(ctx context.Context, ch channel) error {
		_, err := api.NewFeedClient(ch).Register(ctx, &api.ConsumerRequest{Name: name})
		return err
	})
	reader := c.history.Reader(name)
	c.throughSplits(func(shard uint32) []uint32 {
		reader.Resume(shard, 0)
		k.reached = append(k.reached, shard)
		return c.follow(api.Feed_ReadReadings_FullMethodName, shard, &k.cursors[shard], &k.stalled, reader.ServedBy, func(stream *call) ([]uint32, error) {
			var batch api.ReadingBatch
			err := stream.RecvMsg(&batch)
			if err == nil {
				reader.Readings(c.wall(), c.review(&batch, stream.began))
				k.cursors[shard] = batch.NextOffset
			}
			return batch.Children, err
		}, func(uint32) bool { return false })
	})
	c.clients.Go(func() { loop.Every(c.ctx, c.clients, time.Second, func() { c.confirm(k) }) })
	return k
}

// confirm makes one attempt. The next says as much.
func (c *cluster) confirm(k *consumer) {
	request := &api.ConfirmRequest{Name: k.name}
	for _, shard := range k.reached {
		request.Cursors = append(request.Cursors, &api.Cursor{Shard: shard, Offset: k.cursors[shard]})
	}
	ctx, cancel := c.clients.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err := api.NewFeedClient(c.anyChannel()).Confirm(ctx, request)
	if code := status.Code(err); code != codes.OK && code != codes.Unavailable {
		c.fail("%s cannot confirm: %v", k.name, err)
	}
}

// readVerdicts is no registered consumer, so its verdicts may age out while it cannot reach them.
func (c *cluster) readVerdicts() {
	reader := c.history.VerdictReader("verdicts")
	c.verdictCursors = make([]uint64, mostShards)
	c.throughSplits(func(shard uint32) []uint32 {
		reader.Resume(shard, 0)
		cursor := &c.verdictCursors[shard]
		take := func(stream *call) ([]uint32, error) {
			var batch api.VerdictBatch
			if err := stream.RecvMsg(&batch); err != nil {
				return nil, err
			}
			reader.Verdicts(c.wall(), c.reviewVerdicts(&batch, stream.began))
			*cursor = batch.NextOffset
			return batch.Children, nil
		}
		skip := func(node uint32) bool {
			if _, ok := c.agedOut(shard, *cursor); !ok {
				return false
			}
			c.skipToOldestVerdict(node, shard, cursor)
			reader.Resume(shard, *cursor)
			return true
		}
		return c.follow(api.Feed_ReadVerdicts_FullMethodName, shard, cursor, new(bool), reader.ServedBy, take, skip)
	})
}

// skipToOldestVerdict passes only verdicts that are old enough to have gone. After a failure, the cursor expires again.
func (c *cluster) skipToOldestVerdict(node, shard uint32, cursor *uint64) {
	request := &api.ReadRequest{ShardsFromOldest: []uint32{shard}, FollowsSplits: true}
	_ = c.stream(node, api.Feed_ReadVerdicts_FullMethodName, request, timing.ClientSilence, func(stream *call) (bool, error) {
		var batch api.VerdictBatch
		err := stream.RecvMsg(&batch)
		oldest := batch.NextOffset - uint64(len(batch.Verdicts))
		for w, ok := c.agedOut(shard, *cursor); ok && *cursor < oldest; w, ok = c.agedOut(shard, *cursor) {
			next := min(w.end, oldest)
			c.seen[verdictAgedOut] += int(min(next-*cursor, w.count))
			*cursor, c.skippedOn = next, c.calendar()
		}
		return false, err
	})
}

// follow reads one feed from whichever of its holders serves it, until take gives its children. take must move the cursor. If a node
// no longer has that, skip says whether it was right to delete it. If not, another must have it.
func (c *cluster) follow(method string, shard uint32, cursor *uint64, stalled *bool, servedBy func(uint32, string), take func(*call) ([]uint32, error), skip func(node uint32) bool) (children []uint32) {
	for turn, expired := c.IntN(3), 0; children == nil && loop.Sleep(c.ctx, c.clients, 50*ms); turn++ {
		if *stalled {
			continue
		}
		holders := c.topology().Shards[shard].Nodes
		node := holders[turn%len(holders)]
		servedBy(shard, nodeName(node))
		err := c.readFrom(node, method, &api.Cursor{Shard: shard, Offset: *cursor}, func(stream *call) (_ bool, err error) {
			children, err = take(stream)
			return !*stalled && children == nil, err
		})
		switch code := status.Code(err); {
		case code == codes.OK || code == codes.Unavailable || code == codes.OutOfRange && skip(node):
			expired = 0
		case code != codes.OutOfRange:
			c.fail("%s: %v", method, err)
		default:
			if expired++; expired == len(holders) {
				c.fail("lost: %s: %v", method, err)
			}
		}
	}
	return children
}

// readFrom takes batches from one node until it has enough, or the node fails or falls silent.
func (c *cluster) readFrom(node uint32, method string, from *api.Cursor, take func(*call) (more bool, err error)) error {
	from.History = c.topology().HistoryAt(from.Offset) // no run has two rival histories
	return c.stream(node, method, &api.ReadRequest{Cursors: []*api.Cursor{from}, FollowsSplits: true}, timing.ClientSilence, take)
}

func (c *cluster) stream(node uint32, method string, request api.Message, silence time.Duration, take func(*call) (more bool, err error)) error {
	stream, err := channel{c.clients, node, operator}.open(c.ctx, method)
	if err != nil {
		return err
	}
	defer stream.Close()
	err = stream.SendMsg(request)
	for more := true; more && err == nil; more, err = take(stream) {
		if !stream.pending(silence) {
			return status.Error(codes.Unavailable, "silent")
		}
	}
	return err
}

// readAfresh requires a node to give all of a shard's readings from one offset up to another.
func (c *cluster) readAfresh(node, shard uint32, from, to uint64) {
	reader := c.history.Reader("afresh")
	reader.Resume(shard, from)
	reader.ServedBy(shard, nodeName(node))
	c.readRange(node, api.Feed_ReadReadings_FullMethodName, &api.Cursor{Shard: shard, Offset: from}, to, func(stream *call) (uint64, error) {
		var batch api.ReadingBatch
		err := stream.RecvMsg(&batch)
		if err == nil {
			reader.Readings(c.wall(), c.review(&batch, stream.began))
		}
		return batch.NextOffset, err
	})
}

// readVerdictsAfresh requires it to give all of the shard's verdicts.
func (c *cluster) readVerdictsAfresh(node, shard uint32) {
	reader := c.history.VerdictReader("afresh")
	reader.Resume(shard, 0)
	reader.ServedBy(shard, nodeName(node))
	c.readRange(node, api.Feed_ReadVerdicts_FullMethodName, &api.Cursor{Shard: shard}, c.verdictCursors[shard], func(stream *call) (uint64, error) {
		var batch api.VerdictBatch
		err := stream.RecvMsg(&batch)
		if err == nil {
			reader.Verdicts(c.wall(), c.reviewVerdicts(&batch, stream.began))
		}
		return batch.NextOffset, err
	})
}

// readRange moves a cursor up to an offset. take returns the cursor after a batch.
func (c *cluster) readRange(node uint32, method string, at *api.Cursor, to uint64, take func(*call) (uint64, error)) {
	for began := c.Now(); at.Offset < to; {
		err := c.readFrom(node, method, at, func(stream *call) (bool, error) {
			next, err := take(stream)
			at.Offset = max(at.Offset, next)
			return at.Offset < to, err
		})
		if err != nil && (status.Code(err) != codes.Unavailable || c.Now()-began > patience || !loop.Sleep(c.ctx, c.clients, 200*ms)) {
			c.fail("lost: node %d does not give shard %d from offset %d in %s: %v", node, at.Shard, at.Offset, method, err)
		}
	}
}
