package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
)

// chargeFor returns how many of plain's trials something costs.
func (r *rig) chargeFor(something func()) uint64 {
	before := r.leader.Budget.Totals().PlainFailedTrials
	something()
	r.run(2 * time.Second)
	return r.leader.Budget.Totals().PlainFailedTrials - before
}

// offerMisheard offers a copy of frame 1 that the radio has passed, though the end of its MIC is damaged.
func (r *rig) offerMisheard(m meter, flip byte) {
	report := r.heard(m, 1, 0)
	report.Frame[len(report.Frame)-1] ^= flip
	r.offerFrom(m.DevEui, report)
}

// mishearMany returns how many of the meters' clean copies were delivered at once, each after such a copy.
func (r *rig) mishearMany(meters uint64) (delivered int) {
	for eui := uint64(1000); eui < 1000+meters; eui++ {
		m := newMeter(eui, frame.Plain, 0)
		r.put(m)
		r.offer(r.heard(m, 0, 0))
		r.offerMisheard(m, 4)
		before := len(r.readings)
		r.offer(r.heard(m, 1, 0))
		delivered += len(r.readings) - before
	}
	return delivered
}

func TestDamagedMICsEmptyNoBucket(t *testing.T) {
	const meters = 700
	r := newRig(t)
	if delivered := r.mishearMany(meters); delivered != meters {
		t.Errorf("%d clean copies were delivered at once", delivered)
	}
	r.checkFollower()
}

func TestNoLeaderTestsACounterTwiceOrPaysAgainForAKeptFrame(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Plain, 0)
	r.mishearMany(200)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	for _, step := range []struct {
		name   string
		do     func()
		trials uint64
	}{
		{"a first copy", func() { r.offerMisheard(m, 1) }, 0},
		{"a second", func() { r.offerMisheard(m, 2) }, 1},
		{"the look at both, once the counter is skipped", func() { r.offer(r.heard(m, 2, 0)) }, 0},
		{"a first copy from a backlog", func() { r.offerMisheard(m, 3) }, 0},
		{"a second of those", func() { r.offerMisheard(m, 4) }, 1},
	} {
		if r.elect(); r.chargeFor(step.do) != step.trials {
			t.Errorf("%s: %+v, want %d trials", step.name, r.leader.Budget.Totals(), step.trials)
		}
	}
	r.offer(r.heard(m, 1, 0))
	r.wantCounters(m, 0, 2, 1)
}

func TestAFrameWithAReceiptIsDeliveredAsItCameOnceItsKeysDo(t *testing.T) {
	r, known, late := newRig(t), newMeter(1, frame.Plain, 0), newMeter(2, frame.Plain, 0)
	late.session.Addr, late.DevAddr = known.session.Addr, known.DevAddr
	r.put(known)
	r.offer(r.heard(late, 0, 0))
	r.run(time.Minute)
	r.put(late)
	r.run(time.Second)
	if got := r.delivered(); len(got) != 1 || got[0].Receptions[0].Report.Marks != 0 {
		t.Errorf("the readings are %v", got)
	}
}
