package simulation

import "testing"

// An error that shows no damage must cost no data, even if every node meets it.

func TestARefusedReadOfTheLogCutsNothing(t *testing.T) {
	scenario(t, 50, func(s *shape) { threeNodes(s); s.fleetSize = 300 }, func(c *cluster) {
		for m, passed := c.anyMachine(), 0; m.refusing == ""; passed++ { // until a start has no more to refuse
			m.kill()
			m.refuseAtStart(dataDir+"/replicas/log", passed)
			c.settle()
		}
		if n := c.times("log is older") + c.times("log is damaged"); n > 0 {
			c.fail("a sound log was given up %d times", n)
		}
	})
}
