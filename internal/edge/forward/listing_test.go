//go:build integration

package forward_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// A holder whose stream breaks settles all that it has handled, which must not include what it has listed.
func TestAListedReadingStaysInDoubtWhenItsStreamBreaks(t *testing.T) {
	t.Parallel()
	const name, readings = consumerName + "/lister", 6
	c := startClusterOf(t, localcluster.Config{Shards: 1})
	c.register(readings)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	subscription, batches, hear := c.admin.NewSubscription(name, client.SubscribeOptions{ManualConfirm: true}), make(chan *api.ReadingBatch, readings), c.hearer(1)
	check(subscription.Register(ctx))
	running.Go(func() {
		_ = subscription.Run(ctx, func(b *api.ReadingBatch) error {
			if len(b.Readings) > 0 {
				batches <- b
			}
			return nil
		})
	})
	next := func(meter uint32) (b *api.ReadingBatch) {
		hear(meter, time.Now())
		await.Until(t, "a reading", func() bool { return len(batches) > 0 })
		return <-batches
	}
	subscription.Confirm(next(0))
	check(subscription.Doubt(ctx, next(1)))
	for i, node := range c.nodes {
		node.Kill()
		subscription.Confirm(next(uint32(2 + i)))
		check(node.Start())
		check(c.WaitReady(ctx))
	}
	check(subscription.Flush(ctx))
	if doubts := c.inDoubt("lister"); len(doubts) != 1 || doubts[0].Offset != 1 || c.unconfirmed("lister") > 0 {
		t.Errorf("%d readings are unconfirmed, and in doubt are %v", c.unconfirmed("lister"), doubts)
	}
	last := next(readings - 1)
	check(c.admin.NewSubscription(name, client.SubscribeOptions{}).Take(ctx))
	if err := subscription.Doubt(ctx, last); !errors.Is(err, client.ErrFenced) {
		t.Errorf("a holder that has been replaced gets %v", err)
	}
}
