package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
)

func TestLeadersThatRestartInTurnGiveAVerdictInTime(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Full, 0)
	r.put(m)
	report, began := damaged(r.heard(m, 0, 0)), r.now
	if r.offer(report) != nil {
		t.Fatal("the copy is not held")
	}
	for r.verdictOf(report) == nil {
		if r.now-began > 2*timing.Hold {
			t.Fatalf("there is no verdict after %v", r.now-began)
		}
		for range 13 {
			r.wait(100 * time.Millisecond)
		}
		r.appliedAt = r.now // all that a new process knows of the last entry's age
		r.elect()
	}
}
