package shard

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// eraseAt does what the registry does, on a node whose time of day is off by so much.
func (r *rig) eraseAt(skew time.Duration, m meter) {
	erase := func(listed []*commandpb.SessionRef) {
		r.wait(time.Millisecond)
		r.execute(&commandpb.Command{UnixMs: (r.now + skew).Milliseconds(), Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{m.DevEui}, Sessions: listed, Epoch: uint32(r.epoch())}}})
	}
	erase(nil)
	r.removeForGood(m)
	if _, listed := r.state.sessions.LookUp(m.refs().Refs[0]); listed {
		erase(m.refs().Refs)
	}
}

func (r *rig) servesLastVerdict() bool {
	return !r.state.Erased().HasVerdict(uint64(len(r.verdicts)-1), r.verdicts[len(r.verdicts)-1], frame.Default())
}

func TestAnErasureCoversWhatWasHeardBeforeItHoweverLateThatComes(t *testing.T) {
	m := newMeter(1, frame.Lean, 0)
	twin := meter{proto.CloneOf(m.Meter), m.session}
	twin.DevEui, twin.InUse = 2, true
	for name, test := range map[string]struct {
		before func(*rig)
		after  meter
	}{
		"it was live":              {func(r *rig) { r.put(m) }, m},
		"it had a twin":            {func(r *rig) { r.put(m); r.put(twin) }, twin},
		"it was cold":              {func(r *rig) { r.put(m); r.execute(m.replacement()); r.age() }, twin},
		"its keys had yet to come": {nil, m},
	} {
		for i := range 4 {
			r, forgotten, keptFirst := (&rig{t: t, archiveAt: 1}).start(), i&1 > 0, i&2 > 0
			if test.before != nil {
				test.before(r)
			}
			r.wait(time.Hour)
			r.eraseAt(0, m)
			at := r.now
			if r.wait(time.Hour); forgotten {
				r.age()
				r.execute(&commandpb.Command{Op: &commandpb.Command_ForgetErasures{ForgetErasures: &commandpb.Aged{}}})
			}
			if !keptFirst {
				r.put(test.after)
			}
			if r.offerHeard(at-time.Second, m, 0); r.servesLastVerdict() && (test.before != nil || !keptFirst) || forgotten && r.state.Erased().Len() > 0 {
				t.Errorf("%s, case %d: its verdict is served", name, i)
			}
			r.put(test.after)
			if r.offerHeard(at+time.Second, m, 1); !r.servesLastVerdict() || len(r.readings) != 1 || r.state.Kept().Waiting > 0 {
				t.Errorf("%s, case %d: it has the readings %v", name, i, r.delivered())
			}
			r.wantCounters(test.after, 1)
		}
	}
}

func TestAWrongTimeOfDayMakesAnErasureCoverNoLaterFrame(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.eraseAt(365*day, m)
	r.put(m)
	r.wait(time.Hour)
	r.eraseAt(0, newMeter(2, frame.Lean, 0))
	r.offerHeard(time.Minute, m, 0)
	r.wantCounters(m, 0)
}

func TestAWrongTimeOfDaySparesTheFramesJustAfterAnErasure(t *testing.T) {
	readings := func(skew time.Duration) int {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.eraseAt(skew, m)
		r.put(m)
		r.wait(2 * time.Second)
		r.offerHeard(r.now, m, 0)
		return len(r.readings)
	}
	for _, skew := range []time.Duration{0, 3 * time.Second, time.Minute, -time.Minute} {
		if readings(skew) != 1 {
			t.Errorf("a frame from 2 s after the erasure gave no reading, where the eraser's clock was %v ahead", skew)
		}
	}
}

// Two hours of outage follow the erasure, and the frame is heard half an hour into them.
func TestAWrongTimeOfDaySparesTheBacklogOfAnOutage(t *testing.T) {
	readings := func(senderBehind, allBehind time.Duration) int {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.wait(10 * time.Hour)
		r.put(m)
		r.eraseAt(0, m)
		r.put(m)
		now := r.now + 2*time.Hour
		stored := record.AppendReport(nil, r.heard(m, 0, 0), 1, (now - 90*time.Minute - senderBehind).Milliseconds())
		r.leader.Backdate(r.now, stored, (now - senderBehind).Milliseconds(), (now - allBehind).Milliseconds)
		r.leader.Admit(r.now, mustTake, stored)
		r.run(time.Second)
		return len(r.readings)
	}
	if readings(0, 0) != 1 || readings(time.Hour, 0) != 1 || readings(3*time.Hour, 3*time.Hour) != 1 {
		t.Error("the reading is lost, though some clock shows that it is later than the erasure, or that the others are wrong")
	}
	knownbug.Expect(t, "all-clocks-set-back", func() error {
		if readings(time.Hour, time.Hour) != 1 {
			return errors.New("a frame from after the erasure gave no reading")
		}
		return nil
	})
}

func TestAFrameOfUncertainTimeIsErasedUnlessItFollowsAReading(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.send(m, 0)
	r.eraseAt(0, m)
	r.put(m)
	r.wait(time.Hour)
	r.offerHeard(r.now, m, 5)
	r.offerEdited(record.Report.DoubtTime, r.now, m, 4)
	r.offerEdited(record.Report.DoubtTime, 0, m, 7)
	r.wantCounters(m, 0, 5, 7)
	r.checkFollower()
}

func TestAnErasureSparesTheBacklogOfAnotherMeterAtItsAddress(t *testing.T) {
	r, m, other := newRig(t), newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0)
	other.DevAddr, other.session.Addr = m.DevAddr, m.session.Addr
	r.put(m)
	r.put(other)
	r.wait(time.Hour)
	r.eraseAt(0, m)
	if r.offerHeard(time.Minute, other, 0); !r.servesLastVerdict() || r.delivered()[0].TimeUnixMs != time.Minute.Milliseconds() {
		t.Errorf("it has the readings %v", r.delivered())
	}
}

func TestAnErasureCoversTheStoredReportsAtAColdSessionsAddress(t *testing.T) {
	r, m := newColdRig(t, frame.Lean)
	r.offerHeard(r.now, m, 4)
	if r.eraseAt(0, m); r.servesLastVerdict() {
		t.Error("its frame is still served")
	}
}

func TestOneClockThatIsAheadLeavesAnErasureWhole(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.wait(day)
	r.eraseAt(0, m)
	r.put(m)
	r.wait(time.Hour)
	for fcnt, heardAt := range []time.Duration{time.Hour, day + time.Minute} {
		stored := record.AppendReport(nil, r.heard(m, uint32(fcnt), 0), 1, heardAt.Milliseconds())
		r.leader.Backdate(r.now, stored, r.now.Milliseconds(), (r.now + 300*time.Millisecond).Milliseconds)
		r.leader.Admit(r.now, mustTake, stored)
		r.run(time.Second)
	}
	r.wantCounters(m, 1)
}

// After a restart, the one clock that is ahead may be the one that was not set back in an outage of all nodes.
func TestOneClockThatIsFarAheadSparesNoLateReport(t *testing.T) {
	with := func(runningSince time.Duration) error {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.wait(day)
		r.eraseAt(0, m)
		r.put(m)
		r.wait(time.Hour)
		r.leader.SecondLatestMs, r.leader.RunningSince = r.now.Milliseconds, runningSince
		stored := record.AppendReport(nil, r.heard(m, 0, 0), 1, (day - time.Minute).Milliseconds())
		r.leader.Backdate(r.now, stored, r.now.Milliseconds(), (r.now + 13*time.Minute).Milliseconds)
		r.leader.Admit(r.now, mustTake, stored)
		if r.run(time.Second); len(r.readings) > 0 {
			return errors.New("a frame from a minute before the erasure is delivered")
		}
		return nil
	}
	if err := with(day - time.Hour); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "fast-clock-after-a-restart", func() error { return with(day + time.Minute) })
}

func TestALateReportIsErasedThoughItsSendersClockIsAhead(t *testing.T) {
	for _, ahead := range []time.Duration{0, 5 * time.Second, 13 * time.Minute} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.wait(day)
		r.eraseAt(0, m)
		r.put(m)
		r.wait(time.Hour)
		r.leader.SecondLatestMs = func() int64 { return r.now.Milliseconds() }
		for fcnt, heardAt := range []time.Duration{day - time.Second, day + time.Second} {
			stored := record.AppendReport(nil, r.heard(m, uint32(fcnt), 0), 1, (heardAt + ahead).Milliseconds())
			r.leader.Backdate(r.now, stored, (r.now + ahead).Milliseconds(), r.now.Milliseconds)
			r.leader.Admit(r.now, mustTake, stored)
			r.run(time.Second)
		}
		r.wantCounters(m, 1)
	}
}

// A removal keeps nothing that ties a meter to its addresses for longer than its rows.
func TestAnErasureLongAfterARemovalTakesTheUnexplainedReports(t *testing.T) {
	after := func(pause time.Duration) error {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.removeForGood(m)
		for ; pause > 0; pause -= time.Hour {
			r.now += time.Hour
			r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
			r.run(time.Second)
		}
		r.offer(r.heard(m, 0, 0))
		r.run(timing.HoldAtMost)
		if r.eraseAt(0, m); r.servesLastVerdict() {
			return errors.New("the verdict of its last frame is still served")
		}
		return nil
	}
	if err := after(day); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "removal-hides-reports-from-erasure", func() error { return after(8 * day) })
}

func TestNoErasureShortensAnEarlierOne(t *testing.T) {
	for _, skews := range [][2]time.Duration{{0, -5 * time.Hour}, {365 * day, 0}} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		for _, skew := range skews {
			r.put(m)
			r.wait(4 * time.Hour)
			r.eraseAt(skew, m)
		}
		r.put(m)
		r.wait(time.Hour)
		r.offerHeard(3*time.Hour+30*time.Minute, m, 0)
		r.offerHeard(r.now-time.Minute, m, 1)
		r.wantCounters(m, 1)
		r.checkFollower()
	}
}

func TestAnImportedCounterTakesNoGuessThatFollowsAReading(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 100)
	r.wait(time.Hour)
	r.eraseAt(0, m)
	m.Handover = false
	r.put(m)
	r.wait(time.Minute)
	r.offerHeard(r.now, m, 90)
	r.offerEdited(record.Report.DoubtTime, r.now, m, 91)
	r.wantCounters(m, 90, 91)
}

// The other shard is as one that has begun again after an accepted loss.
func TestAShardThatHasMissedAnErasureLeavesEarlierReportsToItsMarks(t *testing.T) {
	w, m := newTwoShards(t), newMeter(1, frame.Lean, 0)
	w.home.put(m)
	before := w.hear(m)
	w.wait(time.Second)
	w.home.eraseAt(0, m)
	w.home.put(m)
	w.wait(time.Second)
	after := w.hear(m)
	w.away.leader.LatestEpoch = w.home.epoch
	w.wait(time.Minute)
	w.wait(time.Second)
	w.arrive(before, w.away, true)
	w.arrive(after, w.away, true)
	for _, request := range w.searching {
		w.home.try(request)
	}
	w.home.wantOnly(m, after.fcnt)
	w.away.checkFollower()
}

func TestASecondPassRepairsAGuessAtTheAddressOfAMeterThatHasReturned(t *testing.T) {
	w, m := newTwoShards(t), newMeter(1, frame.Lean, 0)
	r := w.home
	guess := func(f *sentFrame) {
		report := damaged(r.heard(m, f.fcnt, 0))
		report.Id, f.in = uint64(f.fcnt), r
		stored := record.Report(record.AppendReport(nil, report, 1, r.now.Milliseconds()))
		stored.DoubtTime()
		r.leader.Backdate(r.now, stored, r.now.Milliseconds(), r.now.Milliseconds)
		r.leader.Admit(r.now, mustTake, stored)
	}
	r.put(m)
	before := w.hear(m)
	w.erase(m)
	r.put(m)
	w.arrive(w.hear(m), r, false)
	guess(before)
	guess(w.hear(m))
	r.run(time.Minute)
	w.readAgain(r)
	for _, request := range w.searching {
		r.try(request)
	}
	r.wantOnly(m, 1, 2)
	if _, verdict := w.serves(before); verdict {
		t.Error("the erased frame's copy is served")
	}
	r.checkFollower()
}
