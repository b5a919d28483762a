package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

const day = 24 * time.Hour

func TestAReplacedSessionLastsWhileItIsHeard(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.execute(m.replacement())
	for fcnt := range uint32(5) {
		r.wait(6 * day)
		r.offer(r.heard(m, fcnt, 0))
		r.elect()
	}
	r.wantCounters(m, 0, 1, 2, 3, 4)
	for range 14 {
		r.now += day
		r.execute(&commandpb.Command{Op: &commandpb.Command_Ends{}})
	}
	if r.state.sessions.Live() > 0 {
		t.Errorf("after two weeks of silence it is %v", r.describe(m))
	}
	r.checkFollower()
}

func TestARemovedMetersUnusedCountersStayOpenForAWeekUnlessItIsErased(t *testing.T) {
	for _, erased := range []bool{false, true} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(m)
		r.offer(r.heard(m, 1, 0))
		if r.remove(m); erased {
			r.erase(m)
		}
		r.idle(6 * day)
		r.idle(time.Hour)
		if rows := r.state.sessions.Used(); erased != (rows == 0) {
			t.Fatalf("with an erasure %t, it has %d rows", erased, rows)
		}
		if !erased {
			r.put(m)
			r.offer(r.heard(m, 0, 0))
			r.offer(r.heard(m, 1, 0))
			r.wantCounters(m, 1, 0)
		}
	}
}
