package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/core/space"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func oneSmallDisk(s *shape) {
	s.nodes, s.shards, s.rate, s.diskBytes, s.keepVote = 3, 1, 1500, 256<<20, timing.MarksLast
}

// shrinkADisk gives a node the smallest that is supported.
func (c *cluster) shrinkADisk() *machine {
	small := c.anyMachine()
	small.shutDown()
	small.disk.Capacity = space.LeastDiskPerShard
	small.start()
	c.settle()
	return small
}

// needAFullDisk loses a node while another is too far behind for its disk to hold the backlog. It returns an error
// unless the two that are left serve again, once the consumer that filled the disk has caught up.
func (c *cluster) needAFullDisk() (err error) {
	small := c.shrinkADisk()
	c.archive.stalled = true
	c.await("a full disk", 2*patience, func() bool { return c.exhausted(small) })
	c.wait(60 * time.Second)
	c.rate = 60
	c.withoutMajority(func() {
		c.other(small).kill()
		c.wait(10 * time.Second)
		c.archive.stalled = false
		c.wait(20 * time.Second)
		if waiting := c.history.Pending().Unacked; float64(waiting) > 5*c.rate {
			err = fmt.Errorf("%d reports wait", waiting)
			small.disk.Capacity = c.diskBytes
		}
	})
	return err
}

func TestAFullDiskStandsInForALostNode(t *testing.T) {
	scenario(t, 100, oneSmallDisk, func(c *cluster) { c.check(c.needAFullDisk()) })
}

func TestAFullDiskThatMayNotSkipStandsIn(t *testing.T) {
	t.Parallel()
	c := newCluster(1)
	oneSmallDisk(&c.shape)
	c.level = topology.Second
	knownbug.Expect(t, "H3", func() (waits error) {
		if err := c.run(func() { waits = c.needAFullDisk() }); err != nil {
			t.Fatal(err)
		}
		return waits
	})
}

func TestADiskThatIsTooSmallForTheTablesSaysSo(t *testing.T) {
	scenario(t, 100, func(s *shape) { s.nodes, s.shards, s.diskBytes, s.logSizedFor = 3, 1, 128<<20, 20<<20 }, func(c *cluster) {
		small := c.shrinkADisk()
		for call := range uint64(12) {
			var silent []*meter
			for i := range uint64(5000) {
				silent = append(silent, &meter{eui: 1<<32 + call<<16 + i, session: c.newSession()})
			}
			c.do("more meters", func() { c.register(silent...) })
			c.wait(time.Second)
		}
		c.await("the alert", patience, func() bool {
			return slices.ContainsFunc(c.statusOf(small).GetAlerts(), func(alert string) bool { return strings.Contains(alert, "too small") })
		})
		small.disk.Capacity = c.diskBytes
	})
}
