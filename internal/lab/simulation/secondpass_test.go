package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/repair"
)

// secondChance is some meters' transmissions that only a second pass can recover. The fleet beside them is undamaged, so no other reading is rebuilt.
type secondChance struct {
	*cluster
	meters []*meter
	sent   []*transmission
	solver *repair.Solver
}

const searchedAgain = "report: is searched a second time"

func (c *cluster) seeSecondPasses() {
	for _, m := range c.active() {
		if reports := c.statusOf(m).GetSecondPass().GetReports(); reports > 0 {
			c.seen[searchedAgain] += int(reports)
		}
	}
}

func quietUndamagedFleet(s *shape) {
	s.shards, s.fleetSize, s.rate, s.damaged, s.diskBytes = 2, 100, 3, 0, 256<<20
}

func (c *cluster) newSecondChance(prefix frame.DevAddr) *secondChance {
	const meters, fcnt = 24, 40
	k := &secondChance{cluster: c, solver: repair.NewSolver(frame.Default())}
	for i := range uint64(meters) {
		m := &meter{eui: 1<<39 + i, session: c.newSession(), fcnt: fcnt}
		m.session.Profile, m.session.Addr = frame.Lean, prefix|m.session.Addr&^sim.AddrPrefixMask
		k.meters, k.sent = append(k.meters, m), append(k.sent, c.encode(m.eui, &m.session, fcnt, c.randomReading(), true))
	}
	return k
}

func (k *secondChance) importKeys() {
	request := &api.PutMetersRequest{}
	for _, m := range k.meters {
		row := m.listing()
		row.NextFcnt, request.Meters = m.fcnt, append(request.Meters, row)
	}
	k.do("their keys", func() { k.putMeters(request) })
}

func (k *secondChance) garbled(tx *transmission, from, to int) []byte {
	data := slices.Clone(tx.frame)
	for at := from; at < to; at++ {
		data[at] ^= byte(1 + k.IntN(255))
	}
	return data
}

// hear has a station take a copy, and offer it after a wait.
func (k *secondChance) hear(station int, tx *transmission, data []byte, wait time.Duration) {
	s, report := k.stations[station], newReport(data)
	report.Marks = uint32(tx.layout.Marks(data))
	s.hear(report, tx)
	s.waiting[len(s.waiting)-1].notBefore = s.Now() + wait
}

// These say which of two halves has its address damaged.
const (
	lacksEarlyAddress = iota
	lacksLateAddress
	lacksNoAddress
)

// halves returns two copies, of which neither is enough.
func (k *secondChance) halves(tx *transmission, lacks int) (early, late []byte) {
	early, late = k.garbled(tx, 15, 27), k.garbled(tx, 29, 41)
	for tx.layout.Marks(early).Count() != 1 || tx.layout.Marks(late).Count() != 1 || lacks != lacksNoAddress && bytes.Equal(early[:3], late[:3]) {
		early, late = k.garbled(tx, 15, 27), k.garbled(tx, 29, 41)
		if lacks != lacksNoAddress {
			copy([][]byte{lacksEarlyAddress: early, lacksLateAddress: late}[lacks], k.garbled(tx, 0, 12))
		}
	}
	return early, late
}

// hearHalves gives the frames each kind of those in turn.
func (k *secondChance) hearHalves(firstWaits, secondWaits time.Duration) {
	for i, tx := range k.sent {
		early, late := k.halves(tx, i%(lacksNoAddress+1))
		k.hear(0, tx, early, firstWaits)
		k.hear(1, tx, late, secondWaits)
	}
}

// hearUnsure gives each frame one copy, which repair picks out by its meter's counter and would not keep without.
func (k *secondChance) hearUnsure(wait time.Duration) {
	for _, tx := range k.sent {
		for {
			at := 4 + k.IntN(30)
			data, known := k.garbled(tx, at, at+3+k.IntN(3)), repair.NoMeters()
			known.Add(tx.fcnt)
			blind, informed := k.candidates(tx, data, repair.NoMeters()), k.candidates(tx, data, known)
			kept := slices.ContainsFunc(blind, func(c repair.Candidate) bool { return c.Likely && bytes.Equal(c.Frame, tx.frame) })
			if !kept && len(informed) > 0 && bytes.Equal(informed[0].Frame, tx.frame) {
				k.hear(0, tx, data, wait)
				break
			}
		}
	}
}

func (k *secondChance) candidates(tx *transmission, data []byte, counters repair.Counters) []repair.Candidate {
	one := repair.Copy{Frame: data, Marks: tx.layout.Marks(data), SF: spreadingFactor, RSSI: -110, SNR: -2, Counters: counters}
	found := slices.Clone(k.solver.Candidates(tx.layout, []repair.Copy{one}, repair.Hints{AddrMask: sim.AddrPrefixMask, AddrBits: tx.addr & sim.AddrPrefixMask}, repair.Quick))
	for i := range found {
		found[i].Frame = slices.Clone(found[i].Frame)
	}
	return found
}

func (k *secondChance) rebuilt() int { return int(k.history.Progress().DeliveredRebuilt) }

func (k *secondChance) awaitVerdicts() {
	if k.wait(timing.HoldAtMost + time.Second); k.rebuilt() > 0 {
		k.fail("%d of the readings needed no second pass", k.rebuilt())
	}
}

func (k *secondChance) awaitReadings(count int) {
	k.Run(2*patience, func() bool { return k.rebuilt() >= count })
	k.await("the end of every second pass", 2*patience, func() bool {
		k.wait(time.Second)
		return !slices.ContainsFunc(k.active(), func(m *machine) bool { return k.statusOf(m).GetSecondPass().GetOwed() > 0 })
	})
	if k.rebuilt() != count {
		k.fail("the second passes have given %d readings, and %d were due", k.rebuilt(), count)
	}
}

// throughUpsets runs a script as it is, and with each kind of upset at some moment of the second pass that it calls for.
func throughUpsets(t *testing.T, prefix frame.DevAddr, script func(*secondChance)) {
	for name, upset := range map[string]func(*cluster){
		"calm": func(*cluster) {},
		"a node dies": func(c *cluster) {
			c.takeDown(c.anyMachine())
			c.wait(c.upTo(3 * time.Second))
			c.heal()
			c.settle()
		},
		"power fails": func(c *cluster) {
			c.withoutMajority(func() {
				for _, m := range c.active() {
					m.unplug()
				}
				c.heal()
				c.settle()
			})
		},
		"the shards split": func(c *cluster) { c.splits = len(c.shardMap().Live()); c.splitAll() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
				k := c.newSecondChance(prefix)
				script(k)
				c.wait(c.spell(8 * time.Second))
				upset(c)
				k.awaitReadings(len(k.sent))
			})
		})
	}
}

func TestSpooledCopiesOfOneTransmissionMeet(t *testing.T) {
	throughUpsets(t, sim.AddrPrefix, func(k *secondChance) {
		const apart = 40 * time.Second // for which the search keeps no copy
		k.importKeys()
		k.awaitReadings(0)
		firstWaits := pick(k.cluster, 0, 6*time.Second)
		k.hearHalves(firstWaits, firstWaits+apart)
		k.awaitVerdicts()
		k.wait(firstWaits + apart - timing.HoldAtMost)
	})
}

func TestAFrameThatRepairIsUnsureOfWaitsForItsKeys(t *testing.T) {
	throughUpsets(t, sim.AddrPrefix, func(k *secondChance) {
		k.hearUnsure(0)
		k.wait(pick(k.cluster, 2*time.Second, 8*time.Second, 35*time.Second)) // while it is held, while the search has it, and later
		k.importKeys()
	})
}

func TestADamagedFrameWaitsForItsKeysThoughItsMeterSendsOn(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.meters, k.sent = k.meters[:4], k.sent[:4]
		k.hearUnsure(0)
		for i, m := range k.meters {
			for later := range []uint32{1, 10, 96, 300}[i] {
				tx := c.encode(m.eui, &m.session, m.fcnt+1+later, c.randomReading(), true)
				c.stations[1].hear(newReport(tx.frame), tx)
			}
		}
		k.awaitVerdicts()
		k.importKeys()
		k.awaitReadings(len(k.sent))
	})
}

func TestFramesOfANewRangeAreRepairedAfterAnOverload(t *testing.T) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.shards, s.fleetSize = 3, 1, 1500 }, func(c *cluster) {
		k, usual := c.newSecondChance(^frame.DevAddr(sim.AddrPrefix)&sim.AddrPrefixMask), c.rate
		load := func(rate float64, stepCost time.Duration) {
			for _, m := range c.active() {
				c.rate, m.life.StepCost = rate, stepCost
			}
		}
		c.wait(4 * time.Second)                                                          // a node also counts as pressed for a while after an import
		for leader := c.leader(); c.stations[0].node != leader.id; c.wait(time.Second) { // only a node with stations has reports queue
			c.clients.After(0, func() { _ = c.stations[0].stream.Close() })
		}
		c.await("an overload", patience, func() bool {
			load(min(c.rate+200, 12_000), 2*ms)
			return slices.ContainsFunc(c.active(), func(m *machine) bool { return m.life.shards[0].Replica.Status().Leading && m.life.node.Pressed() })
		})
		k.hearHalves(0, 0)
		c.wait(timing.Hold)
		load(usual, 0)
		k.awaitVerdicts()
		k.importKeys()
		k.awaitReadings(len(k.sent))
	})
}

// Some of these copies show no address by which an erasure could withhold them.
func TestASecondPassUndoesNoErasure(t *testing.T) {
	for name, registered := range map[string]bool{"before a sibling comes": true, "before any keys come": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
				k := c.newSecondChance(sim.AddrPrefix)
				if registered {
					k.importKeys()
					k.hearHalves(0, 45*time.Second)
				} else {
					k.hearUnsure(0)
				}
				k.awaitVerdicts()
				k.eraseHalf()
				if c.chance(0.5) {
					c.splits = c.shards
					c.splitAll()
				}
				c.wait(20 * time.Second) // for which a shard doubts every frame whose copies it lacks
				k.importKeys()
				k.awaitReadings(len(k.sent) / 2)
			})
		})
	}
}

func TestAnothersErasureCostsAReturningMeterNoSecondPass(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.eraseHalf()
		k.importKeys()
		c.wait(time.Second)
		k.hearHalves(0, 45*time.Second)
		k.awaitVerdicts()
		k.eraseSome(&meter{eui: 1 << 38})
		if c.chance(0.5) {
			c.splits = c.shards
			c.splitAll()
		}
		k.awaitReadings(len(k.sent))
	})
}

// Each meter's first frame comes just before its keys are handed over, and its second just after.
func TestAFormerMetersErasureCostsTheHeirOfItsKeysNoSecondPass(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		k, removal := c.newSecondChance(sim.AddrPrefix), &api.RemoveMetersRequest{}
		k.importKeys()
		k.hearHalves(0, 45*time.Second)
		c.wait(time.Second)
		former := slices.Clone(k.meters)
		for i, m := range former {
			heir := &meter{eui: m.eui + 1<<20, session: m.session, fcnt: m.fcnt}
			k.meters[i], k.sent[i] = heir, c.encode(heir.eui, &heir.session, m.fcnt+1, c.randomReading(), true)
			removal.DevEuis = append(removal.DevEuis, m.eui)
		}
		c.do("the removal", func() { c.removeMeters(removal) })
		k.importKeys()
		k.hearHalves(0, 45*time.Second)
		k.awaitVerdicts()
		k.eraseSome(former...)
		if c.chance(0.5) {
			c.splits = c.shards
			c.splitAll()
		}
		k.awaitReadings(len(k.sent))
	})
}

func TestARebuiltFrameThatFindsNoRoomStillWaitsForItsKeys(t *testing.T) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); s.keptBytes = 1000 }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.hearHalves(0, 0)
		k.awaitVerdicts()
		k.importKeys()
		k.awaitReadings(len(k.sent))
	})
}

func TestStatusSaysHowFarASecondPassReaches(t *testing.T) {
	scenario(t, 100, func(s *shape) { threeNodes(s); s.damaged = 0 }, func(c *cluster) {
		reach := func() time.Duration {
			return time.Duration(c.statusOf(c.machines[0]).GetSecondPass().GetReachS()) * time.Second
		}
		c.await("the whole history's reach", patience, func() bool { return reach() == c.keepHistory })
		c.rate = 2000
		c.await("a shorter one, as history gives way", 2*patience, func() bool { c.wait(time.Second); return reach() < c.Now() })
	})
}

// The reports lie too far back to be searched for any keys but their own.
func TestKeysFindOldReportsInAShardThatHasBeenSplit(t *testing.T) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.shards, s.fleetSize = 3, 1, 500 }, func(c *cluster) {
		k, usual := c.newSecondChance(sim.AddrPrefix), c.rate
		k.awaitReadings(0)
		k.hearUnsure(0)
		k.awaitVerdicts()
		c.rate = 1500
		c.wait(4 * time.Second)
		c.rate, c.splits = usual, 1
		c.splitAll()
		k.importKeys()
		k.awaitReadings(len(k.sent))
	})
}

// hearWithoutAddress gives each frame one copy that shows another address, and whose repair is too unsure to be kept.
func (k *secondChance) hearWithoutAddress() {
	for _, tx := range k.sent {
		for {
			data := k.garbled(tx, 0, 2+k.IntN(2))
			if found := k.candidates(tx, data, repair.NoMeters()); len(found) > 0 && !found[0].Firm && bytes.Equal(found[0].Frame, tx.frame) {
				k.hear(0, tx, data, 0)
				break
			}
		}
	}
}

// bury has the fleet send fast for a while, so that the verdicts so far are no longer the newest.
func (k *secondChance) bury(under time.Duration) {
	usual := k.rate
	k.rate = 1500
	k.wait(under)
	k.rate = usual
}

func TestKeysFindALoneCopyWithADamagedAddress(t *testing.T) {
	throughUpsets(t, sim.AddrPrefix, func(k *secondChance) {
		k.awaitReadings(0)
		k.hearWithoutAddress()
		k.awaitVerdicts()
		k.bury(5 * time.Second)
		k.importKeys()
		k.wait(k.spell(20 * time.Second)) // the sweep follows the keys' own pass
	})
}

func TestKeysFindARecentCopyWithADamagedAddress(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.awaitReadings(0)
		k.hearWithoutAddress()
		k.awaitVerdicts()
		k.importKeys()
		k.awaitReadings(len(k.sent))
	})
}

func TestKeysFindCopiesThatHaveAllLostTheirAddress(t *testing.T) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); s.keptBytes = 1000 }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.awaitReadings(0)
		for _, tx := range k.sent {
			early, late := k.garbled(tx, 15, 21), k.garbled(tx, 29, 35)
			early[1], late[1] = early[1]^0xff, late[1]^0xff
			early[0], late[2] = early[0]^1, late[2]^1
			k.hear(0, tx, early, 0)
			k.hear(1, tx, late, 0)
		}
		k.awaitVerdicts()
		k.bury(3 * time.Second)
		k.importKeys()
		k.awaitReadings(len(k.sent))
	})
}

func TestKeysFindAnOldSiblingWithADamagedAddress(t *testing.T) {
	scenario(t, 1000, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.shards, s.fleetSize, s.keptBytes = 3, 1, 1500, 1000 }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.awaitReadings(0)
		k.hearHalves(0, 0)
		k.awaitVerdicts()
		k.bury(45 * time.Second)
		k.importKeys()
		k.awaitReadings(len(k.sent))
	})
}

func TestADamagedFrameWaitsForKeysThatComeWithALaterCounter(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.hearUnsure(0)
		k.awaitVerdicts()
		for _, m := range k.meters {
			m.fcnt += 1 + c.Uint32N(96)
		}
		k.importKeys()
		k.awaitReadings(len(k.sent))
	})
}

// A station sends its backlog after its live reports, so the meters' counters have moved on.
func TestALoneCopyInABacklogIsRepairedBehindItsMetersCounter(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		for i, m := range k.meters {
			next := c.encode(m.eui, &m.session, m.fcnt+[]uint32{3, 8, 96}[i%3], c.randomReading(), true)
			c.stations[1].hear(newReport(k.sent[i].frame), k.sent[i])
			c.stations[1].hear(newReport(next.frame), next)
			k.sent[i] = c.encode(m.eui, &m.session, m.fcnt+1, c.randomReading(), true)
		}
		k.awaitReadings(0)
		k.hearUnsure(6 * time.Second)
		k.awaitReadings(len(k.sent))
	})
}

func TestKeysFindACopyThatAnotherShardStillHolds(t *testing.T) {
	scenario(t, 100, quietUndamagedFleet, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		m := k.meters[0]
		k.meters, k.sent = k.meters[:1], nil
		for later := range uint32(12) {
			k.sent = append(k.sent, c.encode(m.eui, &m.session, m.fcnt+later, c.randomReading(), true))
		}
		k.awaitReadings(0)
		k.hearWithoutAddress()
		k.wait(700 * ms)
		k.importKeys()
		k.awaitReadings(len(k.sent))
	})
}

// Copies that show different addresses meet only after some tenths of a second.
func TestASecondPassOutlastsANodeThatDiesInItsSearch(t *testing.T) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.shards = 3, 3 }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		k.awaitReadings(0)
		owner := c.leader()
		k.sent = slices.DeleteFunc(k.sent, func(tx *transmission) bool { return c.shardMap().OfAddr(tx.addr.NwkAddr()) != 0 })
		for _, tx := range k.sent {
			early, late := k.halves(tx, lacksEarlyAddress)
			k.hear(0, tx, early, 0)
			k.hear(1, tx, late, 40*time.Second)
		}
		k.wait(44 * time.Second)
		victim := c.other(owner)
		searched := func() uint64 { return c.statusOf(victim).GetSecondPass().GetReports() }
		for before, until := searched(), c.Now()+patience; searched() == before && c.Now() < until; {
			c.wait(2 * ms)
		}
		c.wait(c.spell(20 * ms))
		victim.kill()
		c.wait(2 * timing.Hold) // its return would end the owner's term, and so the round
		c.heal()
		c.settle()
		k.awaitReadings(len(k.sent))
	})
}

func TestALateCopyFindsItsSiblingBeyondTheRecentVerdicts(t *testing.T) {
	scenario(t, 1000, func(s *shape) { quietUndamagedFleet(s); s.nodes, s.shards, s.fleetSize = 3, 1, 1500 }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		k.importKeys()
		k.awaitReadings(0)
		k.hearHalves(0, time.Minute)
		k.awaitVerdicts()
		k.bury(45 * time.Second)
		k.awaitReadings(len(k.sent))
	})
}
