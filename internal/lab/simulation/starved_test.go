package simulation

import (
	"testing"
	"time"
)

// Here each pause lasts exactly as long as it should, which no real machine ensures.
func TestANodeThatRunsInEverRarerBurstsKeepsItsGroups(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.usualSync = 3, 6, ms }, func(c *cluster) {
		c.wait(5 * time.Second) // for the leaders to be balanced
		starved := c.anyMachine()
		terms := c.terms(starved)
		for gap := 100 * ms; gap < 1100*ms; gap += gap / 8 {
			starved.life.Pause(gap)
			c.wait(gap + 400*ms)
		}
		c.wait(3 * time.Second)
		if now := c.terms(starved); now != terms {
			c.fail("%d terms have begun", now-terms)
		}
	})
}
