package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

func TestNodesServeWhileTheyRebuildALostOnesReplicas(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.usualSync = 4, 4, 20*ms }, func(c *cluster) {
		lost := c.anyMachine()
		survivors := slices.DeleteFunc(c.active(), func(m *machine) bool { return m == lost })
		lost.kill()
		c.wait(c.deadAfter - time.Second)
		var unsettled bool
		c.await("the rebuild", patience, func() bool {
			settled := true
			for _, m := range survivors {
				if !m.life.node.Serving() {
					c.fail("node %d tells a load balancer to leave it out", m.id)
				}
				settled = settled && m.ready()
			}
			unsettled = unsettled || !settled // a rolling restart is told to wait
			return unsettled && settled && topology.Find(c.topology(), lost.id).State == api.NodeState_NODE_STATE_DEAD
		})
	})
}

func TestNodesServeWhileOnlySomeShardsHaveLeaders(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards = 5, 10 }, func(c *cluster) {
		lost := c.topology().Shards[0].Nodes[:2]
		survivors := slices.DeleteFunc(c.active(), func(m *machine) bool { return slices.Contains(lost, m.id) })
		c.throughFaults(func() {
			for _, m := range c.active() {
				if slices.Contains(lost, m.id) {
					m.kill()
				}
			}
			c.wait(5 * time.Second)
			for _, m := range survivors {
				if !m.life.node.Serving() || m.ready() {
					c.fail("node %d: serving is %v, and ready is %v", m.id, m.life.node.Serving(), m.ready())
				}
			}
		})
	})
}
