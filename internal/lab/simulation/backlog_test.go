package simulation

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/lab/sim"
)

const bookmarked = "meter: has a bookmark in its backlog"

// sendOn makes a meter's next frames.
func (c *cluster) sendOn(m *meter, frames int) (sent []*transmission) {
	for range frames {
		sent, m.fcnt = append(sent, c.encode(m.eui, &m.session, m.fcnt, slices.Clone(c.nextReading(m)), true)), m.fcnt+1
		c.fleetFrames++
	}
	return sent
}

// overtakeABacklog gives a random run a new meter, whose newest reading comes before many older ones.
func (c *cluster) overtakeABacklog() {
	m := &meter{eui: 1<<36 + c.Uint64N(1<<32), session: c.newSession()}
	m.session.Profile = c.anyProfile(1)
	c.register(m)
	sent := c.sendOn(m, c.about(6, 100))
	for _, tx := range slices.Concat(sent[:1], sent[len(sent)-1:], sent[1:len(sent)-1]) {
		c.broadcast(tx, c.damaged, 200*ms)
		loop.Sleep(c.ctx, c.clients, c.spell(200*ms))
	}
}

// hearClean has each meter make some frames, of which a station hears the last. It returns the first of each.
func (k *secondChance) hearClean(frames int) (first []*transmission) {
	for _, m := range k.meters {
		sent := k.sendOn(m, frames)
		k.hear(1, sent[frames-1], sent[frames-1].frame, 0)
		first = append(first, sent[0])
	}
	k.wait(2 * time.Second)
	return first
}

// hearBeyondTheChecks gives each frame one copy that only history can mend. Every other one has lost its address too.
func (k *secondChance) hearBeyondTheChecks(wait time.Duration, loseAddresses bool) {
	for i, tx := range k.sent {
		if loseAddresses && i%2 == 1 {
			k.hear(0, tx, k.garbled(tx, 0, 7), wait)
		} else {
			k.hear(0, tx, k.garbled(tx, 15, 27), wait)
		}
	}
}

// withHistory runs a script on meters that have sent two readings, in a fleet whose readings are predicted.
func withHistory(t *testing.T, script func(*secondChance)) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.rate, s.predictable = 3, 60, true }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		c.wait(8 * time.Second)
		k.hearClean(1)
		k.hearClean(1)
		script(k)
		k.awaitReadings(len(k.sent))
	})
}

func TestHistoryRepairsABacklogUnderANewLeader(t *testing.T) {
	withHistory(t, func(k *secondChance) {
		k.sent = k.hearClean(pick(k.cluster, 5, 97, 193))
		k.takeDown(k.leader())
		k.hearBeyondTheChecks(12*time.Second, true)
		k.await("the backlog's readings", patience, func() bool { return k.rebuilt() == len(k.sent) })
		k.heal()
		k.settle()
	})
}

func TestHistoryRepairsALiveReadingOnceTheBacklogBeforeItHasCome(t *testing.T) {
	const spooled, firstWaits, apart = 40, 4 * time.Second, 700 * ms
	withHistory(t, func(k *secondChance) {
		for _, m := range k.meters {
			for i, tx := range k.sendOn(m, spooled) {
				wait := firstWaits + time.Duration(i)*apart
				k.hear(1, tx, k.garbled(tx, 0, len(tx.frame)), wait)
				k.hear(2, tx, tx.frame, wait)
			}
		}
		k.wait(firstWaits)
		for i, m := range k.meters {
			k.sent[i] = k.sendOn(m, 1)[0]
		}
		k.hearBeyondTheChecks(0, true)
		k.hearClean(1)
	})
}

func TestHistoryRepairsTheFirstReadingAfterDaysOfSilence(t *testing.T) {
	withHistory(t, func(k *secondChance) {
		k.leap(keptFor)
		k.wait(2 * time.Second)
		for i, m := range k.meters {
			k.sent[i] = k.sendOn(m, 289)[288]
		}
		k.hearBeyondTheChecks(0, false)
	})
}

func TestHistoryRepairsAFrameThatCameBeforeARejoinsKeys(t *testing.T) {
	withHistory(t, func(k *secondChance) {
		for i, m := range k.meters {
			profile := m.session.Profile
			m.session, m.fcnt = k.newSession(), 0
			m.session.Profile = profile
			k.sent[i] = k.sendOn(m, 1)[0]
		}
		k.hearBeyondTheChecks(0, false)
		k.hearClean(1)
		k.awaitVerdicts()
		k.importKeys()
	})
}

// In a quiet shard, the first such pass begins while all of its copies are still held.
func TestAPassForLiveCopiesLeavesEarlierReportsAlone(t *testing.T) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.shards, s.rate = 3, 1, 0.1 }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		searched := func() (reports uint64) {
			k.awaitVerdicts()
			k.awaitReadings(0)
			for _, m := range c.active() {
				reports += c.statusOf(m).GetSecondPass().GetReports()
			}
			return reports
		}
		hearHalf := func(tx *transmission) {
			half, _ := k.halves(tx, lacksNoAddress)
			k.hear(0, tx, half, 0)
		}
		k.importKeys()
		before := searched()
		for _, tx := range k.sent[1:] {
			hearHalf(tx)
		}
		k.awaitVerdicts()
		k.hearClean(2)
		k.hearClean(100)
		hearHalf(k.sent[0])
		if again := searched() - before; again != 1 {
			k.fail("%d reports were searched again, and one came after the leap", again)
		}
	})
}
