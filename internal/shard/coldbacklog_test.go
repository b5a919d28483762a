package shard

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/numbering"
)

// newDisabledRig has a meter that was disabled an hour after the rig's start, an hour ago.
func newDisabledRig(t *testing.T, profile frame.Profile) (*rig, meter) {
	r, m := newRig(t), newMeter(1, profile, 0)
	r.put(m)
	r.wait(time.Hour)
	r.disable(m)
	r.wait(time.Hour)
	return r, m
}

func TestALaterCopyDoesNotHideOneThatWasHeardInTime(t *testing.T) {
	for _, profile := range allProfiles {
		for _, edit := range []func(record.Report){func(record.Report) {}, record.Report.DoubtTime} {
			r, m := newDisabledRig(t, profile)
			r.offerEdited(edit, time.Hour+2*time.Second, m, 0)
			r.offerEdited(edit, time.Hour+4*time.Second, m, 0)
			if r.wantCounters(m); r.state.Kept().Added != 1 {
				t.Errorf("a still later copy takes room: %+v", r.state.Kept())
			}
			r.offerHeard(time.Hour-time.Second, m, 0)
			r.wantCounters(m, 0)
		}
	}
}

func TestARangeThatHasGoneColdKeepsItsRoomForBacklogsAlone(t *testing.T) {
	for _, elected := range []bool{false, true} {
		r, m := newRig(t), inNewRange(newMeter(2, frame.Lean, 0))
		r.put(newMeter(1, frame.Lean, 0))
		r.put(m)
		r.wait(time.Hour)
		if r.disable(m); elected {
			r.elect()
		}
		r.wait(time.Hour)
		r.leader.KeptRoom, r.leader.UnixMs = 40_000, func() int64 { return r.now.Milliseconds() }
		for fcnt := uint32(0); r.state.Kept().Dropped == 0; fcnt++ { // none may be refused
			r.offerHeard(r.now, inNewRange(newMeter(3, frame.Lean, 0)), fcnt)
		}
		r.offerHeard(time.Hour-time.Second, m, 0)
		r.wantCounters(m, 0)
	}
}

// A gateway whose clock was slow before its reboot guesses too early a time, so no guess shows that a frame came before a disabling.
func TestAGuessDeliversNothingOfADisabledDevice(t *testing.T) {
	for _, profile := range allProfiles {
		r, m := newDisabledRig(t, profile)
		r.offerEdited(record.Report.DoubtTime, time.Hour-time.Minute, m, 0)
		r.offerHeard(time.Hour-time.Minute, m, 1)
		r.wantCounters(m, 1)
	}
	knownbug.Expect(t, "reboot-strands-a-cold-backlog", func() error {
		r, m := newDisabledRig(t, frame.Lean)
		if r.offerEdited(record.Report.DoubtTime, time.Minute, m, 0); len(r.readings) == 0 {
			return errors.New("a frame from before the disabling is not delivered")
		}
		return nil
	})
}

func TestADisabledDevicesGuessesWaitUntilItIsEnabledOrRemoved(t *testing.T) {
	for _, profile := range allProfiles {
		for _, removed := range []bool{false, true} {
			r, m := newDisabledRig(t, profile)
			r.offerEdited(record.Report.DoubtTime, time.Minute, m, 0)
			r.offerEdited(record.Report.DoubtTime, time.Minute, m, 1)
			r.offerHeard(r.now, m, 2)
			for hour := range 20 * 24 {
				if r.now += time.Hour; hour == 100 {
					r.elect()
				} else if hour == 17*24-1 && removed {
					r.removeForGood(m)
				}
				r.run(time.Second / 5)
			}
			if r.put(m); removed {
				r.run(time.Minute)
				r.wantCounters(m)
				continue
			}
			r.run(time.Minute)
			r.wantCounters(m, 0, 1)
			r.checkFollower()
		}
	}
}

func TestADisabledDevicesGuessesOutlastALeapOfTheClockAndAShutShard(t *testing.T) {
	for _, shut := range []bool{false, true} {
		r, m := newDisabledRig(t, frame.Lean)
		r.offerEdited(record.Report.DoubtTime, time.Minute, m, 0)
		r.offerHeard(r.now, m, 1)
		r.run(time.Minute)
		step := 5 * day
		if shut {
			r.elect()
			r.leader.Shut, step = func() bool { return shut }, time.Hour
			r.log = append(r.log, r.leader.Fork(numbering.Base(1, 7)))
			r.applyEntry(r.log[len(r.log)-1])
		}
		for range 5 * day / step {
			r.now += step
			r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
		}
		shut = false
		r.run(time.Minute)
		r.put(m)
		r.run(time.Minute)
		r.wantCounters(m, 0)
		r.checkFollower()
	}
}

func TestAGuessIsNotEnoughForARemovedMeter(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.wait(time.Hour)
	refs := m.refs()
	refs.AtUnixMs = r.now.Milliseconds()
	r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: refs}})
	r.offerEdited(record.Report.DoubtTime, time.Minute, m, 0)
	r.offerHeard(time.Minute, m, 1)
	r.wantCounters(m, 1)
}

func TestAColdSessionForgetsNoneOfItsUnusedCounters(t *testing.T) {
	const runs = 5000
	r, m := (&rig{t: t, archiveAt: 1}).start(), newMeter(1, frame.Lean, 0)
	r.put(m)
	for i := range uint32(runs) {
		r.offer(r.heard(m, 2*i+1, 0))
	}
	r.execute(m.replacement())
	for _, fcnt := range []uint32{0, runs, 2*runs - 2} {
		r.age()
		for _, each := range []uint32{fcnt, fcnt + 1, 0} {
			r.offerHeard(0, m, each)
		}
	}
	if got := r.countersOf(m)[runs:]; !slices.Equal(got, []uint32{0, runs, 2*runs - 2}) {
		t.Errorf("its backlog gave %v", got)
	}
}

func TestAFullTableOfKindsKeepsNoColdSessionFromItsBacklogOrItsReturn(t *testing.T) {
	for _, returns := range []bool{false, true} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		m.Type = new("water")
		r.put(m)
		r.wait(time.Hour)
		r.disable(m)
		serials := &commandpb.Put{}
		for eui := range uint64(4095) {
			other := newMeter(2+eui, frame.Lean, 0)
			other.Type = new(strconv.FormatUint(eui, 10))
			serials.Meters = append(serials.Meters, other.Meter)
		}
		r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: serials}})
		if r.wait(time.Hour); returns {
			r.wake(m)
		}
		r.offerHeard(time.Minute, m, 0)
		r.wantCounters(m, 0)
		r.checkFollower()
	}
}
