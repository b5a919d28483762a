package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/repair"
)

func TestRepairsOutlastAShardThatWaits(t *testing.T) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.size, s.shards, s.deadAfter = 5, 3, 10, time.Hour }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		c.wait(15 * time.Second) // for the keys' own pass and sweep
		k.awaitReadings(0)
		placed := c.topology().Shards[c.shardMap().OfAddr(k.sent[0].addr.NwkAddr())].Nodes
		c.withoutMajority(func() {
			c.machine(placed[0]).kill()
			c.machine(placed[1]).kill()
			c.wait(c.upTo(5 * time.Second))
			k.hearWithoutAddress()
			c.wait(25 * time.Second)
		})
		k.awaitReadings(len(k.sent))
	})
}

// One node's link delivers all in order and without a pause, but in the end 2.4 s late.
func TestRepairsOutlastAChokedGatherer(t *testing.T) {
	for id := uint32(1); id <= 3; id++ { // one of which gathers the frames' channel
		t.Run(nodeName(id), func(t *testing.T) {
			withPairs(t, func(k *secondChance, hear func(time.Duration)) {
				k.withoutMajority(func() { // its own stations' verdicts may be late
					choked := k.machine(id)
					for range 240 {
						k.delay[choked.id] += 10 * ms
						k.wait(100 * ms)
					}
					hear(0)
					k.wait(timing.Hold + 200*ms)
					choked.unplug() // and the candidates that are on their way are lost
				})
			})
		})
	}
}

func TestASecondPassWaitsForShutShards(t *testing.T) {
	withPairs(t, func(k *secondChance, hear func(time.Duration)) {
		hear(40 * time.Second)
		k.wait(41 * time.Second)
		k.withoutMajority(func() {
			lost := k.machines[1:]
			for _, m := range lost {
				m.kill()
			}
			k.wait(3 * time.Second)
			k.replicas.forked = true // so that nobody opens the cluster yet
			k.acceptLoss()
			for _, m := range lost {
				m.startEmpty()
			}
			k.wait(40 * time.Second)
			k.clients.Go(k.finishRecoveries)
		})
	})
}

// A node whose cores are full sends each stray only once.
func TestRepairsOutlastAFailoverAmongBusyNodes(t *testing.T) {
	scenario(t, 100, func(s *shape) {
		quietUndamagedFleet(s)
		s.nodes, s.size, s.shards, s.deadAfter, s.coresFill = 5, 3, 10, time.Hour, true
	}, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		c.wait(15 * time.Second) // for the keys' own pass and sweep
		k.awaitReadings(0)
		c.fullFrom, c.fullFor = c.Now(), 20*time.Second
		c.wait(10 * time.Second)
		for _, tx := range k.sent {
			early, late := k.halves(tx, lacksLateAddress)
			k.hear(0, tx, early, 0)
			k.hear(1, tx, late, 2*time.Second)
		}
		c.wait(time.Second)
		c.takeDown(c.anyMachine())
		c.wait(10 * time.Second)
		k.awaitReadings(len(k.sent))
	})
}

// Each frame's first copy has lost its end and a byte of its address, and so looks foreign. Its sibling comes after the death.
func TestCopiesThatLookForeignFollowTheirGatherer(t *testing.T) {
	for id := uint32(1); id <= 3; id++ { // one of which gathers the frames' channel
		t.Run(nodeName(id), func(t *testing.T) {
			withPairs(t, func(k *secondChance, _ func(time.Duration)) {
				for _, tx := range k.sent {
					var first []byte
					for first == nil || tx.layout.Marks(first).Count() > tx.layout.Chunks()/2 { // or it would not travel at all
						first = k.garbled(tx, len(tx.frame)-16, len(tx.frame))
						first[0] ^= byte(1 + k.IntN(255))
					}
					k.hear(0, tx, first, 0)
					k.hear(1, tx, k.garbled(tx, 10, 26), 1500*ms)
				}
				k.wait(time.Second)
				k.machine(id).kill()
				k.wait(timing.HoldAtMost + 2*time.Second)
			})
		})
	}
}

// The ends of the link each hold one copy of a pair, with a damaged address. So only their gatherer has candidates, and sees that those get no answer.
func TestRepairsOutlastAShardThatWaitsBesideACutLink(t *testing.T) {
	scenario(t, 25, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.size, s.shards, s.deadAfter = 7, 3, 7, time.Hour }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		c.wait(15 * time.Second) // for the keys' own pass and sweep
		k.awaitReadings(0)
		shardOf := func(tx *transmission, data []byte) int { return c.shardMap().OfAddr(tx.layout.NwkAddr(data)) }
		waiting := shardOf(k.sent[0], k.sent[0].frame)
		k.sent = slices.DeleteFunc(k.sent, func(tx *transmission) bool { return shardOf(tx, tx.frame) != waiting })
		dead := c.topology().Shards[waiting].Nodes[:2]
		ends, holding := c.leadersApart(dead)
		c.withoutMajority(func() {
			c.sever(ends[0], ends[1])
			c.wait(15 * time.Second)
			c.machine(dead[0]).kill()
			c.machine(dead[1]).kill()
			c.wait(15 * time.Second) // by when the changes of the ways no longer count
			for _, tx := range k.sent {
				for i, from := range []int{6, 26} {
					data := tx.frame
					for shardOf(tx, data) != holding[i] || len(k.candidates(tx, data, repair.NoMeters())) > 0 {
						data = k.garbled(tx, from, from+16)
						data[i] ^= byte(1 + c.IntN(255))
					}
					k.hear(i, tx, data, 0)
				}
			}
			c.wait(timing.HoldAtMost + 5*time.Second)
		})
		k.awaitReadings(len(k.sent))
	})
}

// leadersApart draws two shards and their leaders, of which neither holds the other's shard. Both shards can do without two nodes.
func (c *cluster) leadersApart(without []uint32) (leaders [2]*machine, shards [2]int) {
	placed := c.topology().Shards
	for range 10_000 {
		leaders, shards = [2]*machine{c.anyMachine(), c.anyMachine()}, [2]int{c.IntN(len(placed)), c.IntN(len(placed))}
		suits := func(i int) bool {
			holds := func(id uint32) bool { return slices.Contains(placed[shards[i]].Nodes, id) }
			stays := !slices.Contains(without, leaders[i].id) && (!holds(without[0]) || !holds(without[1]))
			return stays && leaders[i].life.node.Router().Leads(shards[i]) && !holds(leaders[1-i].id)
		}
		if suits(0) && suits(1) {
			return leaders, shards
		}
	}
	panic(violation("no two leaders are apart"))
}

func TestAFailoverMakesNoSecondPassOwed(t *testing.T) {
	withPairs(t, func(k *secondChance, hear func(time.Duration)) {
		hear(0)
		k.takeDown(k.anyMachine())
		for range 2 * timing.Hold / time.Second {
			k.wait(time.Second)
			if slices.ContainsFunc(k.active(), func(m *machine) bool { return m.life != nil && k.statusOf(m).GetSecondPass().GetOwed() > 0 }) {
				k.fail("a second pass is owed")
			}
		}
	})
}
