package simulation

import (
	"slices"
	"testing"
	"time"
)

// The leader's link delivers all in order and without a pause, but its queue grows nearly as fast as time passes.
func TestFollowersReplaceALeaderBehindAFullQueue(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.rate = 3, 1, 300 }, func(c *cluster) {
		c.wait(5 * time.Second)
		slow := c.leader()
		c.throttle(1000)
		c.uplinks[slow.id].byteTime = 200 * time.Microsecond
		c.wait(5 * time.Second)
		if !slices.ContainsFunc(c.active(), func(m *machine) bool { return m != slow && m.life.shards[0].Replica.Status().Leading }) {
			c.fail("after 5 s, neither follower has taken over from node %d", slow.id)
		}
		c.throttle(1000)
	})
}
