package simulation

import (
	"fmt"
	"testing"
	"time"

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
