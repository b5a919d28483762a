package simulation

import (
	"fmt"
	"slices"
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
