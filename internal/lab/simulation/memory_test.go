package simulation

import (
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/topology"
)

func TestReplicasAreRebuiltOnlyWhereTheyFit(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 4, 4 }, func(c *cluster) {
		for _, m := range c.active() {
			m.memoryUsed = machineMemory * 3 / 4
		}
		lost := c.anyMachine()
		survivors := slices.DeleteFunc(c.active(), func(m *machine) bool { return m == lost })
		dead := func() bool { return topology.Find(c.topology(), lost.id).State == api.NodeState_NODE_STATE_DEAD }
		lost.kill()
		c.wait(2 * c.deadAfter)
		if dead() {
			c.fail("nodes that are three quarters full were given a third more")
		}
		if !slices.ContainsFunc(survivors, func(m *machine) bool {
			return strings.Contains(strings.Join(c.statusOf(m).GetAlerts(), " "), "lack the memory")
		}) {
			c.fail("no node says why nothing is rebuilt")
		}
		for _, m := range survivors {
			m.memoryUsed = machineMemory / 2
		}
		c.await("the rebuild", patience, dead)
	})
}
