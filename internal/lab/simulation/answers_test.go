package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// A network server's answer waits for a subscription's reading and for its verdict, so neither may need a commit or a beat of its own.
func TestASubscriptionAndTheVerdictsComeWithTheReading(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.usualSync, s.rate = 3, 1, 10*ms, 100 }, func(c *cluster) {
		c.latency = ms / 5
		var holder uint64
		c.do("a name", func() {
			c.insist("Register", func(ctx context.Context, ch channel) error {
				registered, err := api.NewFeedClient(ch).Register(ctx, &api.ConsumerRequest{Name: subscriptionName})
				holder = registered.GetHolder()
				return err
			})
		})
		c.wait(2 * time.Second)
		from, until, node := c.Now()+time.Second, c.Now()+3*time.Second, c.leader().id
		// follow notes when each batch comes that brings records.
		follow := func(method string, request api.Message, next func(*call) (records int, _ error)) *[]time.Duration {
			var times []time.Duration
			c.clients.Go(func() {
				c.check(c.stream(node, method, request, patience, func(stream *call) (bool, error) {
					records, err := next(stream)
					if records > 0 {
						times = append(times, c.Now())
					}
					return c.Now() < until+time.Second, err
				}))
			})
			return &times
		}
		readings := func(stream *call) (int, error) {
			var batch api.ReadingBatch
			err := stream.RecvMsg(&batch)
			// A rebuilt frame brings its copies along, and their verdicts follow it.
			return len(slices.DeleteFunc(batch.Readings, (*api.Reading).GetRecovered)), err
		}
		newest := &api.ReadRequest{ShardsFromNewest: []uint32{0}, FollowsSplits: true}
		read := follow(api.Feed_ReadReadings_FullMethodName, newest, readings)
		subscribed := follow(api.Feed_Subscribe_FullMethodName, &api.SubscribeRequest{Name: subscriptionName, Holder: holder, Take: []uint32{0}, FollowsSplits: true}, readings)
		judged := follow(api.Feed_ReadVerdicts_FullMethodName, newest, func(stream *call) (int, error) {
			var batch api.VerdictBatch
			err := stream.RecvMsg(&batch)
			return len(batch.Verdicts), err
		})
		c.wait(5 * time.Second)
		compared := 0
		for _, at := range *read {
			with := func(other time.Duration) bool { return (other - at).Abs() < 2*ms }
			if at < from || at > until {
				continue
			}
			if compared++; !slices.ContainsFunc(*subscribed, with) || !slices.ContainsFunc(*judged, with) {
				c.fail("a reader got readings at %v; the subscription then too: %t; the verdicts: %t", at, slices.ContainsFunc(*subscribed, with), slices.ContainsFunc(*judged, with))
			}
		}
		if compared < 10 {
			c.fail("only %d batches came", compared)
		}
	})
}
