package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/verify"
)

// The same traffic twice. The true key stands for a MIC that matches by chance.
func TestAFreeTrialThatCanDeliverIsCharged(t *testing.T) {
	play := func(matches bool) (delivered int, charged uint64) {
		r := newRig(t)
		r.leader.Budget = verify.NewBudget(r.now, 30_000.0/12)
		forged := func(m meter) meter { m.session.NwkSKey[9] = 1; return m }
		var fleet []meter
		for i := range uint64(500) {
			m := newMeter(1000+i, frame.Plain, 0)
			r.put(m)
			r.offerFrom(1, r.heard(m, 0, 0))
			r.offerFrom(1, r.heard(m, 10, 0))
			fleet = append(fleet, m)
		}
		for _, m := range fleet[100:] { // which shuts station 2 out
			r.offerFrom(2, r.heard(forged(m), 5, 0))
		}
		r.run(2 * timing.HoldAtMost)
		had, paid := len(r.readings), r.leader.Budget.Totals().PlainFailedTrials
		for _, m := range fleet[:10] {
			if !matches {
				m = forged(m)
			}
			r.offerFrom(2, r.heard(m, 5, 0))
		}
		r.run(2 * timing.HoldAtMost)
		for range 120 { // the bucket refills
			r.wait(time.Minute)
		}

		for _, m := range fleet[:10] { // a counter with no grounds, so it is free
			r.offerFrom(3, r.heard(forged(m), 20000, 0))
		}
		r.run(2 * timing.HoldAtMost)
		return len(r.readings) - had, r.leader.Budget.Totals().PlainFailedTrials - paid
	}
	delivered, _ := play(true)
	_, charged := play(false)
	if t.Logf("of 10 frames, %d are delivered if they match, and %d charged if they fail", delivered, charged); uint64(delivered) > charged {
		t.Fail()
	}
}
