package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/core/verify"
)

// sendUnderWrongKeys registers some plain meters with keys that are not theirs, and has each send a frame.
func (r *rig) sendUnderWrongKeys(meters, stations uint64) (fleet []meter) {
	for i := range meters {
		m := newMeter(1000+i, frame.Plain, 0)
		r.put(m)
		m.session.NwkSKey[9] = 1
		m.NwkSKey = m.session.NwkSKey[:]
		fleet = append(fleet, m)
	}
	for i, m := range fleet {
		r.offerFrom(uint64(i)%stations, r.heard(m, 0, 0))
	}
	r.run(2 * timing.HoldAtMost)
	r.wait(time.Minute)
	return fleet
}

func TestAListWithWrongKeysLeavesEnoughForItsCorrectionAndForLaterLists(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		shards           int
		meters, stations uint64
	}{{12, 900, 8}, {12, 3000, 1000}, {384, 90, 8}} {
		r, sound := newRig(t), newMeter(1, frame.Plain, 0)
		r.leader.Budget = verify.NewBudget(r.now, 0)
		r.leader.Budget.Open(c.shards)
		for _, m := range r.sendUnderWrongKeys(c.meters, c.stations) {
			r.put(m)
		}
		r.run(time.Second)
		if len(r.readings) != int(c.meters) {
			t.Errorf("%+v: %d readings came once the keys were right", c, len(r.readings))
		}
		r.put(sound)
		r.offer(r.heard(sound, 0, 0))
		r.wantCounters(sound, 0)
	}
}

func TestAFewKeysThatAreStillWrongHoldUpNoFrameOfACorrectedList(t *testing.T) {
	const meters, stillWrong = 90, 3
	r := newRig(t)
	r.leader.Budget = verify.NewBudget(r.now, 0)
	r.leader.Budget.Open(384)
	list := &control.Put{}
	for i, m := range r.sendUnderWrongKeys(meters, 30) {
		if i%(meters/stillWrong) == 1 {
			m.NwkSKey = []byte("another mistake!")
		}
		list.Meters = append(list.Meters, m.Meter)
	}
	r.execute(&control.Command{Op: &control.Command_Put{Put: list}})
	if r.run(time.Second); len(r.readings) != meters-stillWrong {
		t.Errorf("%d readings came", len(r.readings))
	}
}

func TestTheSurplusRefillsPlainsBucketsForAllLeaders(t *testing.T) {
	r, sound := newRig(t), newMeter(1, frame.Plain, 0)
	r.leader.Budget = verify.NewBudget(r.now, 30_000.0/12)
	r.sendUnderWrongKeys(400, 1) // which shuts their station out
	for range 60 {
		r.wait(time.Minute)
	}
	r.elect()
	r.put(sound)
	r.offerFrom(0, r.heard(sound, 0, 0))
	r.wantCounters(sound, 0)
}

// A match there would make a pair, although the state has only the meter's highest waiting counter.
func TestAFailureBesideAnyFrameThatWaitsIsCharged(t *testing.T) {
	for _, election := range []bool{false, true} {
		r, m, forger := newRig(t), newMeter(1, frame.Plain, 0), newMeter(1, frame.Plain, 0)
		forger.session.NwkSKey[9] = 1
		r.put(m)
		r.offerFrom(1, r.heard(m, 2000, 0))
		r.run(time.Second)
		r.offerFrom(1, r.heard(m, 1000, 0))
		if r.run(2 * timing.HoldAtMost); election {
			r.elect()
		}
		r.wantCounters(m)
		r.offerFrom(2, r.heard(forger, 1001, 0))
		r.run(time.Second)
		if got := r.leader.Budget.Totals().PlainFailedTrials; got != 1 {
			t.Errorf("%d trials were charged", got)
		}
	}
}
