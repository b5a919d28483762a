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

// No checkpoint is due, and the same file is spoilt on every node, so only a scrub can save the shard.
func TestSavedStateThatRotsIsSavedAgain(t *testing.T) {
	for _, dir := range []string{"/tables", "/replicas/checkpoints"} {
		t.Run(dir, func(t *testing.T) {
			scenario(t, 50, fillsFiles(3), func(c *cluster) {
				c.wait(4 * time.Second)
				c.clients.After(0, c.stopFleet)
				c.wait(10 * time.Second)
				for _, m := range c.active() {
					for _, path := range m.disk.Files(dataDir + dir) {
						pick(c, m.disk.Delete, m.disk.Halve)(path)
					}
				}
				c.wait(15 * time.Second)
				c.withoutMajority(func() {
					for _, m := range c.active() {
						m.unplug()
					}
				})
				if n := c.times("checkpoint is unusable"); n > 0 {
					c.fail("%d checkpoints were given up", n)
				}
			})
		})
	}
}
