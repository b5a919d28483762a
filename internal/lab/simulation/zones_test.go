package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/absence"
	"fernmoor.example/reweave/internal/cluster/topology"
)

func threeZones(s *shape) { s.nodes, s.zones, s.shards, s.deadAfter = 6, 3, 4, 4*time.Second }

// loseZone kills both nodes of one zone, or cuts their power.
func (c *cluster) loseZone() (lost, survivors []*machine) {
	zone := c.anyMachine().listing().Zone
	for _, m := range c.active() {
		if m.listing().Zone == zone {
			lost = append(lost, m)
			c.takeDown(m)
		} else {
			survivors = append(survivors, m)
		}
	}
	return lost, survivors
}

func (c *cluster) shardsOn(machines ...*machine) (shards int) {
	for _, shard := range c.topology().Shards {
		if slices.ContainsFunc(machines, func(m *machine) bool { return slices.Contains(shard.Nodes, m.id) }) {
			shards++
		}
	}
	return shards
}

func (c *cluster) anyAlerts(machines []*machine, text string) bool {
	return slices.ContainsFunc(machines, func(m *machine) bool { return strings.Contains(strings.Join(c.statusOf(m).GetAlerts(), " "), text) })
}

// bringBack fails if the topology has left a version by the time that the machines are ready.
func (c *cluster) bringBack(machines []*machine, version uint64) {
	for _, m := range machines {
		m.start()
		c.wait(c.upTo(c.deadAfter / 4))
	}
	if c.settle(); c.topology().Version != version {
		c.fail("replicas were placed anew %d times", c.topology().Version-version)
	}
}

func TestAZoneThatSoonReturnsMovesNoReplica(t *testing.T) {
	scenario(t, 100, threeZones, func(c *cluster) {
		version := c.topology().Version
		lost, survivors := c.loseZone()
		c.wait(absence.ZonePatience / 2 * c.deadAfter)
		told := c.anyAlerts(survivors, "rebuilt elsewhere only after")
		if c.bringBack(lost, version); !told {
			c.fail("no node said why nothing was rebuilt")
		}
	})
}

func TestAZoneThatFitsNowhereElseKeepsItsPlacement(t *testing.T) {
	scenario(t, 100, threeZones, func(c *cluster) {
		for _, m := range c.active() {
			m.memoryUsed = machineMemory * 3 / 4
		}
		version := c.topology().Version
		lost, survivors := c.loseZone()
		c.wait((absence.ZonePatience + 1) * c.deadAfter)
		if !c.anyAlerts(survivors, "lack the memory") {
			c.fail("no node says why nothing is rebuilt")
		}
		c.bringBack(lost, version)
	})
}

func TestAZoneThatStaysAwayIsRebuiltAndReturnsOnlyWhereItFits(t *testing.T) {
	scenario(t, 100, threeZones, func(c *cluster) {
		lost, survivors := c.loseZone()
		c.await("a placement without the zone", (absence.ZonePatience+1)*c.deadAfter, func() bool { return c.shardsOn(lost...) == 0 })
		c.await("the rebuild", patience, func() bool {
			return c.votersArePlaced() && !slices.ContainsFunc(survivors, func(m *machine) bool { return !m.ready() })
		})
		next := pick(c, survivors...) // no verdict may be late for its loss
		next.kill()
		c.wait(12 * time.Second)
		next.start()
		c.await("its return", patience, func() bool { return c.shardsOn(next) > 0 && c.votersArePlaced() && next.ready() })
		c.wait(5 * time.Second) // for the others to drop what they held for it

		for _, m := range c.active() {
			m.memoryUsed = machineMemory * 3 / 4
		}
		lost[0].start()
		c.wait(3 * c.deadAfter)
		if topology.Find(c.topology(), lost[0].id).State != api.NodeState_NODE_STATE_DEAD || !c.anyAlerts(survivors, "lack the memory") {
			c.fail("a node with room for three shards was given %d, or no node says why not", c.shardsOn(lost[0]))
		}
		lost[1].start()
		if c.settle(); c.shardsOn(lost[0]) != 2 || c.shardsOn(lost[1]) != 2 {
			c.fail("the zone's nodes have %d and %d shards", c.shardsOn(lost[0]), c.shardsOn(lost[1]))
		}
	})
}

func TestTheFirstNodeOfANewZoneWaitsForASecondIfItLacksTheMemory(t *testing.T) {
	scenario(t, 20, func(s *shape) { s.nodes, s.zones, s.shards, s.deadAfter = 4, 2, 4, 4*time.Second }, func(c *cluster) {
		old := c.active()
		for _, m := range old {
			m.memoryUsed = machineMemory * 3 / 4
		}
		c.wait(2 * time.Second)
		add := func() *machine {
			m := c.newMachine()
			listing := m.listing()
			listing.Zone = "new"
			c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Add{Add: listing}})
			m.start()
			return m
		}
		first := add()
		if c.wait(3 * c.deadAfter); c.shardsOn(first) > 0 || !c.anyAlerts(old, "Add more nodes") {
			c.fail("a node with room for three shards was given %d, or no node says why not", c.shardsOn(first))
		}
		second := add()
		c.await("the zone's share", patience, func() bool { return c.shardsOn(first) == 2 && c.shardsOn(second) == 2 })
	})
}
