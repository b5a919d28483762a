package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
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

func TestNoSessionIsAddedWhileANodesMemoryIsFull(t *testing.T) { fillMemory(t, 4) }

func TestNoSessionIsAddedWhileASingleReplicaFillsANodesMemory(t *testing.T) { fillMemory(t, 1) }

func fillMemory(t *testing.T, shards int) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 3, shards }, func(c *cluster) {
		full, lodger := c.anyMachine(), &meter{eui: 1 << 32, session: c.newSession()}
		full.memoryUsed = machineMemory * 7 / 8
		c.wait(5 * time.Second)
		for _, m := range c.active() {
			c.do("an import", func() {
				_, err := api.NewAdminClient(channel{c.clients, m.id, operator}).PutMeters(c.ctx, &api.PutMetersRequest{Meters: []*api.Meter{lodger.listing()}})
				if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "memory") {
					c.fail("node %d answered %v", m.id, err)
				}
			})
		}
		if !strings.Contains(strings.Join(c.statusOf(full).GetAlerts(), " "), "memory is nearly full") {
			c.fail("the node does not say why no keys are taken")
		}
		full.memoryUsed = machineMemory * 3 / 4
		c.do("an import", func() { c.putMeters(&api.PutMetersRequest{Meters: []*api.Meter{lodger.listing()}}) })
	})
}

func (c *cluster) refusedForMemory(change *api.TopologyChange, by []*machine) {
	for _, m := range by {
		c.do("a change that does not fit", func() {
			_, err := api.NewAdminClient(channel{c.clients, m.id, operator}).ChangeTopology(c.ctx, change)
			if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "lack the memory") {
				c.fail("node %d answered %v to %v", m.id, err, change)
			}
		})
	}
}

func (c *cluster) useMemory(bytes uint64) {
	for _, m := range c.active() {
		m.memoryUsed = bytes
	}
	c.wait(5 * time.Second)
}

func TestANodeIsDrainedOnlyIfItsReplicasFitTheOthers(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 4, 4 }, func(c *cluster) {
		leaving := c.anyMachine()
		c.useMemory(machineMemory * 3 / 4)
		c.refusedForMemory(&api.TopologyChange{Change: &api.TopologyChange_Drain{Drain: leaving.id}}, c.active())
		c.useMemory(machineMemory / 2)
		c.drainNode(leaving)
	})
}

func TestALostNodeWhoseReplicasDoNotFitIsReplacedAndNotRemoved(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 4, 4 }, func(c *cluster) {
		lost := c.anyMachine()
		survivors := slices.DeleteFunc(c.active(), func(m *machine) bool { return m == lost })
		lost.kill()
		c.useMemory(machineMemory * 3 / 4)
		c.refusedForMemory(&api.TopologyChange{Change: &api.TopologyChange_Remove{Remove: lost.id}}, survivors)
		heir := c.newMachine()
		c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Replace{Replace: &api.Replacement{Old: lost.id, New: heir.listing()}}})
		heir.start()
	})
}

func TestARunningNodeOfAFullClusterCanBeReplaced(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards = 3, 4 }, func(c *cluster) {
		leaving := c.anyMachine()
		c.useMemory(machineMemory * 7 / 8)
		heir := c.newMachine()
		c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Add{Add: heir.listing()}})
		c.wait(time.Second) // whichever node is asked next knows of it
		c.drainNode(leaving)
		heir.start()
		leaving.memoryUsed = 0
		c.useMemory(0)
	})
}
