package simulation

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

func TestANodeThatCannotReadItsFeedsStopsLeading(t *testing.T) { failALeadersReads(t, syscall.EIO) }

func TestANodeWithACorruptFileSystemStopsLeading(t *testing.T) { failALeadersReads(t, syscall.EBADMSG) }

func failALeadersReads(t *testing.T, with error) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		leader := c.leader()
		behind := c.other(leader)
		c.archive.stalled = true
		behind.shutDown()
		c.awaitReadingFiles(leader, 6)
		leader.writeOnly, leader.readError = dataDir+"/feeds", with
		behind.start()
		c.await("another leader, and a snapshot", 20*time.Second, func() bool {
			r := c.replicaOn(behind, 0)
			return r.GetReady() && !r.Damaged && r.Leader != leader.id && c.alerts(leader, "Reads from the disk are failing")
		})
		leader.writeOnly = ""
		c.await("the mending", patience, func() bool { return !c.replicaOn(leader, 0).GetDamaged() })
	})
}

func TestANodeWhoseReadsHangStopsLeading(t *testing.T) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		leader, behind := c.leaveBehind()
		mended := c.Now() + 30*time.Second
		leader.disk.Fault = func(op fake.Op, path string) error {
			if op == fake.Read && strings.HasPrefix(path, dataDir+"/feeds") && c.Now() < mended {
				loop.Sleep(c.ctx, leader.life, mended-c.Now())
			}
			return nil
		}
		behind.start()
		c.await("another leader, and a snapshot", 25*time.Second, func() bool {
			r := c.replicaOn(behind, 0)
			return r.GetReady() && r.Leader != leader.id && c.alerts(leader, "A read from the disk")
		})
		c.await("the end of the alert", patience, func() bool { return !c.alerts(leader, "A read from the disk") })
	})
}

const filesRefused = "refuses this node the files"

// refuseOpens has a share of those under a path fail, until the returned function is called.
func (m *machine) refuseOpens(under string, share float64) (mend func()) {
	m.disk.Fault = func(op fake.Op, path string) error {
		if op == fake.Look && strings.HasPrefix(path, under) && m.c.chance(share) {
			return syscall.EMFILE
		}
		return nil
	}
	return func() { m.disk.Fault = m.fault }
}

// leaveBehind returns the leader, and a node that is down and will need a snapshot.
func (c *cluster) leaveBehind() (leader, behind *machine) {
	leader = c.leader()
	behind = c.other(leader)
	c.archive.stalled = true
	behind.shutDown()
	c.awaitReadingFiles(leader, 6)
	c.clients.After(0, c.stopFleet) // under load its feeds would back up, which ends its leading too
	c.wait(10 * time.Second)
	return leader, behind
}

func TestANodeThatCannotOpenItsFeedsStopsLeading(t *testing.T) {
	scenario(t, 50, fillsFiles(3), func(c *cluster) {
		leader, behind := c.leaveBehind()
		mend := leader.refuseOpens(dataDir+"/feeds", pick(c, 0.5, 1))
		behind.start()
		c.await("another leader, and a snapshot", timing.Deadline, func() bool {
			r := c.replicaOn(behind, 0)
			return r.GetReady() && r.Leader != leader.id && c.alerts(leader, filesRefused)
		})
		mend()
		c.await("the end of the alert", patience, func() bool { return !c.alerts(leader, filesRefused) })
	})
}

func TestNodesThatAreAllRefusedTheirFeedsKeepALeader(t *testing.T) {
	scenario(t, 100, fillsFiles(3), func(c *cluster) {
		c.archive.stalled = true
		c.awaitReadingFiles(c.leader(), 6)
		for _, m := range c.active() {
			defer m.refuseOpens(m.segments(readingsDir)[2], 1)()
		}
		c.archive.stalled = false
		c.await("the alerts", patience, func() bool {
			return !slices.ContainsFunc(c.active(), func(m *machine) bool { return !c.alerts(m, filesRefused) })
		})
		c.wait(3 * time.Second)
		before := c.replicaOn(c.machine(1), 0)
		c.wait(12 * time.Second)
		if r := c.replicaOn(c.machine(1), 0); r.GetApplied() == before.GetApplied() || r.GetTerm() != before.GetTerm() {
			c.fail("the shard stands still, or went from term %d to %d", before.GetTerm(), r.GetTerm())
		}
	})
}

func TestAHungReadOfTheLogRaisesAnAlert(t *testing.T) {
	scenario(t, 100, threeNodes, func(c *cluster) {
		behind := c.anyMachine()
		behind.shutDown()
		c.wait(2 * time.Second)
		c.withoutMajority(func() {
			others := slices.DeleteFunc(slices.Clone(c.active()), func(m *machine) bool { return m == behind })
			for _, m := range others { // so that neither has the entries in memory
				m.kill()
				m.start()
			}
			c.wait(5 * time.Second)
			mended := c.Now() + 20*time.Second
			for _, m := range others {
				m.disk.Fault = func(op fake.Op, path string) error {
					if op == fake.Read && strings.HasPrefix(path, dataDir+"/replicas/log") && c.Now() < mended {
						loop.Sleep(c.ctx, m.life, mended-c.Now())
					}
					return nil
				}
			}
			behind.start()
			alerted := func() bool {
				return slices.ContainsFunc(others, func(m *machine) bool { return c.alerts(m, "A read from the disk") })
			}
			c.await("an alert", 18*time.Second, alerted)
			c.await("its end", patience, func() bool { return !alerted() })
		})
	})
}

// holdGapOpen ends with the leader committing beside a node that has skipped, and unable to send it a snapshot.
func (c *cluster) holdGapOpen() (leader, gapped, away *machine, mend func()) {
	leader, gapped, away = c.trio()
	c.archive.stalled = true
	gapped.kill()
	c.wait(timing.RetainEntries + 5*time.Second)
	away.kill()
	files := leader.segments(readingsDir)
	mend = leader.refuseOpens(files[len(files)-3], 1)
	gapped.start()
	c.await("a gap", patience, func() bool { return strings.Contains(c.replicaOn(gapped, 0).GetWaiting(), "skipped") })
	return leader, gapped, away, mend
}

func withGaps(s *shape) {
	fillsFiles(3)(s)
	s.rate, s.logSizedFor, s.keepVote = 100, 4<<20, timing.PledgesLast
}

// The survivors have every commit between them, so no promise is excused.
func TestAnAcceptedLossJoinsTheSurvivorsLogs(t *testing.T) {
	scenario(t, 25, withGaps, func(c *cluster) {
		c.withoutMajority(func() {
			leader, gapped, away, mend := c.holdGapOpen()
			c.wait(3 * time.Second)
			for _, m := range c.active() {
				m.unplug()
			}
			mend()
			leader.disk.Restore(fake.Image{})
			gapped.start()
			away.start()
			c.wait(4 * time.Second)
			c.acceptLoss()
			c.await("a leader", patience, func() bool { return c.replicaOn(gapped, 0).GetReady() })
		})
	})
}

// fillGapWithAHole ends with two nodes lacking the same readings, from before the gap, which only the third has.
func (c *cluster) fillGapWithAHole() (leader, gapped, away *machine) {
	leader, gapped, away, mend := c.holdGapOpen()
	had := len(leader.segments(readingsDir))
	c.awaitReadingFiles(leader, had+2)
	leader.lose(leader.segments(readingsDir)[had-4:][:1])
	mend()
	c.await("a snapshot with a hole", patience, func() bool { r := c.replicaOn(gapped, 0); return r.GetReady() && r.Damaged })
	c.wait(3 * time.Second)
	return leader, gapped, away
}

// commitBesideAGap returns a file of readings that the leader alone has, from longer ago than a log usually reaches back.
func (c *cluster) commitBesideAGap(leader *machine) (segment []string) {
	had := len(leader.segments(readingsDir))
	c.awaitReadingFiles(leader, had+2)
	c.wait(45 * time.Second)
	return leader.segments(readingsDir)[had:][:1]
}

func (c *cluster) awaitSound(machines ...*machine) {
	for _, m := range machines {
		c.await("a sound replica", patience, func() bool { r := c.replicaOn(m, 0); return r.GetReady() && !r.Damaged })
	}
}

const keepsItsLog = "so this node keeps its whole log"

// The node that is away never brings anything back.
func TestReadingsAfterAGapAreRemadeFromTheLog(t *testing.T) {
	scenario(t, 50, withGaps, func(c *cluster) {
		c.withoutMajority(func() {
			leader, gapped, away, mend := c.holdGapOpen()
			if c.chance(0.5) {
				gapped.kill()
				leader.kill()
				mend()
				leader.start()
				c.wait(5 * time.Second)
				mend = leader.refuseOpens(leader.segments(readingsDir)[2], 1)
				gapped.start()
			}
			alone := c.commitBesideAGap(leader)
			c.await("an alert", patience, func() bool { return c.alerts(leader, keepsItsLog) })
			leader.lose(alone)
			mend()
			c.awaitSound(gapped, leader)
			c.await("the end of the alert", patience, func() bool { return !c.alerts(leader, keepsItsLog) })
			away.restore(fake.Image{})
		})
	})
}

func TestReadingsThatCannotBeRemadeWaitForTheNodeThatIsAway(t *testing.T) {
	scenario(t, 100, withGaps, func(c *cluster) {
		c.withoutMajority(func() {
			leader, gapped, away, mend := c.holdGapOpen()
			leader.lose(append(c.commitBesideAGap(leader), dataDir+"/replicas/checkpoints/0"))
			mend()
			if c.wait(20 * time.Second); c.replicaOn(gapped, 0).GetReady() {
				c.fail("a snapshot with a hole has filled the gap")
			}
			away.start()
			c.awaitSound(gapped, leader)
		})
	})
}

// The leader's one bad disk has lost both the readings and their entries, so only the log with the gap still has them.
func TestTheNodeThatWasAwayFetchesWhatTheLeaderCannotRead(t *testing.T) {
	scenario(t, 100, withGaps, func(c *cluster) {
		c.withoutMajority(func() {
			leader, gapped, away, mend := c.holdGapOpen()
			leader.lose(c.commitBesideAGap(leader))
			logs := leader.disk.Files(dataDir + "/replicas/log")
			for _, path := range logs[:len(logs)/2] {
				leader.disk.Halve(path)
			}
			mend()
			c.wait(5 * time.Second)
			away.start()
			c.awaitSound(away, gapped, leader)
		})
	})
}

// excuseLastEntriesOf lets the readings come twice that a survivor has stored, but does not know to be committed.
func (c *cluster) excuseLastEntriesOf(survivor *machine) {
	totals := c.replicaOn(survivor, 0).GetTotals()
	known := totals.GetReadingsClean() + totals.GetReadingsRecovered()
	if read := c.billing.cursors[0]; read > known+uint64(c.rate) {
		c.fail("the survivor knows of %d of %d readings, and so has forgotten over a second's commits", known, read)
	}
	c.history.UncertainFrom(0, known)
}

func TestAnAcceptedLossKeepsTheReadingsThatOneSurvivorLacks(t *testing.T) {
	scenario(t, 100, withGaps, func(c *cluster) {
		c.withoutMajority(func() {
			leader, gapped, away := c.fillGapWithAHole()
			for _, m := range c.active() {
				m.unplug()
			}
			leader.disk.Restore(fake.Image{})
			gapped.start()
			away.start()
			c.wait(4 * time.Second)
			c.excuseLastEntriesOf(gapped)
			c.acceptLoss()
			c.await("the mending", patience, func() bool { r := c.replicaOn(gapped, 0); return r.GetReady() && !r.Damaged })
		})
	})
}

func TestAHoleThatFilledAGapIsMendedByTheNodeThatWasAway(t *testing.T) {
	scenario(t, 100, withGaps, func(c *cluster) {
		c.withoutMajority(func() {
			leader, gapped, away := c.fillGapWithAHole()
			for _, m := range []*machine{leader, gapped} {
				m.kill()
				m.start()
			}
			c.wait(45 * time.Second) // longer than a log usually reaches back
			away.start()
			c.await("the mending", patience, func() bool { return !c.replicaOn(leader, 0).GetDamaged() })
		})
	})
}

// A lost oldest file looks like a trimmed one. The survivors have the same log, and node 1 would win the tie.
func TestAnAcceptedLossPassesOverASurvivorWithoutItsOldestReadings(t *testing.T) {
	scenario(t, 100, fillsFiles(3), func(c *cluster) {
		damaged := c.machine(1)
		c.archive.stalled = true
		c.awaitReadingFiles(damaged, 6)
		c.quietly(func() {
			for _, m := range c.active() {
				m.unplug()
			}
			c.machine(3).disk.Restore(fake.Image{})
			damaged.lose(damaged.segments(readingsDir)[:2])
			damaged.start()
			c.machine(2).start()
			c.wait(4 * time.Second)
			c.acceptLoss()
			c.wait(10 * time.Second)
			c.await("the mending", patience, func() bool { r := c.replicaOn(damaged, 0); return r.GetReady() && !r.Damaged })
		})
	})
}
