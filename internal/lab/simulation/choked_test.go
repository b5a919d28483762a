package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/long"
)

// The leader's link delivers all in order and without a pause, but its queue grows nearly as fast as time passes. Half the runs show it.
func TestFollowersReplaceALeaderBehindAFullQueue(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	knownbug.Expect(t, "choked-leader-is-kept", func() (kept error) {
		for seed := uint64(1); seed <= 20 && kept == nil; seed++ {
			c := newCluster(seed)
			c.nodes, c.shards, c.rate = 3, 1, 300
			if err := c.run(func() {
				c.wait(5 * time.Second)
				slow := c.leader()
				c.throttle(1000)
				c.uplinks[slow.id].byteTime = 200 * time.Microsecond
				c.wait(5 * time.Second)
				if !slices.ContainsFunc(c.active(), func(m *machine) bool { return m != slow && m.life.shards[0].Replica.Status().Leading }) {
					kept = fmt.Errorf("seed %d: after 5 s, neither follower has taken over from node %d", seed, slow.id)
				}
				c.throttle(1000)
			}); err != nil {
				t.Fatal(err)
			}
		}
		return kept
	})
}
