package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// Each test here stages one way in which a split can be interrupted. docs/replication.md lists them.

// shortLog makes a replica that has been away for some seconds need a snapshot.
func shortLog(s *shape) {
	s.nodes, s.shards, s.rate, s.logSizedFor, s.diskBytes = 3, 1, 200, 128<<10, 256<<20
}

func splittable(s *shape) { s.nodes, s.shards, s.diskBytes = 3, 1, 256<<20 }

// splitUntil asks for shard 0 to be split, and returns at a step of that.
func (c *cluster) splitUntil(step splitStep, times int) {
	c.askForSplit(0)
	c.mustRunTo(step, times)
}

func (c *cluster) mustRunTo(step splitStep, times int) {
	if !c.runTo(step, times, patience) {
		c.fail("stuck: a split does not come to step %d", step)
	}
}

func (c *cluster) splitAll() {
	live := c.shardMap().Live()
	c.await("the splits", patience, func() bool {
		if !c.splitting() && len(c.shardMap().Live()) == len(live) { // it is refused while a replica is still moving
			c.askForSplit(live...)
			c.wait(500 * ms)
		}
		return len(c.shardMap().Live()) == 2*len(live)
	})
}

// trio returns the leader of shard 0, and its followers.
func (c *cluster) trio() (leader, first, second *machine) {
	leader = c.leader()
	first = c.other(leader)
	return leader, first, c.machine(6 - leader.id - first.id)
}

func TestSplitsRefuseNothing(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards, s.rate, s.diskBytes, s.lodgers = 3, 2, 200, 256<<20, true }, func(c *cluster) {
		c.subscribe()
		c.wait(2 * time.Second)
		c.watchAnswers()
		before := c.times("refus")
		c.splitAll()
		for range 3 {
			c.addNode()
		}
		c.settle()
		c.splitAll()
		c.settle()
		if refusals := c.times("refus") - before; refusals > 0 || c.slowestAnswer > time.Second {
			c.fail("%d reports were refused, and one waited %v", refusals, c.slowestAnswer)
		}
	})
}

func TestNodeIsLostBeforeASplitCommits(t *testing.T) {
	scenario(t, 25, splittable, func(c *cluster) {
		leader := c.leader()
		c.splitUntil(pick(c, asked, ordered), 1)
		c.wait(c.spell(100 * ms))
		c.putAway(pick(c, leader, c.anyMachine()))
		c.wait(c.spell(20 * time.Second))
	})
}

// One failure must not stop the children, though they have never had a leader.
func TestLeaderIsLostAsItsShardIsSealed(t *testing.T) {
	scenario(t, 25, splittable, func(c *cluster) {
		leader := c.leader()
		c.splitUntil(begotten, 1)
		c.putAway(leader)
		c.await("the end of the split", 5*time.Second, func() bool { return !c.splitting() })
		c.wait(12 * time.Second)
	})
}

// No machine reboots, so the children must not wait, whether or not the restarted process had applied the entry.
func TestAProcessRestartsAtASplitAndAnotherNodeIsLost(t *testing.T) {
	scenario(t, 12, func(s *shape) { splittable(s); s.keepVote = 0 }, func(c *cluster) {
		c.leader()
		restarted := c.anyMachine()
		lost := c.other(restarted)
		c.splitUntil(begotten, 1+c.IntN(3))
		restarted.kill()
		c.wait(pick(c, 0, 0, c.spell(2*time.Second)))
		lost.kill()
		restarted.start()
		c.await("the end of the split", 8*time.Second, func() bool { return !c.splitting() })
		c.wait(12 * time.Second)
	})
}

// The mark and the disk on its first machine are from about the entry, but it has stored the children's entries on another.
func TestAMarkFromBeforeASplitIsJudgedByTheChildren(t *testing.T) {
	scenario(t, 25, func(s *shape) { splittable(s); s.keepVote = 0 }, func(c *cluster) {
		leader, moved, behind := c.trio()
		c.splitUntil(begotten, 1+c.IntN(3))
		moved.move()
		moved.start()
		c.await("the end of the split", patience, func() bool { return !c.splitting() })
		c.settle()
		c.isolate(behind, true, true)
		c.wait(3 * time.Second)
		c.withoutMajority(func() {
			leader.kill()
			moved.moveBack(true)
			clear(c.cut)
			c.sever(moved, behind) // so that the parent's roster comes too late, if it can apply the entry by itself
			moved.start()
			c.wait(time.Second)
			clear(c.cut)
			c.wait(5 * time.Second)
		})
	})
}

// The children have acknowledged reports and have been split in turn, and only the first parent has a checkpoint.
func TestPowerFailsBeforeTheChildrenHaveCheckpoints(t *testing.T) {
	scenario(t, 25, shortLog, func(c *cluster) {
		c.wait(c.spell(8 * time.Second))
		for _, m := range c.active() {
			m.readOnly = dataDir + "/tables/" + pick(c, "2", "3")
			if c.chance(0.5) {
				m.readOnly = dataDir + "/replicas/checkpoints"
			}
		}
		c.splitAll()
		if c.chance(0.5) { // a leader splits only once its own node has stored the last children
			c.wait(2 * time.Second)
			first := c.shardMap().Live()[0]
			c.machine(c.topology().Shards[first].Nodes[0]).readOnly = ""
			c.askForSplit(first)
			c.mustRunTo(splitIsDone, 1)
		}
		for range 2 {
			c.wait(time.Second + c.spell(8*time.Second))
			from := c.wall()
			for _, m := range c.active() {
				c.takeDown(m)
			}
			for _, m := range c.active() {
				m.start()
			}
			c.settle()
			c.history.Excuse(from, c.wall())
		}
	})
}

// A node that never applies the split must not count as one that has lost its disk.
func TestReplicaMissesASplitAndAnotherIsWiped(t *testing.T) {
	scenario(t, 25, func(s *shape) { shortLog(s); s.keepVote = 0 }, func(c *cluster) {
		leader, behind, wiped := c.trio()
		c.splitUntil(ordered, 1)
		behind.kill()
		c.wait(pick(c, 2*time.Second, 20*time.Second))
		c.withoutMajority(func() {
			c.takeDown(wiped)
			wiped.restore(fake.Image{})
			c.takeDown(leader)
		})
	})
}

// The restored node has forgotten what it stored in the children. It builds them again, and must not elect the node that is behind.
func TestRestoredDiskAppliesASplitAgain(t *testing.T) {
	scenario(t, 25, splittable, func(c *cluster) {
		leader, restored, behind := c.trio()
		restored.readOnly = dataDir + "/replicas/checkpoints"
		backup := restored.disk.Copy()
		c.splitUntil(begotten, 1) // the leader is first
		if c.chance(0.5) {
			backup = restored.disk.Copy()
		}
		c.mustRunTo(splitIsDone, 1)
		c.isolate(behind, true, true)
		c.wait(4 * time.Second)
		c.withoutMajority(func() {
			c.takeDown(restored)
			restored.restore(backup)
			clear(c.cut)
			c.sever(leader, behind)
			restored.start()
			c.Run(5*time.Second, func() bool { return c.steps[begotten] > 3 })
			c.putAway(leader)
			c.wait(5 * time.Second)
		})
	})
}

// The split is committed on two disks, and one of those is lost before the third node has heard of it.
func TestDiskIsLostJustAfterASplitCommits(t *testing.T) {
	scenario(t, 25, shortLog, func(c *cluster) {
		leader, follower, behind := c.trio()
		c.splitUntil(ordered, 1)
		behind.kill()
		c.mustRunTo(begotten, 1)
		c.withoutMajority(func() {
			wiped := pick(c, leader, follower)
			c.wait(c.spell(200 * ms))
			c.takeDown(wiped)
			wiped.restore(fake.Image{})
			c.wait(c.spell(20 * time.Second))
		})
	})
}

func TestNodeIsReplacedDuringASplit(t *testing.T) {
	scenario(t, 50, shortLog, func(c *cluster) {
		c.splitUntil(pick(c, asked, ordered, begotten, childSaved), 1)
		old := c.anyMachine()
		old.unplug()
		c.replaceNode(old)
		c.settle()
		c.splitAll()
	})
}

func (c *cluster) replaceNode(old *machine) {
	m := c.newMachine()
	c.changeTopology(&api.TopologyChange{Change: &api.TopologyChange_Replace{Replace: &api.Replacement{Old: old.id, New: &api.Node{Id: m.id, Address: address(m.id)}}}})
	m.start()
}

func TestVouchDuringASplit(t *testing.T) {
	scenario(t, 25, splittable, func(c *cluster) {
		away := c.anyMachine()
		c.splitUntil(pick(c, begotten, childSaved), 1+c.IntN(2))
		c.withoutMajority(func() {
			c.blackout()
			request := &api.VouchRequest{}
			for _, m := range c.active() {
				if m != away {
					m.start()
					request.Nodes = append(request.Nodes, m.id)
				}
			}
			c.wait(3 * time.Second)
			c.do("vouch", func() {
				_, err := api.NewAdminClient(channel{c.clients, request.Nodes[0], operator}).Vouch(c.ctx, request)
				c.check(err)
			})
			c.await("the end of the split", 10*time.Second, func() bool { return !c.splitting() })
		})
	})
}

// quietly plays with the fleet silent, so that an accepted loss takes nothing that the audit knows of.
func (c *cluster) quietly(play func()) {
	c.clients.After(0, c.stopFleet)
	c.wait(12 * time.Second)
	c.withoutMajority(play)
	var playing context.Context
	playing, c.stopFleet = context.WithCancel(c.ctx)
	c.clients.Go(func() { c.play(playing) })
	c.wait(3 * time.Second)
}

// The survivor never saw the split, which the topology may have recorded as done. It makes it again, and so keeps the meters.
func TestAcceptedLossTakesASplitBack(t *testing.T) {
	scenario(t, 25, func(s *shape) { splittable(s); s.keepVote = 0 }, func(c *cluster) {
		c.quietly(func() {
			leader, follower, survivor := c.trio()
			c.splitUntil(ordered, 1)
			survivor.kill()
			c.mustRunTo(splitIsDone, 1)
			c.wait(time.Second)
			if c.chance(0.5) { // so that the survivor hears of the newer topology, and of nothing else
				follower.kill()
				c.wait(2 * time.Second)
				survivor.unplug()
				survivor.start()
				c.wait(2 * time.Second)
			}
			for _, m := range []*machine{leader, follower} {
				m.unplug()
				m.restore(fake.Image{})
			}
			survivor.start()
			c.wait(time.Second)
			c.heal()
			c.wait(3 * time.Second)
			c.acceptLoss()
		})
	})
}

// Only the sealed parent is lost. Sealing it again must leave its children, and all that they have stored, alone.
func TestAcceptedLossOfASealedShardSparesItsChildren(t *testing.T) {
	scenario(t, 50, shortLog, func(c *cluster) {
		c.splitAll()
		for range 3 {
			c.addNode()
		}
		c.settle()
		// It has the parent, and once it is wiped, no trace of one child.
		top := c.topology()
		wiped := top.Shards[0].Nodes[slices.IndexFunc(top.Shards[0].Nodes, func(id uint32) bool {
			return !slices.Contains(top.Shards[2].Nodes, id) || !slices.Contains(top.Shards[3].Nodes, id)
		})]
		c.wait(20 * time.Second)
		for _, k := range []*consumer{c.billing, c.archive} { // the shard will have forgotten them
			k.reached, k.cursors[0] = k.reached[1:], 0
		}
		c.withoutMajority(func() {
			c.blackout()
			c.machine(wiped).restore(fake.Image{})
			for _, m := range c.active() {
				m.spoilt = true
				if checkpoint := dataDir + "/replicas/checkpoints/0"; slices.Contains(m.disk.Files(dataDir), checkpoint) {
					m.disk.Delete(checkpoint)
				}
				m.start()
			}
			c.wait(3 * time.Second)
			c.acceptLoss()
			c.mustRunTo(begotten, 3)
		})
		c.wait(3 * time.Second)
	})
}

// Only the leader has built the children. If snapshots took the others past the entry, its disk would have the only copy.
func TestNoSnapshotPassesASplitThatOneDiskHas(t *testing.T) {
	scenario(t, 25, func(s *shape) { splittable(s); s.keepVote = 0 }, func(c *cluster) {
		leader, second, third := c.trio()
		c.splitUntil(ordered, 1)
		third.kill()
		c.mustRunTo(begotten, 1)
		c.withoutMajority(func() {
			second.kill()
			for _, m := range []*machine{third, second} {
				c.rotations++ // which has the nodes replace their checkpoints and logs
				c.wait(4 * time.Second)
				snapshots := c.times(snapshotInstalled) + c.IntN(2) // the first may be of the topology
				m.start()
				c.Run(3*time.Second, func() bool { return m == second && c.times(snapshotInstalled) > snapshots })
			}
			leader.unplug()
			leader.restore(fake.Image{})
		})
	})
}

// The children need the vote of a node that can get its parent only by a snapshot, which would take it past the entry.
func TestPowerFailsAsASplitFindsAReplicaBehind(t *testing.T) {
	scenario(t, 25, splittable, func(c *cluster) {
		_, _, behind := c.trio()
		backup := behind.disk.Copy()
		c.wait(time.Second)
		c.rotations++ // which has the nodes replace their checkpoints and logs
		c.wait(4 * time.Second)
		c.splitUntil(begotten, 1+c.IntN(2))
		c.withoutMajority(func() {
			c.blackout()
			behind.restore(backup)
		})
	})
}
