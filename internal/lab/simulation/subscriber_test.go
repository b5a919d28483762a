package simulation

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/loop"
)

const subscriptionName = "alarms"

// subscriber is one holder of a named subscription. It runs until a later one fences it.
type subscriber struct {
	consumer
	holder uint64
}

// subscribe begins a new holder, which finds in doubt what the last had not confirmed.
func (c *cluster) subscribe() {
	s := &subscriber{consumer: consumer{name: subscriptionName, cursors: make([]uint64, mostShards)}}
	c.see("subscription: has a new holder")
	c.chores.Go(func() {
		c.insist("Register", func(ctx context.Context, ch channel) error {
			registered, err := api.NewFeedClient(ch).Register(ctx, &api.ConsumerRequest{Name: s.name})
			s.holder = registered.GetHolder()
			return err
		})
		c.subscribers = append(c.subscribers, s)
		c.throughSplits(func(shard uint32) []uint32 { return c.hold(s, shard) })
		c.clients.Go(func() {
			for loop.Sleep(c.ctx, c.clients, time.Second) && !s.stalled {
				c.confirm(&s.consumer)
			}
		})
	})
}

// hold takes one shard, and resumes it on any node after each break. It returns the children of one that has ended.
func (c *cluster) hold(s *subscriber, shard uint32) (children []uint32) {
	s.reached = append(s.reached, shard)
	for turn, begun := c.IntN(3), false; loop.Sleep(c.ctx, c.clients, 50*ms); turn++ {
		request := &api.SubscribeRequest{Name: s.name, Holder: s.holder, Take: []uint32{shard}, FollowsSplits: true}
		if begun {
			request.Take, request.Resume = nil, []*api.Cursor{{Shard: shard, Offset: s.cursors[shard]}}
		}
		holders := c.topology().Shards[shard].Nodes
		c.history.Subscription(s.name).ServedBy(shard, nodeName(holders[turn%len(holders)]))
		err := c.stream(holders[turn%len(holders)], api.Feed_Subscribe_FullMethodName, request, timing.Execute, func(stream *call) (bool, error) {
			var batch api.ReadingBatch
			if err := stream.RecvMsg(&batch); err != nil {
				return false, err
			}
			c.history.Subscription(s.name).Readings(c.wall(), c.review(&batch, stream.began))
			begun, s.cursors[shard] = true, batch.NextOffset
			for _, span := range batch.InDoubt {
				c.see(spanInDoubt)
				c.replay(span, holders[turn%len(holders)])
			}
			children = batch.Children
			return children == nil, nil
		})
		switch status.Code(err) {
		case codes.OK:
			return children
		case codes.Unavailable:
		case codes.Aborted:
			s.stalled = true
			return nil
		default:
			c.fail("Subscribe: %v", err)
		}
	}
	return nil
}

// replay fetches a span that is in doubt, and then settles it. What fails is listed again later.
func (c *cluster) replay(span *api.Span, node uint32) {
	var batches []*api.ReadingBatch
	err := c.stream(node, api.Feed_Replay_FullMethodName, &api.ReplayRequest{Span: span}, timing.ClientSilence, func(stream *call) (bool, error) {
		batch := new(api.ReadingBatch)
		err := stream.RecvMsg(batch)
		if err == nil {
			batches = append(batches, c.review(batch, stream.began))
		}
		return true, err
	})
	if !errors.Is(err, io.EOF) {
		return
	}
	c.history.Replayed(c.wall(), span, batches)
	ctx, cancel := c.clients.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, _ = api.NewFeedClient(c.anyChannel()).Settle(ctx, &api.SettleRequest{Name: subscriptionName, Spans: []*api.Span{span}})
}

// subscribedToTheEnd says whether the newest holder, if any, has come as far as the other consumers.
func (c *cluster) subscribedToTheEnd() bool {
	return len(c.subscribers) == 0 || slices.ContainsFunc(c.subscribers, func(s *subscriber) bool {
		return !s.stalled && slices.Equal(s.cursors, c.billing.cursors)
	})
}
