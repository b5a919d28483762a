package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// Each test here stages a way in which a node could delete, or give up, what is still good.

const readingsDir = dataDir + "/feeds/0/readings"

// fillsFiles is a shard whose feeds get a new file every few seconds, and which keeps only a short log.
func fillsFiles(nodes int) func(*shape) {
	return func(s *shape) {
		s.nodes, s.shards, s.rate, s.logSizedFor, s.diskBytes = nodes, 1, 400, 256<<10, 256<<20
	}
}

// replicaOn returns nil unless a node answers, and has a replica of a group.
func (c *cluster) replicaOn(m *machine, group uint32) *api.ReplicaStatus {
	for _, r := range c.statusOf(m).GetReplicas() {
		if r.Group == group {
			return r
		}
	}
	return nil
}

func (c *cluster) alerts(m *machine, words string) bool {
	return slices.ContainsFunc(c.statusOf(m).GetAlerts(), func(alert string) bool { return strings.Contains(alert, words) })
}

// segments lists a feed's, without the suffixes of their files.
func (m *machine) segments(dir string) (names []string) {
	for _, path := range m.disk.Files(dir) {
		if name := strings.TrimSuffix(path, ".packed"); strings.HasPrefix(name, dir+"/0") {
			names = append(names, name)
		}
	}
	return slices.Compact(names)
}

func (m *machine) lose(segments []string) {
	for _, name := range segments {
		m.disk.Delete(name)
		m.disk.Delete(name + ".packed")
	}
	m.spoilt = true
}

func (c *cluster) awaitReadingFiles(m *machine, count int) {
	c.await("more files", patience, func() bool { return len(m.segments(readingsDir)) >= count })
}

func TestTheSameRefusalAtEveryNodesStartLosesNothing(t *testing.T) {
	scenario(t, 20, func(s *shape) { s.nodes, s.shards, s.rate, s.logSizedFor = 3, 1, 200, 256<<10 }, func(c *cluster) {
		c.wait(4 * time.Second)
		c.withoutMajority(func() {
			for _, under := range []string{"/tables", "/replicas/checkpoints", "/replicas/log", "/feeds"} {
				passed := c.IntN(4)
				for _, m := range c.active() {
					m.kill()
					m.refuseAtStart(dataDir+under, passed)
				}
				c.wait(time.Second)
			}
		})
		if n := c.times("checkpoint is unusable"); n > 0 {
			c.fail("%d sound checkpoints were given up", n)
		}
	})
}

// watchVoters requires every voter to have its replica for a while.
func (c *cluster) watchVoters(d time.Duration) {
	for end := c.Now() + d; c.Now() < end; c.wait(200 * ms) {
		for _, m := range c.active() {
			for _, r := range c.statusOf(m).GetReplicas() {
				for _, voter := range r.Voters {
					if r.Leader == m.id && r.Ready && c.replicaOn(c.machine(voter), r.Group) == nil && slices.Contains(c.replicaOn(m, r.Group).GetVoters(), voter) {
						c.fail("node %d votes in group %d, and has no replica of it", voter, r.Group)
					}
				}
			}
		}
	}
}

func TestSlowDeletesDropNoVoter(t *testing.T) {
	scenario(t, 50, func(s *shape) { s.nodes, s.shards = 3, 8 }, func(c *cluster) {
		c.machine(2).deleteTime = 2 * time.Second
		c.addNode()
		c.await("a drop", patience, func() bool { return len(c.statusOf(c.machine(2)).GetReplicas()) < 9 })
		c.addNode()
		c.drainNode(c.machine(1))
		c.watchVoters(10 * time.Second)
		if !c.settled() {
			c.fail("the moves wait for a node's deletes")
		}
	})
}

// behindAnOutage leaves the first shard on a node that has lost something, one that needs a snapshot, and a sound one that is away.
func (c *cluster) behindAnOutage(spoil func(spoilt, behind *machine)) (behind, sound *machine) {
	nodes := c.topology().Shards[0].Nodes
	spoilt, behind, sound := c.machine(nodes[0]), c.machine(nodes[1]), c.machine(nodes[2])
	c.archive.stalled = true
	c.awaitReadingFiles(behind, len(behind.segments(readingsDir))+3)
	behind.shutDown()
	c.awaitReadingFiles(spoilt, len(behind.segments(readingsDir))+4)
	sound.shutDown()
	spoilt.shutDown()
	spoil(spoilt, behind)
	spoilt.start()
	behind.start()
	return behind, sound
}

func TestAFormerMemberKeepsTheLastGoodCopy(t *testing.T) {
	scenario(t, 50, fillsFiles(4), func(c *cluster) {
		c.withoutMajority(func() {
			var lost string
			_, sound := c.behindAnOutage(func(spoilt, behind *machine) {
				lost = spoilt.segments(readingsDir)[len(behind.segments(readingsDir))]
				spoilt.lose([]string{lost})
			})
			c.await("the shard's move", patience, func() bool {
				nodes := c.topology().Shards[0].Nodes
				return !slices.Contains(nodes, sound.id) && !slices.ContainsFunc(nodes, func(id uint32) bool {
					r := c.replicaOn(c.machine(id), 0)
					return !r.GetReady() || slices.Contains(slices.Concat(r.Voters, r.Learners), sound.id)
				})
			})
			// The members must remember their damage, and for a while cannot mend it.
			members := c.topology().Shards[0].Nodes
			for _, id := range members {
				c.machine(id).shutDown()
				c.machine(id).readOnly = lost
				c.machine(id).start()
			}
			sound.start()
			c.wait(8 * time.Second)
			if !slices.Contains(sound.segments(readingsDir), lost) {
				c.fail("lost: the last good copy of %s", lost)
			}
			c.heal()
			c.await("the end of the damage", patience, func() bool {
				placed := slices.Contains(c.topology().Shards[0].Nodes, sound.id)
				return (placed || c.replicaOn(sound, 0) == nil) && !slices.ContainsFunc(members, func(id uint32) bool { return c.replicaOn(c.machine(id), 0).GetDamaged() })
			})
		})
	})
}

func TestASnapshotTakesAwayNoUnconfirmedReading(t *testing.T) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		c.withoutMajority(func() {
			var had []string
			behind, _ := c.behindAnOutage(func(spoilt, behind *machine) {
				had = behind.segments(readingsDir)
				spoilt.lose(spoilt.segments(readingsDir)[:len(had)+1])
			})
			c.await("a snapshot", patience, func() bool { return c.times(snapshotInstalled) > 0 })
			c.wait(5 * time.Second)
			if left := behind.segments(readingsDir); !slices.Contains(left, had[len(had)-2]) {
				c.fail("lost: it had %v, and now has %v", had, left)
			}
		})
	})
}

func TestTheLossOfEveryOldestFileIsNamed(t *testing.T) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		c.archive.stalled = true
		c.awaitReadingFiles(c.machine(1), 4)
		c.withoutMajority(func() {
			var whole fake.Image
			for _, m := range c.active() {
				m.shutDown()
			}
			for _, m := range c.active() {
				whole = m.disk.Copy()
				m.lose(m.segments(readingsDir)[:2])
				m.start()
			}
			for _, m := range c.active() {
				c.await("an alert", patience, func() bool { return c.alerts(m, "Consumers wait at the readings 0:") })
			}
			last := c.active()[2]
			last.unplug()
			last.restore(whole) // so that the run can end with all of them
		})
	})
}

func TestANodeRegainsTheStartOfItsHistory(t *testing.T) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		const verdictsDir = dataDir + "/feeds/0/verdicts"
		m := c.anyMachine()
		c.awaitReadingFiles(m, 4)
		c.wait(2 * time.Second) // until they are confirmed
		m.shutDown()
		m.lose(slices.Concat(m.segments(verdictsDir)[:2], m.segments(readingsDir)[:1]))
		m.start()
		c.settle()
		c.wait(time.Second)
		c.do("its history", func() {
			c.readVerdictsAfresh(m.id, 0)
			c.readAfresh(m.id, 0, 0, c.billing.cursors[0])
		})
	})
}

func TestASnapshotTakesAwayNoHistory(t *testing.T) {
	scenario(t, 50, func(s *shape) { fillsFiles(3)(s); s.keepVote = timing.PledgesLast }, func(c *cluster) {
		var behind *machine
		c.withoutMajority(func() {
			var spoilt, sound *machine
			spoilt, behind, sound = c.trio()
			c.awaitReadingFiles(behind, 3)
			behind.shutDown()
			had := behind.segments(readingsDir)
			c.awaitReadingFiles(spoilt, len(had)+6)
			sound.shutDown()
			spoilt.shutDown()
			spoilt.lose(spoilt.segments(readingsDir)[:len(had)+1])
			spoilt.start()
			behind.start()
			c.await("a snapshot", patience, func() bool { return c.times(snapshotInstalled) > 0 })
			c.wait(5 * time.Second)
			if left := behind.segments(readingsDir); !slices.Contains(left, had[0]) {
				c.fail("lost: it had %v, and now has %v", had, left)
			}
		})
		c.awaitSound(behind)
		c.do("its history", func() { c.readAfresh(behind.id, 0, 0, c.billing.cursors[0]) })
	})
}

// Another shard goes on meanwhile, so the log turns over. The files come back one node at a time.
func TestFilesThatEveryNodeLackedCanBePutBack(t *testing.T) {
	scenario(t, 20, func(s *shape) { s.nodes, s.shards, s.rate, s.logSizedFor = 3, 2, 200, 256<<10 }, func(c *cluster) {
		c.wait(4*time.Second + c.upTo(time.Second))
		c.withoutMajority(func() {
			path := dataDir + pick(c, "/tables/0", "/replicas/checkpoints/0")
			elsewhere := path + ".mislaid"
			move := func(m *machine, from, to string) {
				c.do("a move", func() { c.check(m.disk.Mount(c.clients).Rename(from, to)) })
			}
			for _, m := range c.active() {
				m.kill()
			}
			for _, m := range c.active() {
				move(m, path, elsewhere)
				m.start()
			}
			for range 2 {
				c.wait(10 * time.Second)
				m := c.anyMachine()
				m.kill()
				m.start()
			}
			for _, i := range c.Perm(3) {
				m := c.active()[i]
				c.wait(3 * time.Second)
				m.kill()
				if len(m.disk.Files(path)) == 0 { // or else a leader has filled it
					move(m, elsewhere, path)
				}
				m.start()
			}
		})
	})
}
