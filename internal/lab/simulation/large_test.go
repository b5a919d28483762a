package simulation

import (
	"testing"
	"time"
)

// The audit holds every acknowledged report to the deadline.
func TestVerdictsAreOnTimeOnTwentyFourOverloadedNodes(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards, s.damaged, s.diskBytes = 24, 24, 0.5, 1<<30 }, func(c *cluster) {
		for _, m := range c.active() {
			m.life.StepCost = 500*time.Microsecond + c.upTo(500*time.Microsecond)
		}
		usual := c.rate
		c.rate = 3000
		c.wait(5 * time.Second)
		c.rate = usual
		c.wait(5 * time.Second)
		if waited := c.history.Interval().AckMaxMs; waited < 1000 {
			c.fail("the nodes were not overloaded: no acknowledgement took over %.0f ms", waited)
		}
	})
}
