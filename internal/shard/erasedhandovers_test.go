package shard

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// putNow is put with a time of day, as every node's has.
func (r *rig) putNow(m meter) {
	r.execute((&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}}}}).SentAt(time.UnixMilli(r.now.Milliseconds())))
}

// handOverOthers has the keys of some other meter pass on, at which the list drops the handovers that it has no use for.
func (r *rig) handOverOthers() {
	gone, heir := newMeter(7, frame.Lean, 0), newMeter(7, frame.Lean, 0)
	heir.DevEui = 8
	r.put(gone)
	r.removeForGood(gone)
	r.put(heir)
}

func TestAFrameThatASecondPassKeepsIsErasedWithTheFormerMeterThoughOtherKeysHavePassedOnSince(t *testing.T) {
	for _, erasedAt := range []string{"the handover", "the other", "the pass"} {
		w := newTwoShards(t)
		gone, heir := twins()
		after := func(step string) {
			if w.wait(time.Minute); step == erasedAt {
				w.erase(gone)
			}
			w.home.elect()
		}
		far := func() { // so that the frame is kept for a far search
			f := w.hear(heir)
			f.fcnt += 500_000
			w.arrive(f, w.away, true)
			w.wait(time.Minute)
		}
		w.home.put(gone)
		w.wait(time.Hour)
		far()
		w.home.removeForGood(gone)
		w.home.put(heir)
		w.wait(time.Minute)
		far()
		after("the handover")
		w.home.handOverOthers()
		after("the other")
		w.searching = nil
		w.readAgain(w.away)
		for i, request := range w.searching {
			request.WaitedS[0] = uint32((w.home.now - w.sent[i].heardAt) / time.Second)
			w.home.leader.Try(w.home.now, mustTake, request)
		}
		w.home.removeForGood(heir)
		after("the pass")
		w.home.put(heir)
		w.home.run(10 * time.Second)
		if got := w.home.delivered(); len(got) != 1 || got[0].Fcnt != 500_001 {
			t.Errorf("if it is erased after %s, the other meter gets %d readings", erasedAt, len(got))
		}
		w.home.checkFollower()
	}
}

func TestASuspendedSecondPassGivesAnErasedFrameToNoHeir(t *testing.T) {
	suspend := func(pause time.Duration) error {
		w := newTwoShards(t)
		gone, heir := newMeter(1, frame.Lean, 0), newMeter(1, frame.Lean, 0)
		heir.DevEui = 2
		w.home.put(gone)
		w.arrive(w.hear(gone), w.away, true)
		w.wait(time.Minute)
		w.erase(gone)
		w.wait(time.Minute)
		w.home.put(heir)
		w.dateHandover()
		w.readAgain(w.away)
		w.wait(pause)
		w.home.run(time.Minute)
		if w.home.try(w.searching[1]); len(w.home.readings) > 0 {
			_, hasRow := w.home.state.sessions.LookUp(gone.refs().Refs[0])
			return fmt.Errorf("after %v, the erased reading is delivered. Its session has a row: %v", pause, hasRow)
		}
		return nil
	}
	if err := errors.Join(suspend(2*day), suspend(4*day)); err != nil {
		t.Error(err)
	}
}

func TestAnErasureSparesTheHeirsBacklog(t *testing.T) {
	erase := func(afterOutage bool) error {
		w, gone, heir := newTwoShards(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Lean, 0)
		heir.DevEui = 2
		w.home.put(gone)
		w.home.removeForGood(gone)
		w.wait(time.Second)
		w.home.putNow(heir)
		w.dateHandover()
		f := w.hear(heir)
		if afterOutage {
			w.home.appliedAt = w.home.now // so its clock loses the time since its last entry
			w.home.elect()
		}
		w.erase(gone)
		w.arrive(f, w.away, true)
		if w.home.try(w.searching[0]); len(w.home.readings) != 1 {
			return fmt.Errorf("the heir's backlog gives %d readings", len(w.home.readings))
		}
		return nil
	}
	if err := errors.Join(erase(false), erase(true)); err != nil {
		t.Error(err)
	}
}

// Another call ends an epoch in the shard that has the report, and reaches the keys' shard later.
func TestAnErasureCoversAReportFromBeforeAHandoverThatOverlapsAnotherCall(t *testing.T) {
	overlap := func(byErasure, overtaken bool) error {
		w, gone, heir := newTwoShards(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Lean, 0)
		heir.DevEui = 2
		w.home.put(gone)
		other := &commandpb.Command{Op: &commandpb.Command_BeginEpoch{BeginEpoch: uint32(w.home.epoch()) + 1}}
		if byErasure {
			other.Op = &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{3}, Epoch: uint32(w.home.epoch())}}
		}
		w.away.execute(other)
		w.arrive(w.hear(gone), w.away, true)
		if !overtaken {
			w.home.execute(other)
		}
		w.wait(time.Millisecond)
		w.home.removeForGood(gone)
		w.home.put(heir)
		if w.wait(time.Millisecond); overtaken {
			w.home.execute(other)
		}
		w.endEpoch()
		w.erase(gone)
		if w.home.try(w.searching[0]); len(w.home.readings) > 0 {
			return fmt.Errorf("the erased reading is delivered. The other call was an erasure: %v", byErasure)
		}
		return nil
	}
	for _, byErasure := range []bool{false, true} {
		if err := errors.Join(overlap(byErasure, false), overlap(byErasure, true)); err != nil {
			t.Error(err)
		}
	}
}

func TestAnErasureSparesTheHeirsVerdictsWhileCopiesFromBeforeTheHandoverAreHeld(t *testing.T) {
	w := newTwoShards(t)
	gone, heir := twins()
	w.home.put(gone)
	before := w.hear(gone)
	w.arrive(before, w.home, true)
	w.home.removeForGood(gone)
	w.home.putNow(heir)
	w.dateHandover()
	w.home.removeForGood(heir)
	w.home.leader.MaxHeld = 0 // so that it has its verdict at once
	after := w.hear(heir)
	w.arrive(after, w.home, false)
	w.wait(time.Minute)
	w.erase(gone)
	for f, want := range map[*sentFrame]bool{before: false, after: true} {
		if _, verdict := w.serves(f); verdict != want {
			t.Errorf("frame %d's verdict is served: %v", f.fcnt, verdict)
		}
	}
}
