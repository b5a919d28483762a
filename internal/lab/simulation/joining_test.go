package simulation

import (
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// The node's feeds then grow too slowly for any new write to show that the disk works.
func TestStatusSaysThatAJoiningNodesWritesFailOnlyWhileTheyDo(t *testing.T) {
	const failing = "Writes to the disk are failing"
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.diskBytes = 3, 4, 256<<20 }, func(c *cluster) {
		c.addNode()
		joining := c.machine(4)
		joining.disk.Fault = func(op fake.Op, path string) error {
			if op == fake.Write && strings.HasPrefix(path, dataDir+"/feeds") && len(joining.life.shards) > 0 {
				joining.readOnly = dataDir
			}
			return joining.fault(op, path)
		}
		c.await("a write to its feeds", patience, func() bool { return joining.readOnly != "" })
		c.rate = 1
		c.wait(3 * time.Second)
		if !c.alerts(joining, failing) {
			c.fail("the node does not say that its writes fail")
		}
		joining.disk.Fault, joining.readOnly = joining.fault, ""
		c.wait(time.Second)
		if c.alerts(joining, failing) {
			c.fail("the node still says that its writes fail")
		}
	})
}
