package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// missASplit has a node fail just before the entry, and return as another is lost. A snapshot then takes it past the entry.
// It returns why a group still waits after the deadline, if one does.
func (c *cluster) missASplit() (waits error) {
	leader, lost, behind := c.trio()
	c.splitUntil(ordered, 1)
	behind.kill()
	c.mustRunTo(splitIsDone, 1)
	c.wait(20 * time.Second)
	c.withoutMajority(func() {
		lost.kill()
		behind.start()
		c.wait(timing.Deadline)
		if waiting := c.history.Pending().Unacked; float64(waiting) > 3*c.rate {
			waits = fmt.Errorf("%d reports wait", waiting)
		}
		for _, r := range c.statusOf(leader).GetReplicas() {
			if r.Leader == 0 {
				waits = errors.New(r.Waiting)
			}
		}
	})
	return waits
}

func keepsVotesOnAShortLog(s *shape) { shortLog(s); s.keepVote = timing.PledgesLast }

func TestANodeThatMissedASplitStandsInAtOnce(t *testing.T) {
	scenario(t, 25, keepsVotesOnAShortLog, func(c *cluster) { c.check(c.missASplit()) })
}

// The children have long had leaders, but the topology cannot say so.
func TestANodeStandsInAtOnceThoughItsSplitIsNotRecorded(t *testing.T) {
	scenario(t, 50, func(s *shape) { keepsVotesOnAShortLog(s); s.nodes, s.shards = 6, 4 }, func(c *cluster) {
		top := c.topology()
		outside := func(p *api.Placement) []uint32 {
			return slices.DeleteFunc(slices.Clone(top.Metadata.Nodes), func(id uint32) bool { return slices.Contains(p.Nodes, id) })
		}
		shard := slices.IndexFunc(top.Shards, func(p *api.Placement) bool { return len(outside(p)) >= 2 })
		nodes := top.Shards[shard].Nodes
		stays, lost, behind := c.machine(nodes[0]), c.machine(nodes[1]), c.machine(nodes[2])
		c.askForSplit(shard)
		c.mustRunTo(ordered, 1)
		c.withoutMajority(func() {
			behind.kill()
			for _, id := range outside(top.Shards[shard]) {
				c.machine(id).kill()
			}
			c.mustRunTo(childSaved, 4)
			c.wait(20 * time.Second)
			if lost.kill(); c.chance(0.5) {
				stays.kill()
				stays.start()
			}
			behind.start()
			c.wait(timing.Deadline / 2)
			for _, child := range c.topology().Shards[shard].Children {
				if r := c.replicaOn(stays, child); !r.GetReady() {
					c.fail("stuck: shard %d waits: %s", child, r.GetWaiting())
				}
			}
		})
	})
}

// It began the children on another machine, so no roster of theirs names that life.
func TestANodeThatSawASplitElsewhereGetsNoMarksWithItsSnapshot(t *testing.T) {
	scenario(t, 50, keepsVotesOnAShortLog, func(c *cluster) {
		_, moved, _ := c.trio()
		moved.move()
		moved.start()
		c.settle()
		c.splitUntil(splitIsDone, 1)
		c.wait(20 * time.Second)
		moved.moveBack(true)
		moved.start()
		child := uint32(c.shardMap().Live()[0])
		if !c.Run(patience, func() bool { return len(moved.marks[child]) > 0 }) {
			c.fail("stuck: the child does not start")
		}
		if m, err := consensus.ParsePledge(moved.marks[child]); err == nil && m.Last.Index == 0 {
			c.fail("lost: a child that has forgotten its log has a mark")
		}
	})
}

func TestANodeThatMissedASplitStandsInAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := newCluster(1)
	keepsVotesOnAShortLog(&c.shape)
	knownbug.Expect(t, "T4", func() (waits error) {
		if err := c.run(func() {
			c.withoutMajority(func() {
				for _, m := range c.machines {
					m.unplug()
				}
				c.machine(1).start()
				c.machine(2).start()
				c.wait(3 * time.Second)
				c.acceptLoss()
				c.wait(5 * time.Second)
			})
			waits = c.missASplit()
		}); err != nil {
			t.Fatal(err)
		}
		return waits
	})
}

func TestEveryShardServesWhileFourOfSevenNodesAreUp(t *testing.T) {
	t.Parallel()
	c := newCluster(1)
	c.nodes, c.shards, c.size = 7, 4, quorum.MaxSize
	knownbug.Expect(t, "minority-stops-a-shard", func() (waits error) {
		if err := c.run(func() {
			c.withoutMajority(func() {
				nodes := c.topology().Shards[0].Nodes
				for _, id := range nodes[:3] {
					c.machine(id).kill()
				}
				c.wait(timing.Deadline)
				if r := c.replicaOn(c.machine(nodes[3]), 0); r.Leader == 0 {
					waits = errors.New(r.Waiting)
				}
			})
		}); err != nil {
			t.Fatal(err)
		}
		return waits
	})
}
