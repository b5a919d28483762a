package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/verify"
)

// neighbourOf returns another meter at the same address, as a dense address space has many.
func neighbourOf(m meter, eui uint64) meter {
	other := newMeter(eui, m.session.Profile, 0)
	other.DevAddr, other.session.Addr = m.DevAddr, m.session.Addr
	return other
}

// The first import's Retry is still reading the disk when a second import names the same address.
func TestOwedFramesSurviveAnOvertakenRetry(t *testing.T) {
	for _, p := range allProfiles {
		t.Run(p.String(), func(t *testing.T) {
			r, m := newRig(t), newMeter(1, p, 12)
			r.offer(r.heard(m, 10, 0))
			r.offer(r.heard(m, 11, 0))
			r.run(timing.HoldAtMost)

			gather := r.gather
			var slow *retry.Round
			r.gather = func(round *retry.Round) { slow = round }
			r.put(m)
			r.run(100 * time.Millisecond)
			r.put(neighbourOf(m, 2))
			r.gather = gather
			r.run(time.Second) // the leader next says how far it has come as soon as this Retry ends
			r.now += time.Second
			gather(slow)
			r.run(timing.HoldAtMost)
			r.wantCounters(m, 10, 11)
			r.checkFollower()
		})
	}
}

// With no timing arranged: a list is imported in parts, and has as many meters as its range has addresses.
func TestALateImportOfADenseFleetLosesNothing(t *testing.T) {
	const meters, part = 20_000, 200
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	var list []*api.Meter
	for eui := range uint64(meters) {
		m := newMeter(1+eui, frame.Lean, 12)
		m.session.Addr = 0x26000000 + frame.DevAddr(random.Uint32N(meters))
		le.PutUint64(m.session.NwkSKey[8:], eui)
		m.DevAddr, m.NwkSKey = uint32(m.session.Addr), m.session.NwkSKey[:]
		r.offerFrom(eui%100, r.heard(m, 10, 0))
		r.offerFrom(eui%100, r.heard(m, 11, 0))
		list = append(list, m.Meter)
	}
	r.run(timing.HoldAtMost)
	for some := range slices.Chunk(list, part) {
		r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: some}}})
		r.run(40 * time.Millisecond)
	}
	r.run(time.Minute)
	if len(r.readings) != 2*meters {
		t.Errorf("%d of %d kept frames were delivered; %+v", len(r.readings), 2*meters, r.state.Kept().Counts)
	}
}

// The list had a mistyped EUI and a wrong port, so the first import delivered nothing.
func TestOwedFramesSurviveACorrectedEUI(t *testing.T) {
	r, right := newRig(t), newMeter(1, frame.Lean, 12)
	r.put(newMeter(3, frame.Lean, 0))
	r.offer(r.heard(right, 10, 0))
	r.offer(r.heard(right, 11, 0))
	r.run(timing.HoldAtMost)

	typo := right.clone()
	typo.DevEui, typo.Fport = 2, 8
	r.put(typo)
	r.run(timing.HoldAtMost)
	r.wantCounters(typo)
	r.remove(typo)
	r.put(right)
	r.run(timing.HoldAtMost)
	r.wantCounters(right, 10, 11)
	r.checkFollower()
}

// The leader checks the tag while the removal is on its way to the log.
func TestAFrameThatMeetsItsMetersRemovalIsKept(t *testing.T) {
	for _, p := range allProfiles {
		t.Run(p.String(), func(t *testing.T) {
			r, m := newRig(t), newMeter(1, p, 0)
			r.put(m)
			r.offer(r.heard(m, 0, 0))

			r.leader.Execute(leader.Nobody, r.prepare(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}}))
			r.offer(r.heard(m, 1, 0)) // in the same entry, after the removal
			r.offer(r.heard(m, 2, 0)) // once it has committed
			r.run(timing.HoldAtMost)
			r.put(m)
			r.run(timing.HoldAtMost)
			r.wantCounters(m, 0, 1, 2)
			r.checkFollower()
		})
	}
}

// A second station's backlog brings a copy of a frame that was delivered because it was owed.
func TestAFurtherCopyOfAnOwedReadingIsNotTooOld(t *testing.T) {
	for _, p := range allProfiles {
		t.Run(p.String(), func(t *testing.T) {
			r, m := newRig(t), newMeter(1, p, 12)
			r.offer(r.heard(m, 10, 0))
			r.offer(r.heard(m, 11, 0))
			r.run(timing.HoldAtMost)
			r.put(m)
			r.run(time.Second)
			r.wantCounters(m, 10, 11)

			again := r.heard(m, 11, 0)
			r.offerFrom(2, again)
			r.run(timing.HoldAtMost)
			if v := r.verdictOf(again); v.GetOutcome() != api.Outcome_OUTCOME_CLEAN && v.GetReason() != api.Reason_REASON_COUNTER_USED {
				t.Errorf("a copy of the reading with counter 11 got %v, %v", v.GetOutcome(), v.GetReason())
			}
			r.wantCounters(m, 10, 11)
		})
	}
}

// The tag holds while the session's 24 hours last, and they are over when the entry is applied.
func TestAFrameThatMeetsTheEndOfItsSessionsGraceIsKept(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: m.refs()}})
	r.now += sessions.Grace
	r.offer(r.heard(m, 0, 0))
	r.put(m)
	r.run(time.Second)
	r.wantCounters(m, 0)
}

func TestAFrameThatMeetsTheCorrectionOfItsMetersEUIGoesToTheRightOne(t *testing.T) {
	r := newRig(t)
	typo, right := twins()
	r.put(typo)
	r.leader.Execute(leader.Nobody, r.prepare(&commandpb.Command{Op: &commandpb.Command_End{End: typo.refs()}}))
	r.leader.Execute(leader.Nobody, r.prepare(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{right.Meter}}}}))
	r.offer(r.heard(right, 10, 0))
	r.run(time.Second)
	r.wantCounters(right, 10)
}

// The list is a year old, and the meter's counter jumped while its frames were being kept.
func TestKeptRunsThatLieFarApartAreAllFoundFromAStaleCounter(t *testing.T) {
	for _, p := range allProfiles {
		r, m, want := newRig(t), newMeter(1, p, 0), []uint32{}
		for run := range uint32(12) {
			want = append(want, 5000+70_000*run, 5001+70_000*run)
		}
		r.leader.Budget = verify.NewBudget(0, 0) // which soon pays for no far guess
		for _, fcnt := range want {
			r.offer(r.heard(m, fcnt, 0))
		}
		r.put(m)
		r.run(2 * timing.HoldAtMost)
		if got := slices.Sorted(slices.Values(r.countersOf(m))); !slices.Equal(got, want) || r.leader.Retrying() {
			t.Errorf("%v: %v were delivered", p, got)
		}
	}
}

func TestAnUnlistedNeighboursFramesHideNoOthersFromTheSearch(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 3)
	r.offer(r.heard(m, 5000, 0))
	r.offer(r.heard(m, 5001, 0))
	for fcnt := range uint32(40) {
		r.offer(r.heard(neighbourOf(m, 3), fcnt, 0))
	}
	r.put(m)
	r.run(2 * timing.HoldAtMost)
	r.wantCounters(m, 5000, 5001)
	if r.leader.Retrying() {
		t.Error("the neighbour's frames are searched for ever")
	}
}

func TestAKeptFrameThatCanHaveNoReadingWaitsAndIsCountedAsExpired(t *testing.T) {
	for _, p := range allProfiles {
		r, m := newRig(t), newMeter(1, p, 12)
		r.put(newMeter(2, frame.Lean, 0))
		r.put(m)
		r.offer(r.heard(m, 12, 0))
		r.remove(m)
		r.elect()
		for _, fcnt := range []uint32{11, 12, 13} {
			r.offer(r.heard(m, fcnt, 0))
		}
		r.put(m)
		r.run(timing.HoldAtMost)
		r.wantCounters(m, 12, 13)
		if got := r.state.Kept().Counts; got != (kept.Counts{Added: 3, Waiting: 1, Delivered: 1, Duplicates: 1}) || r.leader.Retrying() {
			t.Errorf("%v: %+v", p, got)
		}
		if r.wait(kept.AtMost); r.state.Kept().Expired != 1 {
			t.Errorf("%v: %+v", p, r.state.Kept())
		}
	}
}

// A leader that forgets an address says only that it has tried it.
func TestCountersStayOpenToKeptFramesWhateverALeaderLeavesUnsaid(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 12)
	r.offer(r.heard(m, 11, 0))
	r.run(timing.HoldAtMost)
	r.inject(func(w *entry.Writer) {
		w.Command(commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}}}}))
		w.Step(&entry.Step{Code: entry.Surveyed, Number: 1, Data: entry.AppendSurvey(nil, m.session.Addr, 0)})
		w.Step(&entry.Step{Code: entry.Tried, Number: math.MaxUint64})
	})
	r.wait(kept.For - time.Minute)
	r.wantCounters(m)
	r.put(neighbourOf(m, 2))
	r.run(time.Second)
	r.wantCounters(m, 11)
	if r.state.counters.AnyOpenToKept() {
		t.Error("counters are open to kept frames, and none waits")
	}
}

func TestACorrectedEUIKeepsTheGapOfAnOutage(t *testing.T) {
	r := newRig(t)
	typo, right := twins()
	r.put(typo)
	r.send(right, 10, 200, 400)
	r.remove(typo)
	r.put(right)
	if got := r.send(right, 10, 11, 200, 201); !slices.Equal(got, [][2]uint64{{2, 11}, {2, 201}}) {
		t.Errorf("delivered %v", got)
	}
}

func TestARepeatOfAnEarlyReadingIsNoResetThoughTheFirstTwoWereLost(t *testing.T) {
	r, m := newForgetfulRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.send(m, 5, 200, 400, 600)
	repeat := r.heard(m, 5, 0)
	r.offer(repeat)
	r.run(timing.HoldAtMost)
	if v := r.verdictOf(repeat); v.GetReason() != api.Reason_REASON_COUNTER_USED || r.describe(m).CounterReset {
		t.Errorf("the verdict is %v", v)
	}
}

// A frame from before a meter's import, whose station gives it a late time, looks like a restart.
func TestNeitherAFrameFromBeforeAHandoverNorARepeatIsAReset(t *testing.T) {
	r, m := newForgetfulRig(t), newMeter(1, frame.Lean, 3)
	r.put(m)
	r.send(m, 5, 200, 400, 9000)
	for i, want := range []api.Reason{api.Reason_REASON_COUNTER_TOO_OLD, api.Reason_REASON_COUNTER_USED} {
		late := r.heard(m, []uint32{1, 5}[i], 0)
		r.offer(late)
		r.run(timing.HoldAtMost)
		if v := r.verdictOf(late); v.GetReason() != want {
			t.Errorf("the verdict is %v, and should have %v", v, want)
		}
	}
}

// Their copies are still held, and their time is up before the new leader has read the kept frames.
func TestLateKeysGiveTheLowestCounterFirstAcrossAnElection(t *testing.T) {
	for i, p := range slices.Concat(allProfiles, allProfiles) {
		next := uint32(13 * (i / len(allProfiles))) // before the frames, or past them
		t.Run(fmt.Sprint(p, "/", next), func(t *testing.T) {
			r, m := newRig(t), newMeter(1, p, next)
			for _, fcnt := range []uint32{12, 11, 10} {
				r.offer(r.heard(m, fcnt, 0))
			}
			r.gather = func(*retry.Round) {}
			r.put(m)
			r.elect()

			gather := r.gather
			var slow *retry.Round
			r.gather = func(round *retry.Round) { slow = round }
			r.run(timing.HoldAtMost)
			r.gather = gather
			gather(slow)
			r.run(time.Minute)
			r.wantCounters(m, 10, 11, 12)
			if waiting := r.state.kept.Counts().Waiting; waiting > 0 {
				t.Errorf("%d frames stay kept", waiting)
			}
		})
	}
}
