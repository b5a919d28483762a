package simulation

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/topology"
)

// A client gives up on a refusal, and tries another node after an answer that this one cannot tell.
func TestNodeWithAnOldTopologyDoesNotCallAnUpgradeUnfinished(t *testing.T) {
	scenario(t, 33, func(s *shape) { s.nodes, s.shards, s.level = 3, 1, topology.Second }, func(c *cluster) {
		m := c.anyMachine()
		backup := m.disk.Copy()
		c.do("the end of the upgrade", c.finalize)
		m.kill()
		m.restore(backup)
		c.isolate(m, true, true)
		m.start()
		c.wait(time.Second)
		lodger := &meter{eui: 1 << 32, session: c.newSession()}
		lodger.session.Profile = frame.Full
		c.do("an import", func() {
			_, err := api.NewAdminClient(channel{c.clients, m.id, operator}).PutMeters(c.ctx, &api.PutMetersRequest{Meters: []*api.Meter{lodger.listing()}})
			if status.Code(err) != codes.Unavailable {
				c.fail("node %d answered %v", m.id, err)
			}
		})
		c.heal()
		c.settle()
	})
}
