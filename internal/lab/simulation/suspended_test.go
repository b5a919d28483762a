package simulation

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/long"
)

// A leader begins their wait afresh each day, and must get to do so after a longer leap too.
func TestASuspendedSessionsFramesOutlastFourDays(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	const frames, days = 5, 4 * 24 * time.Hour
	waitInLeapsOf := func(step time.Duration) (lost error) {
		c := newCluster(1)
		quietUndamagedFleet(&c.shape)
		threeNodes(&c.shape)
		if err := c.run(func() {
			k := c.newCohort(frames)
			r := k.residents[0]
			r.Profile = frame.Lean
			c.do("a suspension", func() {
				k.importRightly(k.residents)
				k.mixKeys(k.residents)
				for range frames {
					k.sendOne(r.session, false, 0)
				}
			})
			for c.wait(6 * time.Second); c.leapt < days; c.wait(3 * time.Second) {
				c.leap(step)
			}
			c.do("the right key", func() { k.importRightly(k.residents) })
			c.wait(10 * time.Second)
			for _, tx := range r.inOrder {
				if !tx.delivered {
					lost = fmt.Errorf("after leaps of %v, counter %d has no reading", step, tx.fcnt)
				}
			}
		}); err != nil {
			t.Fatal(err)
		}
		return lost
	}
	for _, step := range []time.Duration{12 * time.Hour, days} {
		if err := waitInLeapsOf(step); err != nil {
			t.Error(err)
		}
	}
}

func TestASuspendedSessionsFramesWaitWhileItIsCold(t *testing.T) {
	scenario(t, 25, threeNodes, func(c *cluster) { c.answerAfterColdSpells(3) })
}

func TestALeadersSlowClockDoesNotMoveTheEndOfAGrace(t *testing.T) {
	scenario(t, 100, func(s *shape) { quietUndamagedFleet(s); threeNodes(s); s.clocksAgree = true }, func(c *cluster) {
		c.leader().stepClock(-2 * graceFor)
		c.wait(2 * time.Second)
		c.answerAfterColdSpells(1)
	})
}

// answerAfterColdSpells has some frames wait for their session's AppSKey, while that is replaced and goes cold.
func (c *cluster) answerAfterColdSpells(spells int) {
	const frames = 3
	m := &meter{eui: 1 << 33, session: c.newSession()}
	m.session.Profile = frame.Lean
	c.do("a suspension", func() {
		c.register(m)
		mixed := m.listing()
		mixed.AppSKey, mixed.KeysChangeTogether = c.randomBytes(16), true
		c.putMeters(&api.PutMetersRequest{Meters: []*api.Meter{mixed}})
	})
	for fcnt := range uint32(frames) {
		tx := c.encode(m.eui, &m.session, fcnt, c.randomReading(), true)
		pick(c, c.stations...).hear(newReport(tx.frame), tx)
	}
	c.wait(6 * time.Second)
	c.do("a rejoin", func() { c.register(&meter{eui: m.eui, session: c.newSession()}) })
	for range spells {
		c.goCold()
		for _, each := range c.active() {
			c.takeDown(each)
			each.start()
		}
		c.settle()
		c.wait(6 * time.Second)
	}
	if c.readingsOf(m.eui) > 0 {
		c.fail("a frame was delivered with no answer")
	}
	c.do("the right key", func() { c.register(m) })
	c.await("the readings", patience, func() bool { return c.readingsOf(m.eui) == frames })
}
