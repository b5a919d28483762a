package simulation

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/loop"
)

// One node hears first that the upgrade is final, and its commands may reach a leader before that news does.
func TestNoCallIsRefusedByAShardThatHasYetToHearOfTheUpgrade(t *testing.T) {
	scenario(t, 10, func(s *shape) { s.nodes, s.shards, s.level, s.rate = 4, 4, levels.Previous, 1 }, func(c *cluster) {
		request, final := &api.FindMetersRequest{ExternalIds: strings.Fields("a b c d e f g h i j k l")}, false
		for _, m := range c.active() {
			c.clients.Go(func() {
				for admin := api.NewAdminClient(channel{c.clients, m.id, operator}); !final && loop.Sleep(c.ctx, c.clients, ms); {
					if _, err := admin.FindMeters(c.ctx, request); err != nil && !final && status.Code(err) != codes.Unavailable {
						c.fail("node %d answered %v", m.id, err)
					}
				}
			})
		}
		c.do("the upgrade", c.finalize)
		c.wait(time.Second)
		final = true
	})
}
