package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// The survivor misses more changes than it then makes, alone or with a second voter. The fleet is silent, so no reading is lost.
func TestAnOverruledNodeBringsBackNoTopology(t *testing.T) {
	for name, alone := range map[string]bool{"alone": true, "with a second voter": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 50, threeNodes, func(c *cluster) {
				revoke := func(serial string) {
					c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Revoke{Revoke: &api.Revocation{Serial: serial}}})
				}
				overruled, lost, survivor := c.machine(1), c.machine(2), c.machine(3)
				c.clients.After(0, c.stopFleet)
				c.wait(15 * time.Second)
				c.withoutMajority(func() {
					survivor.kill()
					for i := range 4 {
						revoke(fmt.Sprint(i + 1))
					}
					overruled.unplug()
					lost.unplug()
					lost.disk.Restore(fake.Image{})
					c.newest = &api.Topology{}
					survivor.start()
					c.wait(2 * time.Second)
					c.acceptLoss()
					c.wait(3 * time.Second)
					if !alone {
						lost.start()
						c.wait(3 * time.Second)
					}
					revoke("abc")
					overruled.start()
					c.wait(3 * time.Second)
					for _, m := range []*machine{overruled, survivor} {
						if revoked := m.life.node.Topology().Revoked; !slices.ContainsFunc(revoked, func(r *api.Revocation) bool { return r.Serial == "abc" }) {
							c.fail("node %d has only the revocations %v", m.id, revoked)
						}
					}
				})
			})
		})
	}
}

// The first loss takes the version to the time, and the second survivor's clock is behind that.
func TestAnOverruledNodeBringsBackNoTopologyAfterASecondLoss(t *testing.T) {
	scenario(t, 100, threeNodes, func(c *cluster) {
		revoke := func(serial string) {
			c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Revoke{Revoke: &api.Revocation{Serial: serial}}})
		}
		survivor := c.machine(3)
		c.clients.After(0, c.stopFleet)
		c.wait(15 * time.Second)
		c.withoutMajority(func() {
			for _, serial := range []string{"a", "b"} {
				survivor.kill()
				for i := range 8 {
					revoke(fmt.Sprint(serial, i))
				}
				c.machine(1).unplug()
				c.machine(2).unplug()
				c.newest = &api.Topology{}
				survivor.skew -= time.Hour
				survivor.start()
				c.wait(2 * time.Second)
				c.acceptLoss()
				c.wait(3 * time.Second)
				revoke(serial)
				c.machine(1).start()
				c.machine(2).start()
				c.wait(15 * time.Second)
			}
			if !slices.ContainsFunc(c.topology().Revoked, func(r *api.Revocation) bool { return r.Serial == "b" }) {
				c.fail("the returning nodes undid a revocation")
			}
		})
	})
}

func TestNoCallBarsANodeThatAGroupNeeds(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards = 5, 10 }, func(c *cluster) {
		top := c.topology()
		others := slices.DeleteFunc(c.activeNodes(), func(id uint32) bool { return slices.Contains(top.Metadata.Nodes, id) })
		var pair []uint32 // of one shard, and whose loss leaves the metadata group a majority
		for _, p := range top.Shards {
			if i := slices.Index(p.Nodes, others[0]); i >= 0 {
				pair = []uint32{others[0], p.Nodes[(i+1)%3]}
			}
		}
		c.withoutMajority(func() {
			c.machine(pair[0]).kill()
			c.machine(pair[1]).kill()
			c.wait(3 * time.Second)
			asked := slices.DeleteFunc(c.activeNodes(), func(id uint32) bool { return slices.Contains(pair, id) })[0]
			for _, change := range []*api.TopologyChange{
				{Change: &api.TopologyChange_Remove{Remove: pair[0]}},
				{Change: &api.TopologyChange_Replace{Replace: &api.Replacement{Old: pair[0], New: &api.Node{Id: 6, Address: address(6)}}}},
			} {
				c.do("a change of topology", func() {
					if _, err := api.NewAdminClient(channel{c.clients, asked, operator}).ChangeTopology(c.ctx, change); err == nil || !strings.Contains(err.Error(), "may need") {
						c.fail("%v was answered with %v", change, err)
					}
				})
			}
		})
	})
}
