package simulation

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
)

const subscriptionName = "alarms"

// subscriber is one holder of a named subscription. It runs until a later one fences it.
type subscriber struct {
	consumer
	holder uint64
	// begun lists the shards that have sent it anything.
	begun    []uint32
	released bool
}

// subscribe begins a new holder, which finds in doubt what the last had not confirmed.
func (c *cluster) subscribe() {
	s := &subscriber{consumer: consumer{name: subscriptionName, cursors: make([]uint64, mostShards)}}
	c.see("subscription: has a new holder")
	c.chores.Go(func() {
		if last := len(c.subscribers) - 1; last >= 0 && c.chance(0.5) {
			c.release(c.subscribers[last])
		}
		c.insist("Register", func(ctx context.Context, ch channel) error {
			registered, err := api.NewFeedClient(ch).Register(ctx, &api.ConsumerRequest{Name: s.name})
			s.holder = registered.GetHolder()
			return err
		})
		if c.subscribers = append(c.subscribers, s); c.subscribedBy == nil { // it gets all that another has yet to confirm
			c.subscribedBy = slices.Clone(c.archive.cursors)
		}
		c.throughSplits(func(shard uint32) []uint32 { return c.hold(s, shard) })
		c.clients.Go(func() {
			for loop.Sleep(c.ctx, c.clients, time.Second) && !s.stalled {
				c.confirm(&s.consumer)
			}
		})
	})
}

// release stops a holder in good order. What was on its way to it goes to the next.
func (c *cluster) release(s *subscriber) {
	if s.stalled {
		return
	}
	s.stalled, s.released = true, true
	request := &api.ReleaseRequest{Name: s.name, Holder: s.holder}
	for _, shard := range s.begun {
		request.Cursors = append(request.Cursors, &api.Cursor{Shard: shard, Offset: s.cursors[shard]})
	}
	ctx, cancel := c.clients.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if _, err := api.NewFeedClient(c.anyChannel()).Release(ctx, request); err == nil { // or else the next finds it in doubt
		c.see("subscription: is released")
	}
}

// checkStart is for a holder's first batch of a shard, of which only the subscription's very first can fail.
func (c *cluster) checkStart(batch *api.ReadingBatch) {
	start := batch.NextOffset - uint64(len(batch.Readings))
	for _, span := range batch.InDoubt {
		start = min(start, span.From)
	}
	if start > c.subscribedBy[batch.Shard] && !c.replicas.forked {
		c.fail("the subscription begins shard %d at offset %d, though another consumer had yet to confirm %d", batch.Shard, start, c.subscribedBy[batch.Shard])
	}
	c.subscribedBy[batch.Shard] = math.MaxUint64
}

// hold takes one shard, and resumes it on any node after each break. It returns the children of one that has ended.
func (c *cluster) hold(s *subscriber, shard uint32) (children []uint32) {
	s.reached = append(s.reached, shard)
	for turn, begun := c.IntN(3), false; loop.Sleep(c.ctx, c.clients, 50*ms) && !s.released; turn++ {
		request := &api.SubscribeRequest{Name: s.name, Holder: s.holder, Take: []uint32{shard}, FollowsSplits: true}
		if begun {
			request.Take, request.Resume = nil, []*api.Cursor{{Shard: shard, Offset: s.cursors[shard]}}
		}
		holders := c.topology().Shards[shard].Nodes
		c.history.Subscription(s.name).ServedBy(shard, nodeName(holders[turn%len(holders)]))
		err := c.stream(holders[turn%len(holders)], api.Feed_Subscribe_FullMethodName, request, timing.Execute, func(stream *call) (bool, error) {
			var batch api.ReadingBatch
			if err := stream.RecvMsg(&batch); err != nil || s.released {
				return false, err
			}
			if !begun {
				s.begun = append(s.begun, shard)
				c.checkStart(&batch)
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
	err := c.stream(node, api.Feed_Replay_FullMethodName, &api.ReplayRequest{Span: span, PassesErased: true}, timing.ClientSilence, func(stream *call) (bool, error) {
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
