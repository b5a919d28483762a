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

func beforeFinal(s *shape) { s.nodes, s.shards, s.level = 3, 1, topology.LastLevel }

// A client gives up on a refusal, and tries another node after an answer that this one cannot tell.
func TestNodeWithAnOldTopologyDoesNotCallAnUpgradeUnfinished(t *testing.T) {
	scenario(t, 33, beforeFinal, func(c *cluster) {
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

func TestTopologyIsStoredOnceTheDiskTakesIt(t *testing.T) {
	scenario(t, 33, beforeFinal, func(c *cluster) {
		m := c.anyMachine()
		m.readOnly = dataDir + "/topology"
		c.do("the end of the upgrade", c.finalize)
		c.wait(2 * time.Second)
		c.heal()
		c.wait(3 * time.Second)
		m.kill()
		c.isolate(m, true, true)
		m.start()
		c.wait(time.Second)
		if level := m.life.node.Topology().Level; level != topology.Level {
			c.fail("node %d starts at level %d", m.id, level)
		}
		c.heal()
		c.settle()
	})
}
