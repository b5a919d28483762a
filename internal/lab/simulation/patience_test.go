package simulation

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/long"
)

// Its peers take a short cut for the lateness of an overloaded node, and so wait longer for it the next time.
func TestAFailoverIsAsQuickSoonAfterAShortCut(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	cutTwice := func(rest time.Duration) (late error) {
		const failover = 1500 * ms // as docs/layouts.md gives it
		c := newCluster(1)
		threeNodes(&c.shape)
		if err := c.run(func() {
			leader := c.leader()
			c.isolate(leader, true, true)
			c.wait(time.Second)
			clear(c.cut)
			c.wait(rest)
			c.isolate(c.leader(), true, true)
			c.wait(failover)
			if id := c.replicaOn(c.other(leader), 0).GetLeader(); id == 0 || id == leader.id {
				late = fmt.Errorf("the shard has no new leader after %v", failover)
			}
			clear(c.cut)
		}); err != nil {
			t.Fatal(err)
		}
		return late
	}
	if err := cutTwice(12 * time.Second); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "short-cut-slows-next-failover", func() error { return cutTwice(2 * time.Second) })
}

// A deaf leader's patience and its followers' must not add up, since docs/layouts.md bounds what a short cut costs.
func TestNoShortCutDelaysAnElectionBeyondAllPatience(t *testing.T) {
	scenario(t, 200, func(s *shape) { threeNodes(s); s.usualSync = ms }, func(c *cluster) {
		const election = 300 * ms
		for _, cut := range []struct{ in, out bool }{{true, true}, {true, false}, {false, true}} {
			c.isolate(c.leader(), true, true)
			c.wait(time.Second)
			clear(c.cut)
			c.wait(2 * time.Second)
			leader := c.leader()
			c.isolate(leader, cut.in, cut.out)
			c.wait(timing.Patience + election)
			if id := c.replicaOn(c.other(leader), 0).GetLeader(); id == 0 || id == leader.id {
				c.fail("the shard has no new leader after a cut of %+v", cut)
			}
			clear(c.cut)
			c.settle()
		}
	})
}

// What the old connection still held arrives first, and new connections only once both directions work.
func TestAFailoverIsAsQuickSoonAfterAnOutageThatEndsByHalves(t *testing.T) {
	scenario(t, 200, func(s *shape) { threeNodes(s); s.usualSync = ms }, func(c *cluster) {
		leader := c.leader()
		c.isolate(leader, true, true)
		c.wait(2900 * ms)
		clear(c.cut)
		c.isolate(leader, true, false)
		c.wait(700 * ms)
		clear(c.cut)
		c.isolate(c.leader(), true, true)
		c.wait(timing.Alive + 400*ms)
		if id := c.replicaOn(c.other(leader), 0).GetLeader(); id == 0 || id == leader.id {
			c.fail("the shard has no new leader")
		}
		clear(c.cut)
	})
}

// Reports that have waited out a failover must not wait for a handover too.
func TestNoShardIsHandedOverDuringAFailover(t *testing.T) {
	scenario(t, 200, func(s *shape) { s.nodes, s.size, s.shards, s.usualSync = 5, 5, 10, ms }, func(c *cluster) {
		nodes := c.active()
		back, lost, witness := nodes[0], nodes[1], nodes[2]
		back.kill()
		c.wait(2 * timing.PeerUnfit)
		back.start()
		c.await("its return", patience, back.ready)
		c.isolate(lost, true, true) // just before the others would hand it its share
		c.wait(timing.Alive + 2*timing.Watch)
		before := c.statusOf(witness).GetReplicas()
		c.wait(time.Second)
		for _, was := range before {
			if now := c.replicaOn(witness, was.Group); was.Leader != 0 && was.Leader != lost.id && now.Leader != was.Leader {
				c.fail("group %d has gone from node %d to node %d", was.Group, was.Leader, now.Leader)
			}
		}
		clear(c.cut)
	})
}
