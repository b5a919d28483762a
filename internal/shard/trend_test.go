package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/derived/trend"
)

// follow returns what gives a rig's trend. Its window begins with the first call.
func (r *rig) follow() func() *api.Trend {
	var lately trend.Shard
	derived.Of(r.state).Setbacks = &lately.Setbacks
	return func() *api.Trend { return lately.Observe(0, &api.ReplicaStatus{Ready: true, Totals: r.state.Totals()}) }
}

func TestLateKeysTakeBackTheirOwnReportsInTheTrend(t *testing.T) {
	r := newRig(t)
	earlier, late, stranger := newMeter(1, frame.Lean, 0), newMeter(2, frame.Lean, 0), newMeter(3, frame.Lean, 0)
	lately := r.follow()
	send := func(m meter, frames uint32) {
		for fcnt := range frames {
			r.offerFrom(1, r.heard(m, fcnt, 0))
			r.offerFrom(2, r.heard(m, fcnt, 0))
		}
		r.run(2 * timing.HoldAtMost)
	}
	send(earlier, 30)
	lately()
	send(late, 10)
	send(stranger, 4)
	for _, step := range []struct {
		m    meter
		want uint64
	}{{earlier, 28}, {late, 8}, {stranger, 0}} {
		r.put(step.m)
		r.run(time.Second)
		if got := lately().Unrecoverable[api.Reason_REASON_UNKNOWN_METER]; got != step.want {
			t.Errorf("%d reports have no reading, and the trend says %d", step.want, got)
		}
	}
}

func TestABacklogTakesBackItsOwnLossesInTheTrend(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	lately := r.follow()
	r.put(m)
	r.send(m, 0, 5)
	lately()
	r.send(m, 9, 1, 2, 3, 4, 7)
	if got := lately(); got.Lost != 2 || got.Delivered != 2 {
		t.Errorf("6 and 8 are lost, and 7 and 9 are new, but the trend is %v", got)
	}
}
