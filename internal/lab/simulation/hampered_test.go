package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/lab/sim"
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
