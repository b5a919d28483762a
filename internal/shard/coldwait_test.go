package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/numbering"
)

// newColdWaitRig has a session that was suspended and replaced, and has gone cold. It lapsed after the rig's first day.
func newColdWaitRig(t *testing.T, profile frame.Profile) (*rig, meter) {
	r, m := newRig(t), newMeter(1, profile, 0)
	r.put(m)
	r.execute(m.suspension())
	r.execute(m.replacementBy(1))
	r.age()
	return r, m
}

func (r *rig) passDays(days int) {
	for range 8 * days {
		r.now += 3 * time.Hour
		r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
		r.run(time.Second)
	}
}

// answer settles a session's AppSKey.
func (r *rig) answer(m meter) {
	r.put(m)
	r.run(time.Minute)
}

func TestAColdSessionsWaitOutlastsAShutShardAndTheGraceThatEndsInIt(t *testing.T) {
	for _, edit := range []func(record.Report){func(record.Report) {}, record.Report.DoubtTime} {
		for _, days := range []int{5, 9} {
			r, m := newColdWaitRig(t, frame.Lean)
			r.offerEdited(edit, time.Minute, m, 0)
			r.offerHeard(r.now, newMeter(3, frame.Lean, 0), 0)
			r.run(time.Minute)
			shut := true
			r.elect()
			r.leader.Shut = func() bool { return shut }
			r.log = append(r.log, r.leader.Fork(numbering.Base(1, 7)))
			r.applyEntry(r.log[len(r.log)-1])
			for range days * 24 {
				r.now += time.Hour
				r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
			}
			shut = false
			r.run(time.Minute)
			if k := r.state.Kept(); k.Expired != 1 || k.Waiting != 1 || k.Behind > 0 {
				t.Errorf("after %d days, just the stranger's frame should have expired: %+v", days, k)
			}
			r.answer(m)
			r.wantCounters(m, 0)
			r.checkFollower()
		}
	}
}

func TestAColdSessionsWaitEndsAtItsPartOfTheRoomAndLeavesALiveOnes(t *testing.T) {
	r, m := newColdWaitRig(t, frame.Lean)
	live := newMeter(2, frame.Lean, 0)
	r.put(live)
	r.execute(live.suspension())
	r.offerHeard(r.now, live, 0)
	for fcnt := range uint32(40) {
		r.offerHeard(time.Minute, m, fcnt)
	}
	r.leader.KeptRoom = 12 * r.state.kept.Bytes()
	r.passDays(20)
	if k := r.state.Kept(); k.Waiting != 1 || len(r.state.sessions.Lapses()) > 0 {
		t.Errorf("%d sessions are thawed: %+v", len(r.state.sessions.Lapses()), k)
	}
	r.answer(live)
	r.wantCounters(live, 0)
}

func TestAColdSessionLeavesTheMemoryOnceNoFrameWaitsForIt(t *testing.T) {
	for name, end := range map[string]func(*rig, meter){
		"an answer":  func(r *rig, m meter) { r.answer(m); r.execute(m.replacement()) },
		"a removal":  (*rig).removeForGood,
		"an erasure": func(r *rig, m meter) { r.eraseAt(0, m) },
	} {
		r, m := newColdWaitRig(t, frame.Lean)
		r.offerHeard(time.Minute, m, 0)
		r.offerEdited(record.Report.DoubtTime, time.Minute, m, 1)
		if r.passDays(10); r.state.Kept().Waiting != 2 {
			t.Fatalf("%+v", r.state.Kept())
		}
		end(r, m)
		if r.passDays(4); r.state.Kept().Waiting > 0 {
			t.Errorf("after %s: %+v", name, r.state.Kept())
		}
		if r.passDays(15); len(r.state.sessions.Lapses()) > 0 {
			t.Errorf("after %s, it is still thawed", name)
		}
		r.checkFollower()
	}
}
