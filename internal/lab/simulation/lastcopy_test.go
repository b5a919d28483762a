package simulation

import (
	"testing"
	"time"
)

func TestANodeThatCannotReadItsFeedsStopsLeading(t *testing.T) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		leader := c.leader()
		behind := c.other(leader)
		c.archive.stalled = true
		behind.shutDown()
		c.awaitReadingFiles(leader, 6)
		leader.writeOnly = dataDir + "/feeds"
		behind.start()
		c.await("another leader, and a snapshot", 20*time.Second, func() bool {
			r := c.replicaOn(behind, 0)
			return r.GetReady() && !r.Damaged && r.Leader != leader.id && c.alerts(leader, "Reads from the disk are failing")
		})
		leader.writeOnly = ""
		c.await("the mending", patience, func() bool { return !c.replicaOn(leader, 0).GetDamaged() })
	})
}
