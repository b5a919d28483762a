package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/node/hosted"
)

// Here each pause lasts exactly as long as it should, which no real machine ensures.
func TestANodeThatRunsInEverRarerBurstsKeepsItsGroups(t *testing.T) {
	scenario(t, 25, func(s *shape) { s.nodes, s.shards, s.usualSync = 3, 6, ms }, func(c *cluster) {
		c.wait(5 * time.Second) // for the leaders to be balanced
		starved := c.anyMachine()
		terms := c.terms(starved)
		for gap := 100 * ms; gap < 1100*ms; gap += gap / 8 {
			starved.life.Pause(gap)
			c.wait(gap + 400*ms)
		}
		c.wait(3 * time.Second)
		if now := c.terms(starved); now != terms {
			c.fail("%d terms have begun", now-terms)
		}
	})
}

// The nodes are not so starved that a verdict is late, which the audit checks.
func TestASecondPassEndsSoonOnStarvedNodes(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	importOn := func(seed uint64, stepCost time.Duration) (late error) {
		c := newCluster(seed)
		quietUndamagedFleet(&c.shape)
		c.nodes, c.shards, c.fleetSize = 3, 1, 1500
		if err := c.run(func() {
			k := c.newSecondChance(sim.AddrPrefix)
			k.awaitReadings(0)
			k.hearUnsure(0)
			k.awaitVerdicts()
			k.importKeys()
			c.rate, c.damaged = 100, 0.5
			for _, m := range c.active() {
				m.life.StepCost = stepCost
			}
			c.wait(time.Minute)
			for _, m := range c.active() {
				if owed := c.statusOf(m).GetSecondPass().GetOwed(); owed > 0 {
					late = fmt.Errorf("seed %d: %d passes are owed a minute after the keys came", seed, owed)
				}
			}
			for _, m := range c.active() {
				m.life.StepCost = 0
			}
			c.await("the pass, on nodes that are no longer starved", 2*patience, func() bool {
				return !slices.ContainsFunc(c.active(), func(m *machine) bool { return c.statusOf(m).GetSecondPass().GetOwed() > 0 })
			})
		}); err != nil {
			t.Fatal(err)
		}
		return late
	}
	if err := importOn(0, 0); err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(2) {
		if err := importOn(seed, 2*ms); err != nil {
			t.Error(err)
		}
	}
}

func TestASecondPassStopsSearchingWhenItsTermEnds(t *testing.T) {
	scenario(t, 200, func(s *shape) { quietUndamagedFleet(s); threeNodes(s); s.keptBytes = 1000 }, func(c *cluster) {
		k := c.newSecondChance(sim.AddrPrefix)
		for _, m := range k.meters {
			for later := range uint32(100) {
				k.sent = append(k.sent, c.encode(m.eui, &m.session, m.fcnt+1+later, c.randomReading(), true))
			}
		}
		k.awaitReadings(0)
		k.hearHalves(0, 0)
		k.awaitVerdicts()
		k.importKeys()
		searched := func() (reports uint64) {
			for _, m := range c.active() {
				reports += c.statusOf(m).GetSecondPass().GetReports()
			}
			return reports
		}
		c.await("the search", patience, func() bool { return searched() > 0 })
		c.leader().life.Pause(time.Second)
		c.wait(1500 * ms)
		before := searched()
		c.wait(2 * time.Second) // a new leader waits longer before it begins
		if more := searched() - before; more > 0 {
			c.fail("the old leader has had %d more reports searched", more)
		}
	})
}

// An erasure goes to every shard several times under one ticket, and each new leader voids that.
// Each leader of one shard serves for a while, which is enough for a slow commit, and for a whole erasure on quick disks.
func TestAnErasureEndsThoughCommitsAreSlowAndLeadersKeepChanging(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	const terms, serves = 20, time.Second
	eraseWith := func(syncTime time.Duration) (late error) {
		c := newCluster(1)
		quietUndamagedFleet(&c.shape)
		c.nodes, c.shards = 3, 3
		if err := c.run(func() {
			k, erased := c.newSecondChance(sim.AddrPrefix), false
			k.importKeys()
			for _, m := range c.active() {
				m.syncTime = syncTime
			}
			request := &api.RemoveMetersRequest{DevEuis: []uint64{k.meters[0].eui}}
			c.erasures.begun[k.meters[0].eui] = true
			c.clients.Go(func() {
				c.insistInOrder("EraseMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
					request.Ticket = ticket
					_, err := admin.EraseMeters(context.WithoutCancel(ctx), request) // a real client waits a minute
					return err
				})
				erased = true
			})
			began := c.Now()
			for turn := 0; turn < terms && !erased; turn++ {
				c.depose()
				c.wait(serves)
			}
			if !erased {
				late = fmt.Errorf("the erasure has not ended in %v, under %d leaders", c.Now()-began, terms)
			}
			c.await("the erasure, on the same disks", patience, func() bool { return erased })
		}); err != nil {
			t.Fatal(err)
		}
		return late
	}
	if err := eraseWith(ms); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "elections-restart-an-erasure", func() error { return eraseWith(400 * ms) })
}

// depose pauses the first shard's leader until another node leads. It looks inside, since a node on a slow disk may be slow to give its status.
func (c *cluster) depose() {
	leads := func(m *machine) bool {
		return !m.life.Paused() && slices.ContainsFunc(m.life.shards, func(s *hosted.Shard) bool { return m.life.numbers[s] == 0 && s.Replica.Status().Leading })
	}
	c.await("a leader", patience, func() bool { return slices.ContainsFunc(c.machines, leads) })
	old := c.machines[slices.IndexFunc(c.machines, leads)]
	c.await("another leader", patience, func() bool {
		old.life.Pause(100 * ms)
		return slices.ContainsFunc(c.machines, leads)
	})
}

func TestVerdictsComeInTimeThoughEveryNodeIsStarved(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	starve := func(c *cluster, stepCost time.Duration) error {
		threeNodes(&c.shape)
		return c.run(func() {
			for _, m := range c.active() {
				m.life.StepCost = stepCost
			}
			c.wait(20 * time.Second)
		})
	}
	if err := starve(newCluster(0), 2*ms); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "T7", func() error {
		for seed := range uint64(10) {
			c := newCluster(seed)
			if late := c.someLateVerdicts(t, starve(c, 20*ms)); late != nil {
				return fmt.Errorf("seed %d: %w", seed, late)
			}
		}
		return nil
	})
}

// Each frame that matches gives new guesses for all at its address that never will, and the risk budget pays for those slowly.
func TestADeepBacklogOfKeptFramesIsDeliveredSoonAfterItsKeys(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	const frames, apart, enough = 1000, 50, "the run ends here, since the stranger's frames get no readings"
	var soon, later int64
	c := newCluster(1)
	quietUndamagedFleet(&c.shape)
	c.nodes, c.shards = 3, 12
	if err := c.run(func() {
		k := c.newSecondChance(sim.AddrPrefix)
		m, stranger := k.meters[0], k.meters[1]
		k.meters, stranger.session.Addr = k.meters[:1], m.session.Addr
		for _, i := range c.Perm(frames) {
			for _, sender := range []*meter{m, stranger} {
				tx := c.encode(sender.eui, &sender.session, sender.fcnt+apart*uint32(i), c.randomReading(), true)
				pick(c, c.stations...).hear(newReport(tx.frame), tx)
			}
		}
		k.awaitVerdicts()
		c.rate = 0
		before := c.history.Progress().Delivered
		k.importKeys()
		c.wait(10 * time.Second)
		soon = c.history.Progress().Delivered - before
		c.wait(50 * time.Second)
		later = c.history.Progress().Delivered - before
		c.fail(enough)
	}); !strings.Contains(err.Error(), enough) {
		t.Fatal(err)
	}
	if t.Logf("%d of %d frames are delivered a minute after their keys", later, frames); later < frames/2 {
		t.Error("that is too few")
	}
	knownbug.Expect(t, "deep-kept-backlog-awaits-budget", func() error {
		if soon < frames {
			return fmt.Errorf("%d of %d frames are delivered 10 s after their keys", soon, frames)
		}
		return nil
	})
}
