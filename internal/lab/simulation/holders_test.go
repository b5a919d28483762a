package simulation

import (
	"math"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

func TestNoHolderNumberShutsOutLaterHolders(t *testing.T) {
	const name = "odd"
	scenario(t, 100, threeNodes, func(c *cluster) {
		feed := api.NewFeedClient(c.anyChannel())
		register := func() (holder uint64) {
			c.do("Register", func() { holder = must(feed.Register(c.ctx, &api.ConsumerRequest{Name: name})).Holder })
			return holder
		}
		subscribe := func(holder uint64) (err error) {
			c.do("Subscribe", func() {
				// A stream that ends at once may be reset before its status arrives.
				for again := true; again; again = status.Code(err) == codes.Unavailable {
					_, err = must(feed.Subscribe(c.ctx, &api.SubscribeRequest{Name: name, Holder: holder, Take: []uint32{0}, FollowsSplits: true})).Recv()
				}
			})
			return err
		}
		register()
		// This finds the highest number that is taken.
		for taken, step := uint64(0), uint64(math.MaxUint64/2+1); step > 0; step /= 2 {
			if err := subscribe(taken + step); status.Code(err) != codes.InvalidArgument {
				c.check(err)
				taken += step
			}
		}
		c.wait(time.Second)
		c.check(subscribe(register()))
		c.do("Unregister", func() { must(unregisterThrough(feed)(c.ctx, &api.ConsumerRequest{Name: name})) })
	})
}
