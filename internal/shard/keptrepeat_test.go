package shard

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
)

func TestARepeatThatOvertakesItsKeptFrameIsNotCalledTooOld(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 12)
	r.offerFrom(1, r.heard(m, 11, 0))
	r.run(timing.HoldAtMost)
	r.put(m)
	early, late := r.heard(m, 11, 0), r.heard(m, 11, 0)
	for _, repeat := range []*api.Report{early, late} {
		r.offerFrom(2, repeat)
		r.run(timing.HoldAtMost)
		r.wantCounters(m, 11)
	}
	if v := r.verdictOf(late); v.GetOutcome() != api.Outcome_OUTCOME_CLEAN {
		t.Errorf("a repeat after the reading got %v", v)
	}
	if v := r.verdictOf(early); v.GetReason() != api.Reason_REASON_ONLY_IF_KEPT || v.DevEui != m.DevEui || v.Fcnt != 11 {
		t.Errorf("a repeat before the reading got %v", v)
	}
}
