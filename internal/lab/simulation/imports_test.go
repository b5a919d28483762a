package simulation

import (
	"context"
	"testing"

	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// With no fault, no answer is lost, so the tries of a call must add up.
func TestImportsBesideSplitsCountEachMeterOnce(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.diskBytes = 3, 2, 256<<20 }, func(c *cluster) {
		var imported, added, addedByFailures uint32
		splitting := true
		for range 6 {
			c.chores.Go(func() {
				for splitting {
					request := &api.PutMetersRequest{}
					for range 20 {
						imported++
						request.Meters = append(request.Meters, listing(1<<38+uint64(imported), c.newSession()))
					}
					c.insistInOrder("PutMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
						request.Ticket = ticket
						response, err := admin.PutMeters(ctx, request)
						added += response.GetAdded()
						for _, detail := range status.Convert(err).Details() {
							addedByFailures += detail.(*api.PutMetersResponse).Added
						}
						return err
					})
				}
			})
		}
		c.splitAll()
		c.splitAll()
		splitting = false
		c.do("the imports", func() { c.check(c.chores.Wait()) })
		if added+addedByFailures != imported || addedByFailures == 0 {
			c.fail("of %d meters, calls that succeeded added %d, and those that failed %d", imported, added, addedByFailures)
		}
	})
}
