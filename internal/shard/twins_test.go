package shard

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// twins returns one session under a mistyped EUI, 1, with another app key, and under the right one, 2.
func twins() (typo, right meter) {
	typo, right = newMeter(1, frame.Lean, 10), newMeter(1, frame.Lean, 10)
	typo.AppSKey, right.DevEui = make([]byte, 16), 2
	return typo, right
}

func (r *rig) remove(m meter) {
	r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
}

// send offers some frames, each to a new leader too, and returns the EUI and counter of each reading that they give.
func (r *rig) send(m meter, fcnts ...uint32) (got [][2]uint64) {
	before := len(r.readings)
	for _, fcnt := range fcnts {
		r.offer(r.heard(m, fcnt, 0))
		r.elect()
		r.offer(r.heard(m, fcnt, 0))
	}
	r.wait(timing.HoldAtMost)
	for _, reading := range r.delivered()[before:] {
		got = append(got, [2]uint64{reading.DevEui, uint64(reading.Fcnt)})
	}
	return got
}

func TestALiveTwinIsRefused(t *testing.T) {
	r := newRig(t)
	typo, right := twins()
	r.put(right)
	r.put(typo)
	if got := r.send(right, 10, 11); !slices.Equal(got, [][2]uint64{{2, 10}, {2, 11}}) || r.describe(typo) != nil {
		t.Fatalf("delivered %v, and the twin is %v", got, r.describe(typo))
	}
}

func TestATwinInUseStopsBothUntilOneIsRemoved(t *testing.T) {
	r := newRig(t)
	leftover, right := twins()
	leftover.InUse = true
	r.put(right)
	r.send(right, 10)
	r.put(leftover)
	r.put(right)
	r.execute(&commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: leftover.refs()}})
	r.wait(sessions.Grace + time.Hour)
	if got := r.send(right, 10, 11, 12); len(got) > 0 {
		t.Fatalf("delivered %v beside a twin", got)
	}
	r.remove(leftover)
	r.run(15 * time.Second)
	r.wantCounters(right, 10, 11, 12)
	r.checkFollower()

}

func TestAnEndedTwinHandsItsCountersOn(t *testing.T) {
	for name, between := range map[string]func(*rig){
		"at once":            func(*rig) {},
		"from its tombstone": func(r *rig) { r.wait(sessions.KeepEnded) },
	} {
		r := newRig(t)
		typo, right := twins()
		for i, m := range []meter{typo, right, typo} {
			r.put(m)
			next := uint32(12 + i)
			if got := r.send(right, 10, 11, 12, 13, 14); i == 0 && len(got) != 5 || i > 0 && len(got) > 0 {
				t.Errorf("%s: owner %d got %v", name, i, got)
			}
			if got := r.send(right, 10+next); !slices.Equal(got, [][2]uint64{{m.DevEui, uint64(10 + next)}}) {
				t.Errorf("%s: owner %d got %v for a new counter", name, i, got)
			}
			r.remove(m)
			between(r)
		}
	}
}

func TestACorrectedEUIGetsTheFramesKeptMeanwhile(t *testing.T) {
	for _, away := range []time.Duration{0, sessions.KeepEnded} {
		r := newRig(t)
		typo, right := twins()
		r.put(newMeter(3, frame.Lean, 0))
		r.put(typo)
		r.send(right, 10, 11)
		r.remove(typo)
		r.wait(away)
		r.send(right, 9, 11, 12, 13)
		right.NextFcnt = 14 // as the network server has it by now
		r.put(right)
		r.run(time.Second)
		r.wantCounters(right, 12, 13)
	}
}

func TestATwinsBurialLeavesTheLiveSessionItsGaps(t *testing.T) {
	r := newRig(t)
	typo, right := twins()
	r.put(typo)
	r.remove(typo)
	r.put(right)
	r.send(right, 10, 200)
	r.wait(sessions.KeepEnded)
	r.put(right) // as each sync does
	if got := r.send(right, 10, 11); !slices.Equal(got, [][2]uint64{{2, 11}}) {
		t.Fatalf("delivered %v", got)
	}
}

func TestAnIntactFrameThatWaitsForATwinToGoIsClean(t *testing.T) {
	r := newRig(t)
	typo, right := twins()
	typo.InUse = true
	r.put(right)
	r.put(typo)
	report := r.heard(right, 10, 0)
	r.offer(report)
	r.remove(typo)
	r.run(time.Second)
	if v := r.verdictOf(report); v.GetOutcome() != api.Outcome_OUTCOME_CLEAN || len(r.searches) > 0 {
		t.Fatalf("after %d searches the verdict is %v", len(r.searches), v)
	}
}
