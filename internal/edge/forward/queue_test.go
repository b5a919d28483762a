//go:build integration

package forward_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// The queue would take 100 s, which is longer than a stop may.
func TestTheNextForwarderSendsAGatewaysQueue(t *testing.T) {
	for name, end := range map[string]func(*testing.T, *localcluster.Process){
		"kill": func(_ *testing.T, p *localcluster.Process) { p.Kill() },
		"stop": func(t *testing.T, p *localcluster.Process) { check(p.Stop(t.Context())) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const burst = 1000
			c, server := startClusterOf(t, localcluster.Config{Shards: 1}), semtechtest.NewNetworkServer(t)
			c.register(burst + 1)
			forwarder, busy, quiet := c.forward("network-server", server.Address(), "--gateway-rate", "10"), c.hearer(1), c.hearer(2)
			for meter := range uint32(burst) {
				busy(meter, time.Now())
			}
			await.Until(t, "a queue", func() bool { return len(c.inDoubt("network-server")) > burst/2 })
			if end(t, forwarder); framesAt(server) > burst/2 {
				t.Fatalf("it ended only after %d readings", framesAt(server))
			}
			quiet(burst, time.Now())
			next := c.forward("network-server", server.Address(), "--gateway-rate", "1000")
			await.Until(t, "every reading", func() bool { return framesAt(server) == burst+1 })

			// Once the cluster knows that all were tried, no later forwarder sends them again.
			await.Until(t, "a start that repeats nothing", func() bool {
				time.Sleep(2 * time.Second)
				next.Kill()
				before := len(server.Record().Uplinks)
				next = c.forward("network-server", server.Address(), "--gateway-rate", "1000")
				time.Sleep(time.Second)
				return len(server.Record().Uplinks) == before
			})
		})
	}
}

func TestAReplayOfVeryManyDoubtsHasNoConfirmedReading(t *testing.T) {
	t.Parallel()
	const name, readings = consumerName + "/sieve", 3 * api.SpansKeptApart
	c := startClusterOf(t, localcluster.Config{Shards: 1})
	subscription := c.admin.NewSubscription(name, client.SubscribeOptions{ManualConfirm: true})
	check(subscription.Register(t.Context()))
	c.holdsBack = func(number int) bool { return number >= readings }
	stop := c.load(readings, 3000)
	c.readings(readings)
	stop()
	ctx, done := context.WithCancel(t.Context())
	defer done()
	_ = subscription.Run(ctx, func(b *api.ReadingBatch) error {
		if check(subscription.Doubt(ctx, b)); b.NextOffset == readings {
			done()
		}
		return nil
	})
	var even []*api.Span
	for offset := uint64(0); offset < readings; offset += 2 {
		even = append(even, &api.Span{From: offset, To: offset + 1})
	}
	for some := range slices.Chunk(even, 1000) {
		check(c.admin.Settle(t.Context(), name, some...))
	}
	doubts := must(c.admin.Doubts(t.Context(), name, client.Share{}))
	if len(doubts) != readings/2 || slices.ContainsFunc(doubts, func(s *api.Span) bool { return s.From%2 == 0 || s.To != s.From+1 }) {
		t.Errorf("%d spans are in doubt", len(doubts))
	}
}
