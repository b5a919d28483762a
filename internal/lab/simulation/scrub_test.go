package simulation

import (
	"testing"
	"time"
)

// Each disk rots in turn, in readings that nobody reads until the end.
func TestRotIsMendedThoughNobodyReadsIt(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.rate, s.diskBytes = 3, 1, 500, 256<<20 }, func(c *cluster) {
		c.archive.stalled = true
		c.wait(10 * time.Second)
		for _, m := range c.active() {
			before := c.times(damageMended)
			for range 10 {
				m.disk.Rot(dataDir + "/feeds/0/readings")
			}
			m.stepClock(2 * time.Hour)
			c.await("its mending", patience, func() bool { return c.times(damageMended) > before })
		}
	})
}
