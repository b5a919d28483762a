package shard

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// newNeighboursRig has a meter whose frame waits for the operator, and returns another at its address, which is not registered.
func newNeighboursRig(t *testing.T, profile frame.Profile, cold bool) (r *rig, waits, other meter) {
	r, waits, other = (&rig{t: t, archiveAt: 1}).start(), newMeter(1, profile, 0), newMeter(2, profile, 0)
	other.DevAddr, other.session.Addr = waits.DevAddr, waits.session.Addr
	r.put(waits)
	if r.execute(waits.suspension()); cold {
		r.execute(waits.replacementBy(1))
		r.age()
	}
	r.wait(time.Hour)
	return r, waits, other
}

func TestANeighboursWaitTakesNoFramePastItsMetersErasure(t *testing.T) {
	for name, keep := range map[string]func(r *rig, m, gone meter){
		"its keys had yet to come": func(r *rig, m, gone meter) {
			r.offerHeard(time.Minute, gone, 0)
			r.offerHeard(time.Minute, m, 0)
		},
		"it was suspended": func(r *rig, _, gone meter) {
			r.put(gone)
			r.execute(gone.suspension())
			r.offerHeard(r.now, gone, 0)
		},
		"it was cold": func(r *rig, _, gone meter) {
			r.put(gone)
			r.execute(gone.replacement())
			r.age()
			r.offerEdited(record.Report.DoubtTime, time.Minute, gone, 0)
		},
	} {
		for _, profile := range []frame.Profile{frame.Plain, frame.Lean} {
			for _, cold := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ",", profile, ",", cold), func(t *testing.T) {
					r, m, gone := newNeighboursRig(t, profile, cold)
					keep(r, m, gone)
					r.eraseAt(0, gone)
					r.offerHeard(time.Minute, m, 0) // or else it would thaw the other's cold session
					r.passDays(10)
					r.answer(m)
					r.answer(gone)
					if r.wantCounters(m, 0); len(r.readings) != 1 {
						t.Errorf("%d readings came", len(r.readings))
					}
				})
			}
		}
	}
}

// The first erasure's time of day is a day ahead, so its mark would cover any frame that was flagged for the second.
func TestAnotherMetersErasureTakesNoWaitingFrameOfOneThatHasReturned(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.eraseAt(day, m)
	r.wait(time.Hour)
	r.put(m)
	r.execute(m.suspension())
	r.offerHeard(r.now, m, 0)
	r.eraseAt(0, newMeter(2, frame.Lean, 0))
	r.passDays(10)
	r.answer(m)
	r.wantCounters(m, 0)
	r.checkFollower()
}

func TestAnErasedMetersFramesLeaveThoughItsNeighbourWaits(t *testing.T) {
	r, _, gone := newNeighboursRig(t, frame.Lean, false)
	r.put(gone)
	r.eraseAt(0, gone)
	r.offerHeard(time.Minute, gone, 0)
	r.passDays(10)
	knownbug.Expect(t, "neighbours-wait-keeps-erased-frames", func() error {
		if r.state.Kept().Waiting > 0 {
			return errors.New("its frame is still kept ten days after the erasure")
		}
		return nil
	})
}

func TestAnHeirsFramesWaitThoughTheFormerHolderOfItsKeysIsErased(t *testing.T) {
	for _, daysBefore := range []int{0, 2} {
		r := newRig(t)
		gone, heir := twins()
		r.putNow(gone)
		r.removeForGood(gone)
		r.putNow(heir)
		r.wait(time.Hour)
		r.execute(heir.suspension())
		r.offerHeard(r.now, heir, 10)
		r.passDays(daysBefore)
		r.eraseAt(0, gone)
		r.passDays(10)
		r.answer(heir)
		r.wantCounters(heir, 10)
		r.checkFollower()
	}
}

// newHeirsRig has an heir that waits for the operator, with the counter 10 from before the handover and 11 from after it.
func newHeirsRig(t *testing.T) (r *rig, gone, heir meter) {
	r = newRig(t)
	gone, heir = twins()
	r.putNow(gone)
	r.execute(gone.suspension())
	r.offerHeard(r.now, gone, 10)
	r.wait(time.Hour)
	r.removeForGood(gone)
	r.putNow(heir)
	r.execute(heir.suspension())
	r.wait(time.Hour)
	r.offerHeard(r.now, heir, 11)
	return r, gone, heir
}

func TestAnHeirsWaitKeepsNoFrameOfTheErasedHolderOfItsKeys(t *testing.T) {
	for _, daysBefore := range []int{0, 2} {
		r, gone, heir := newHeirsRig(t)
		r.passDays(daysBefore)
		r.eraseAt(0, gone)
		r.passDays(10)
		r.answer(heir)
		r.wantCounters(heir, 11)
		r.checkFollower()
	}
}

func TestARenewalTakesNoFramePastAHandover(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		r, gone, heir := newHeirsRig(t)
		if r.passDays(2); isErased {
			r.eraseAt(0, gone)
		}
		if r.answer(heir); isErased {
			r.wantCounters(heir, 11)
		} else {
			r.wantCounters(heir, 10, 11)
		}
		r.checkFollower()
	}
}

func TestAnErasureLongAfterAHandoverTakesTheFramesThatStillWait(t *testing.T) {
	r, gone, heir := newHeirsRig(t)
	r.passDays(8)
	r.eraseAt(0, gone)
	r.answer(heir)
	knownbug.Expect(t, "renewal-passes-a-handover", func() error {
		if got := r.countersOf(heir); slices.Contains(got, 10) {
			return fmt.Errorf("the heir has the counters %v, of which 10 is the erased meter's", got)
		}
		return nil
	})
}

// The cutoffs cannot judge such a frame: the address has an earlier one, or the erasure's time of day was behind.
func TestANeighboursWaitTakesNoFramePastAnErasureThatLeftNoRow(t *testing.T) {
	for _, c := range []struct {
		erasedBefore bool
		skew         time.Duration
	}{{true, 0}, {false, -day}} {
		r, m, gone := newNeighboursRig(t, frame.Lean, false)
		r.passDays(2)
		if r.put(gone); c.erasedBefore {
			r.eraseAt(0, gone)
		} else {
			r.removeForGood(gone)
		}
		r.passDays(8)
		r.offerHeard(r.now, gone, 0)
		r.offerHeard(r.now, m, 0)
		for _, listed := range [][]*commandpb.SessionRef{nil, gone.refs().Refs} {
			r.execute(&commandpb.Command{UnixMs: (r.now + c.skew).Milliseconds(),
				Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{gone.DevEui}, Sessions: listed, Epoch: uint32(r.epoch())}}})
		}
		r.passDays(10)
		r.answer(m)
		r.answer(gone)
		if r.wantCounters(m, 0); len(r.readings) != 1 {
			t.Errorf("with %+v, %d readings came", c, len(r.readings))
		}
	}
}
