package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func TestRefusalsDoNotDependOnWhatBecameOfEarlierCopies(t *testing.T) {
	refusals := func(explained bool) int {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		for fcnt := range uint32(20) {
			r.offer(damaged(r.heard(m, fcnt, 0)))
			if explained {
				r.offer(r.heard(m, fcnt, 0))
			}
			r.offer(damaged(r.heard(m, fcnt, 0)))
		}
		flood := bytes.Repeat(AppendReport(nil, damaged(r.heard(m, 99, 0)), 1, 0), r.leader.MaxHeld)
		return r.refusals(flood)
	}
	if a, b := refusals(true), refusals(false); a != b || a == 0 {
		t.Errorf("%d are refused after copies that were explained, and %d after others", a, b)
	}
}

func TestACounterIsTooOldOnlyIfItMayHaveNoReading(t *testing.T) {
	const first = 1000
	s := raisedState(1, first)
	reason := func(fcnt uint32) api.Reason { return s.whyUndelivered(0, fcnt, bytes.Repeat([]byte{9}, 20)) }
	s.use(0, first+300)
	for fcnt := uint32(first); fcnt < first+2000; fcnt++ {
		s.use(0, fcnt)
	}
	if below, used := reason(first-1), reason(first); below != api.Reason_REASON_COUNTER_TOO_OLD || used != api.Reason_REASON_COUNTER_USED {
		t.Errorf("the counter before the first is %v, and the first %v", below, used)
	}
	for jump := range uint32(2 * gapsOfOneSession) { // more gaps than a session may have
		s.use(0, first+2000+200*jump)
	}
	for fcnt := uint32(first + 2000); fcnt < first+2000+400*gapsOfOneSession; fcnt++ {
		if fcnt%200 != 0 && s.counter(0, fcnt) == counterClosed && reason(fcnt) != api.Reason_REASON_COUNTER_TOO_OLD {
			t.Fatalf("counter %d has no reading, and is %v", fcnt, reason(fcnt))
		}
	}
}
