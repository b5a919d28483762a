//go:build faults && linux

package faults

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// oldest returns the first offset that a node keeps of shard 0's readings, and
// of its verdicts.
func (n *node) oldest(feed api.FeedClient) (readings, verdicts uint64) {
	ctx, cancel := context.WithTimeout(n.rig.ctx, patience)
	defer cancel()
	atOnce := func(uint64) bool { return true }
	n.rig.must(readFromNode(ctx, feed.ReadReadings, 0, oldest, func(_ time.Time, b *api.ReadingBatch) { readings = b.NextOffset - uint64(len(b.Readings)) }, atOnce))
	n.rig.must(readFromNode(ctx, feed.ReadVerdicts, 0, oldest, func(_ time.Time, b *api.VerdictBatch) { verdicts = b.NextOffset - uint64(len(b.Verdicts)) }, atOnce))
	return readings, verdicts
}

// TestRetention leaves so little room for history that nodes delete all they
// may. That verdicts go shows, at each step, that readings could have gone too.
func TestRetention(t *testing.T) {
	run(t, setup{
		diskBytes: smallDisk, serveFlags: []string{"--history-bytes", "12000000"},
		shards: 1, rate: 4000, stations: 120, unwitnessed: true, unregistered: true, portable: true,
	}, func(r *rig) {
		const slow = "test/slow"
		n := r.nodes[0]
		feed := api.NewFeedClient(n.dial(consumerIdentity))
		requireAllKept := func(because string) {
			r.Helper()
			_, before := n.oldest(feed)
			r.await("more verdicts are deleted", patience, func() bool {
				_, verdicts := n.oldest(feed)
				return verdicts > before+100_000
			})
			if readings, _ := n.oldest(feed); readings != 0 {
				r.Fatalf("readings before %d are gone, though %s", readings, because)
			}
		}
		r.await("there is much to delete", patience, func() bool { return r.readingCursors()[0] > 40_000 })
		requireAllKept("no consumer is registered")

		r.registerConsumers()
		_, err := r.consumer.Register(r.ctx, slow)
		r.must(err)
		r.must(r.consumer.Confirm(r.ctx, archive, r.readingCursors()))
		requireAllKept("one consumer has confirmed none")

		// Two holders that each crash with their first readings leave some in doubt.
		for range 2 {
			_ = r.consumer.NewSubscription(slow, client.SubscribeOptions{}).Run(r.ctx, func(b *api.ReadingBatch) error {
				if len(b.Readings) > 0 {
					return errCaughtUp
				}
				return nil
			})
		}
		confirmed := r.readingCursors()
		r.must(r.consumer.Confirm(r.ctx, archive, confirmed))
		r.must(r.consumer.Confirm(r.ctx, slow, confirmed))
		requireAllKept("the first are in doubt")

		state, err := r.consumer.GetConsumer(r.ctx, slow)
		r.must(err)
		r.must(r.consumer.Settle(r.ctx, slow, state.InDoubt...))
		r.await("confirmed readings are deleted", patience, func() bool {
			readings, _ := n.oldest(feed)
			return readings > 0
		})
		stream, err := feed.ReadReadings(r.ctx, &api.ReadRequest{Cursors: []*api.Cursor{{}}})
		r.must(err)
		if b, err := stream.Recv(); status.Code(err) != codes.OutOfRange {
			r.Errorf("an expired cursor gave %v, and moved to %d", err, b.GetNextOffset())
		}

		r.drain()
		if !attached() {
			r.rebuildAll()
		}
		for _, n := range r.nodes {
			if readings, _ := n.oldest(api.NewFeedClient(n.dial(consumerIdentity))); readings > confirmed[0] {
				r.Errorf("node %d keeps readings from %d, and only %d are confirmed", n.id, readings, confirmed[0])
			}
		}
	})
}
