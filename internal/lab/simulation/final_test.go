package simulation

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// A client gives up on a refusal, and tries another node after an answer that this one cannot tell.
func TestNodeWithAnOldTopologyDoesNotCallAnUpgradeUnfinished(t *testing.T) {
	scenario(t, 33, func(s *shape) { s.nodes, s.shards, s.level = 3, 1, levels.Previous }, func(c *cluster) {
		c.do("the upgrade", c.finalize)
		m, request := c.anyMachine(), &api.PutMetersRequest{}
		c.do("a ticket", func() {
			request.Ticket = must(api.NewAdminClient(channel{c.clients, m.id, operator}).GetTicket(c.ctx, &api.GetTicketRequest{})).Ticket
		})
		old := proto.CloneOf(c.topology())
		old.Version, old.Level = 1, levels.Previous
		m.kill()
		m.restore(fake.Image{})
		c.do("a disk from before the upgrade", func() {
			c.check(hosted.Bootstrap(c.clients, m.disk.Mount(c.clients), dataDir, m.id, old, m.storageKeys()...))
			m.disk.Kill()
		})
		c.isolate(m, true, true)
		m.start()
		c.wait(time.Second)
		lodger := &meter{eui: 1 << 32, session: c.newSession()}
		lodger.session.Profile, lodger.session.Version = frame.Full, frame.EarlyVersion
		request.Meters = []*api.Meter{lodger.listing()}
		c.do("an import", func() {
			_, err := api.NewAdminClient(channel{c.clients, m.id, operator}).PutMeters(c.ctx, request)
			if status.Code(err) != codes.Unavailable {
				c.fail("node %d answered %v", m.id, err)
			}
		})
		c.heal()
		c.settle()
	})
}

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
